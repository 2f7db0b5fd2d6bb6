"""A second check of the promises, written from the documents and not from the product's code.

It shares no data, client, reference or checker with `tests.faults`, whose driver runs it:

    python -m tests.faults --help
"""
