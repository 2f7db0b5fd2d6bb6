# A scrub said that all was whole, although a declaration was lost or a record was unreadable

Scripts: `state/scrub-misses-objects`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `scrub --read-all` exited 0 for an ingest that could never be finished, and for an observation whose record was corrupt.

**Cause.** It did not ask for senders' declarations, and it took its lists from functions that skip what they cannot decode.

**Fix.** It checks every key under `observations/`, `models/` and `runs/`, whatever the run's state. Any error but an outage counts as damage to that one thing. Only a problem that two looks share is reported, so a checkpoint that is being replaced is not.

**Test.** `tests/state/test_scrub.py::test_a_lost_declaration_is_missed`, `test_an_unreadable_record_is_damage_and_stops_no_other_check` and `test_a_run_that_has_not_ended_is_checked`

**Cost.** A scrub also reads the objects of runs that are not complete.
