# A forced drain failed if a run's plan could not be read

Scripts: none. State: fixed.

Found by: a lead of an independent tester of the operator's tools.

**How it showed.** `drain --force` failed if a running run's plan was lost, its record was damaged, or the store was out of reach.

**Cause.** A drain reads the plans to estimate whether the other nodes have enough memory, even if it is forced, and did not expect that to fail.

**Fix.** A plan that cannot be read is one more objection, which `--force` turns into a warning. After an outage no further plan is tried.

**Test.** `tests/service/test_drains.py::test_a_run_that_cannot_be_read_does_not_stop_a_forced_drain`

**Cost.** None. The command still waits for one read of the store to fail.
