# The coordinator's own commits could fill etcd, after which an admin could not cancel

Scripts: none. State: fixed.

Found by: an independent review.

**How it showed.** An independent review filled three small etcd members with keys like a predict's receipts. Nothing could be discarded, so an admin's cancel was refused until the client gave up.
It also found, by reading, that a tiny `--checkpoint-seconds` had a record of over 1 MB rewritten as fast as etcd would take it, and that each pause rewrote the record once for every facet.

**Cause.** The reserve and the allowances held only for requests. A first limit covered only regular checkpoints, and began afresh with each pass.

**Fix.** Receipts wait once half of the reserve is used, and the run's warnings say so. Each owner has one `CommitBudget` in the coordinator, for all their runs and passes:
16 MiB at once, and 1 MiB a second. The commits of checkpoints, receipts and ended steps wait for it, and the start of a pass is charged to it.
All the checkpoints that are waiting are named in one commit.

**Test.** `tests/service/test_allowances.py::test_receipts_leave_room_in_etcd_for_an_admin`, `tests/scheduler/test_commit_budget.py`, and
`tests/simulation/test_commit_budget.py::test_an_owners_runs_rewrite_their_records_within_one_budget`, which counts the bytes that are committed.
The last two replace two tests of the first limit, which asked only whether a save was begun.

**Cost.** Predicts and regroupings wait while etcd is over fifteen sixteenths full. Once the burst is spent, an owner's runs get one commit in as many seconds as the record has MiB.
Pausing or preempting such a run waits for a few of those commits.

**Review.** An independent review found that a run which had to stop waited for the budget once for each facet of a worker, so a large record could outlast the ten minutes of a preemption.
Its workers now write their next facets while the earlier ones await their commit: `tests/simulation/test_commit_budget.py::test_a_run_that_must_stop_does_not_wait_for_the_budget_once_for_each_facet`.
By reading, a drain was not affected, since it saves all of a node's facets at once and has a time limit. The two replaced tests are as strict, since the new ones hold the same rate, and count the bytes that are really committed.
