# A waiting run's orphans stopped another run for as long as it waited

Scripts: none. State: fixed.

Found by: reading the code for the harm that [late writes](late-writes-pass-a-runs-room.md) can do.

**How it showed.** In the simulation, a late object arrived in the folder of a paused run, and took the room that was kept for another. That one waited for the store until the first was resumed. A run that waited for its ingest did the same.

**Cause.** A run freed only its own orphans, and only as it began a pass or lacked room itself.

**Fix.** When a grant is refused, or a write in a nearly full store, `coordinator/orphans.py` frees the orphans of every run that has no pass, by [the same commit](orphans-take-a-runs-room.md) as before.

**Test.** `tests/simulation/test_room.py::test_a_waiting_runs_orphans_are_freed_when_another_lacks_their_room` and the test after it, whose case a review found in the first version.

**Cost.** While something lacks room, the waiting runs' folders are listed every 15 s or so.
