"""A second check of the promises, written from the documents and not from the product's code.

It shares no data, client, reference or checker with `tests.faults`. Its campaigns are run by hand:

    python -m tests.audit --help
"""
