# Brief pauses kept a large run from ever making way

Scripts: `security/brief-pauses-defeat-preemption`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** An owner who paused for half a second in every three kept a small run queued for as long as he liked.

**Cause.** A pause erased the run's tenure, although it kept its memory.

**Fix.** The tenure lasts until the run has really been suspended.

**Test.** `tests/scheduler/test_sharing.py::test_brief_pauses_do_not_keep_a_run_from_making_way`

**Cost.** None.
