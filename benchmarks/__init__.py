"""Measurements of the whole service. docs/benchmarks.md says how to run and read them."""
