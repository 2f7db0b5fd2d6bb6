# The read that makes a residual exact passed `--max-reads`

Script: `review3-max-reads-is-passed`, whose data cannot be thinned, so that it does not set up. State: fixed. It was in no release.

Found by: an independent tester.

**How it showed.** In the test below, whose bound on the model's error is raised to force that read, a self-calibration with a limit of 6.3 read its data 6.75 times. Nothing warned.

**Cause.** [The check of a restored image](../errors-of-a-clean.md) read again without asking the limit.

**Fix.** Under a limit, only an image that may be the run's last is made again, and only if a read is left. Otherwise the run warns with `accuracy_missed`, gives the bound, and names `--max-reads`.

**Test.** `tests/test_hard_cleans.py::test_a_limit_on_reads_holds_for_the_read_that_makes_it_exact`.

**Cost.** Such a run may miss 1e-6, and is then doubtful.
