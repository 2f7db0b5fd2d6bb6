# Over 512 antennas could fail to start from the true model

State: fixed. A cluster that lacks the memory for it is told so. Found by: an independent tester.

**How it showed.** With 520 antennas, random phases and the true sky as `--model`, a run gave an empty image. With 510 it reached the noise. Once [the judge kept the gains](true-gains-given-up.md), the fluxes were still 5% low.

**Cause.** Beyond 512 antennas, the first gains were Newton's steps from 1. Those need phases that agree on average. They do whenever the data's own image shows a sky, but a user gives a model because it does not.
The steps were still changing the gains by 0.5 radians when the first round began, and it cleaned their errors into the model.

**Fix.** With a model, an array of any size starts from StEFCal, on the sums of every baseline. Without one, a large array still starts from 1, which saves a pass and those sums.
If the sums do not fit in the workers' memory, the run starts from 1 as it did before, and warns `no_starter`.

**Test.** `test_a_given_model_finds_unknown_phases_on_over_512_antennas` and the test after it, in `tests/science/test_large_arrays.py`.

**Cost.** With `--model`, 24 bytes for each baseline and interval, spread over the facets' workers. That is 48 MB an interval for 2,000 antennas.
