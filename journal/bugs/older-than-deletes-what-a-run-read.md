# `delete --older-than` deleted an observation that a remaining run had read

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** Stokes Q was imaged with `--parang`, which reads U too. `--older-than --with-observations` then deleted U for good.

**Cause.** The command worked out what was in use, and took a run's observations from its name for display.

**Fix.** The service decides. `GET /old-work` lists what may go, from the ids in the runs' records, and each deletion carries `unless_used`, which is checked again beside its commit. So a run that is submitted and ends after the listing keeps its inputs too.

**Test.** `tests/service/test_earlier_clients.py::test_no_client_deletes_a_stokes_parameter_that_a_remaining_run_has_read`, and `tests/cli/test_wrong_clocks.py::test_what_a_run_has_used_since_it_was_listed_as_old_is_kept`. Two tests there mocked the client's list of runs, and now write such records.

**Cost.** An API process reads every run's record once, and then lists their versions for each such deletion. The command no longer downloads every status.

**Not chosen.** Rows in the index for every ended run would make the check quicker. They would also enlarge the index, and need it to be built again.
