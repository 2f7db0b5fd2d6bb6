# A residual failed if a chunk had only one or two samples

Scripts: none, since an independent review found it. State: fixed.

Found by: an independent review.

**How it showed.** In an independent review, four of 458 random runs failed with "operands could not be broadcast together". Each subtracted a model.

**Cause.** [Stopping the fringes](interference-counted-as-thermal.md) took the places within a second difference from the first such difference, and so few samples have none.

**Fix.** The places no longer come from the data.

**Test.** `tests/science/test_thermal_noise.py::test_a_chunk_with_too_few_samples_for_any_difference_does_no_harm`

**Cost.** None.
