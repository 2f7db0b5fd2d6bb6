# A leader that could start no coordinator kept its lease

Scripts: `cluster/leader-with-a-failed-disk`, `cluster/leader-without-a-raylet`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** With a read-only scratch disk, or a raylet that could not start, a node still led after 100 s, and every run
stood still.

**Cause.** A leader counted as failing only when its coordinators kept dying, and not when none was started at all.

**Fix.** A leader that has had no healthy coordinator for 30 s is failing, whatever the reason, and gives way as before if another
node can lead. Memory caps are enforced even when a process cannot be started.

**Test.** `tests/simulation/test_waiting.py::test_a_leader_that_has_no_coordinator_gives_way`

**Cost.** A leader whose processes hang as they start keeps its lease for up to three minutes longer.

**Review.** An independent review found that the fix had a bug of its own: if every start took 58 s, each leader gave way before its coordinator was ready, and no run ever began.
Up to three minutes in which its processes are starting are no longer counted (`tests/simulation/test_waiting.py::test_a_leader_that_is_only_slow_to_start_keeps_its_place`).
