# A solve gave its residual as any product that it did not have

Scripts: `solve-gives-its-residual-as-any-product`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** `export RUN --product psf` of a solve wrote its residual, and exited 0. So did `model`, `dirty` and any other name.

**Cause.** In a predict or a solve, any name but a step's meant the latest step.

**Fix.** Only `image` does, and in a solve `gains` and `residual`. Other names are not found.

**Test.** `tests/service/test_steps_to_come.py`

**Cost.** None.
