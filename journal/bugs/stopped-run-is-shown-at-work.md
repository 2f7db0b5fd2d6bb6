# With no service, a run whose command had ended was shown at work

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** A minute after Ctrl-C, the run had a pace, a time left and no reason for waiting.

**Cause.** A status repeated what the last coordinator had published.

**Fix.** A command's own API asks whether anything holds the home's lock. If nothing does, every unfinished run waits for `nodes`, and says which commands go on with it.

**Test.** `tests/embedded/test_alone.py::test_a_run_whose_command_has_ended_waits_for_a_node`

**Cost.** One try of a lock for each status or list.

**Not chosen.** Clearing those records as the engine ends would miss a command that is killed.
