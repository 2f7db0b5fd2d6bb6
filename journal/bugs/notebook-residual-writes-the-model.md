# A notebook wrote a prediction when it was asked for a residual

Scripts: `notebook-residual-writes-the-model`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** `to_ms(..., residual=True)` of a predict returned normally, and the column held the model.

**Cause.** Only the command refused that.

**Fix.** The Python client refuses it too.

**Test.** `tests/service/test_models.py::test_a_notebook_does_not_write_a_prediction_as_a_residual`

**Cost.** None.
