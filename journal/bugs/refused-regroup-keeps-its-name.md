# A request whose commit failed kept a name, or left an object

Scripts: `refused-regroup-keeps-its-name`, `racing-regroups-leave-their-plans`, `open-that-races-leaves-contents`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** A regrouping got 503 and was never queued, but a new one to the same name got 409 until the copy was abandoned. An ingest whose opening failed to commit left its `contents` in the store for good. By reading, the tester also found that an ingest which opened just as its namesake was abandoned had no contents.

**Cause.** The copy was reserved in one commit, and its run queued in another. The contents were stored if the name was free at a first look, and the record was made if it was free at a second.

**Fix.** The reservation is a part of the commit that queues the run. The contents are stored on the same look at the catalog that the commit expects.

**Test.** `tests/service/test_users.py::test_a_regrouping_that_was_never_queued_keeps_no_name` and `tests/state/test_observations.py::test_an_ingest_that_opens_as_its_namesake_is_abandoned_has_its_contents`.
`test_a_regrouping_that_is_sent_again_is_charged_once` relied on a reservation that outlived a failed submission. It now has room for one copy, and fails the first try both before its commit and after it.

**Cost.** None.

**Review.** An independent tester found that a regrouping which was refused for its name now left its plans in the store, and that an `open` which lost a race had always left its contents. The name is now checked before anything is stored, and such an `open` deletes what it wrote (`test_a_regrouping_whose_name_is_taken_meanwhile_leaves_no_object` and `test_an_open_that_loses_the_name_leaves_no_object`).
It found the changed test weaker, since that no longer showed that a reservation is not charged again. `test_a_regrouping_whose_first_try_commits_while_it_is_planned_is_charged_once` is the case that it asked for.

**The last case.** An object is stored before the commit that names it, and a commit that got no answer may yet happen, so its sender cannot delete the object. A sweep of the folders that the catalog does not know would find it. But after a restore of the catalog those folders are the only trace of newer data, and deleting them would lose those. The object is at most 8 MiB.
Such a request now [commits an intent first](../room-and-intents.md), by which the leader finds and voids it. That also replaces the deletion by an `open` that loses a race.
`test_an_open_that_fails_to_commit_leaves_no_object` and `tests/service/test_intents.py` test it.

**Writes after the sweep.** A request that froze for over an hour between its intent and its writes was refused, but those writes stayed: [the audit](../promises-audit.md) saw 12 kB.
Such a request now puts the folder in the trash, which the leader empties (`tests/service/test_intents.py::test_a_request_that_writes_after_its_sweep_leaves_nothing`). The objects stay only if it also dies, or loses the catalog, just then.
