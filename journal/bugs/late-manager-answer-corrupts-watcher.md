# A late answer from Ceph's manager corrupted the process that had asked

Scripts: `site/late-manager-answer-corrupts-watcher`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** After a question to the manager had timed out, the asker was killed by SIGSEGV in 8 tries of 8. It could also get that answer to a later question.

**Cause.** librados 16 does not cancel `rados_mgr_command` at its timeout, and later writes the answer into the caller's old stack.

**Fix.** Questions for the manager go to a monitor, which passes them on, and the library does cancel those. An OSD is removed only if the answer names it.

**Test.** `tests/store/test_ceph_store.py::test_a_managers_late_answer_is_not_taken_for_that_of_a_later_question`

**Cost.** Each such question takes one more hop.
