# A regrouping's copy could be forgotten while its run went on writing

Scripts: `security/abandoned-copies-evade-the-quota`, `state/freed-copy-escapes-quota`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** With a quota of 316 MB a user held 693 MB, by abandoning the copies of paused regroupings. Freeing a copy with
`if_empty` left objects that nothing named.

**Cause.** A regrouping is charged to its copy, and the copy could be abandoned, or taken for empty, while the run was in the
queue.

**Fix.** Abandoning a copy is refused while its run is in the queue, and `if_empty` leaves every copy alone.

**Test.** `tests/state/test_regrouping.py::test_a_copy_stays_counted_for_as_long_as_its_run_may_write`

**Cost.** A user must cancel the run in order to be rid of its copy.
