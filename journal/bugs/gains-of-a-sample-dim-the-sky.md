# The gains of too small a sample dimmed every flux

State: fixed. Found by: an independent tester.

**How it showed.** With 520 antennas and `--max-reads 8`, fluxes were 7% low, with no warning. Another sky gave up its gains, and was 16% low. Data of over 1e11 visibilities always have that schedule.

**Cause.** The count of antennas alone chose the last sample, for the noise that its gains add. But a phase's variance also dims the data that it was not fitted to, and no residual shows that.
Such a sample also judged the gains. If it was too noisy to show the errors, or its sidelobes hid every source from the first round, then no solve ever saw all the data.

**Fix.** The last solve on the sample measures each phase's variance, as 1 / snr². If that would take over 1% from the fluxes, the run solves on all the data.
With 256 antennas or more, such a sample may reject gains that do harm, but not those that merely show no benefit. A sample on which nothing was solved judges nothing.

**Test.** `test_under_a_limit_on_reads_the_gains_of_a_faint_sky_come_from_all_the_data` in `tests/science/test_large_arrays.py`, and the three tests from `test_all_the_data_are_solved_on_if_the_variance_of_a_samples_gains_would_dim_them` in `tests/workflows/test_deltas.py`.

**Cost.** A sky whose gains have under 9 or 10 sigmas on the sample is read about three times, and not once, even if it has no errors. A run's samples are planned when it is accepted, so there is no size between the wider sample and all the data.
