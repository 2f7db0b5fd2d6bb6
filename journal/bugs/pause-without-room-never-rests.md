# A paused run never came to rest while a facet had no room

Scripts: `second-look/pause-without-room-never-rests`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** After 120 s it had saved none of its living facets.

**Cause.** It waited for the facets that had no worker to take their units.

**Fix.** Those are not waited for. They do those units again when the run resumes.

**Test.** `tests/scheduler/test_schedules.py::TestWaitingEnds::test_a_pause_does_not_wait_for_a_facet_that_has_no_room`

**Cost.** None.
