# Each node that returned had old runs swept again

Scripts: none. State: fixed.

Found by: an independent review, with four local nodes of which two were frozen in turn.

**How it showed.** Runs that had been swept before a node left were swept again when it returned. While absences overlap, as they do among 500 machines, that work only grows.

**Cause.** A node's return has every run swept whose `kept/` mark is newer than the node's last report, since [its workers may have written late](late-tiles-outlast-the-sweep.md). But that sweep wrote the mark anew, so the run looked new to the next node.

**Fix.** The mark is written only by a run's first sweep. Its value follows from the run's record, which never changes after the end.

**Test.** `tests/state/test_runs.py::test_a_second_sweep_does_not_make_a_run_look_newly_swept`.
