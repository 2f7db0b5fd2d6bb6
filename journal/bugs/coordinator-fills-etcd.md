# The coordinator's own commits could fill etcd, after which an admin could not cancel

Scripts: none. State: partly fixed.

**How it showed.** An independent review filled three small etcd members with keys like a predict's receipts. Nothing could be discarded, so an admin's cancel was refused until the client gave up. It also found, by reading, that a tiny `--checkpoint-seconds` had a record of over 1 MB rewritten as fast as etcd would take it.

**Cause.** The reserve and the allowances held only for requests.

**Fix.** Receipts, which are all that the coordinator adds without bound, wait once half of the reserve is used, and the run's warnings say so. A pass begins no regular checkpoint while it has rewritten its record by more than 16 MiB plus 1 MiB a second. The checkpoints of a pause or a move do not wait. So a user who keeps pausing a run with a large record and many facets can still fill etcd with history, which the nodes then discard.

**Test.** `tests/service/test_allowances.py::test_receipts_leave_room_in_etcd_for_an_admin` and `tests/scheduler/test_schedules.py::test_a_short_interval_cannot_fill_the_catalog_with_a_large_record`. `test_pausing_again_and_again_cannot_fill_the_catalog` is expected to fail.

**Cost.** Predicts and regroupings wait while etcd is over fifteen sixteenths full. A facet is saved at most once in as many seconds as the record has MiB, times the number of facets.
