# A predict with gains added the sources of another model

State: fixed. Found by: an independent tester.

**How it showed.** With the gains of a run that had screens, a point of 10 mJy was predicted with a mean of 1.0 Jy. With gains that subtract a source of 3 Jy, a list that had it gave 5.4 Jy, and a model that lacked it gave 2.7.

**Cause.** The predict inverted the correction, which adds what directions and screens do to the sky of their solve, and the sources outside it. It did so whatever the model was.

**Fix.** The chain is [turned to the given model](../what-gains-state.md#a-predict-of-another-model). Only the run's own model, or the one that it solved against, still gets the exact inverse. A warning names any source outside that is added, or that is lacking.

**Test.** `tests/uses/test_predicted_gains.py`, against direct sums.

**Cost.** The model is read once more as the run is planned. A listed Gaussian has only the common gains, with a warning.
