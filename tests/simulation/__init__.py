"""Deterministic simulation: the product's own code, in one process and in virtual time.

    python -m tests.simulation --seed S --faults N

`cluster` starts the real supervisors, which start the real coordinator and workers. `users` ingest
data, submit runs and check the answers, while `faults` strike. `judge` sees every write as it takes
effect. docs/simulation.md explains how to replay a failure.
"""
