# Uploads that were sent at once passed their owner's quota

Scripts: none. State: fixed.

Found by: an independent tester of the operator's tools, at commit 234499e2.

**How it showed.** On one node with one API process, 24 uploads of 8 MB at once stored 90 MB under a quota of 10. A plain `skyfacet simulate` stored twice its quota. Models' tiles and the share of the catalog had the same hole.

**Cause.** Before a refusal, the owner's usage is counted afresh from the records. That count replaced the running total, so it forgot every request that had been admitted and was still being written.

**Fix.** A request holds its part of the quota until it ends, as it holds its room. One that fits only if those fail gets 503, since they may yet fail, or be counted twice.
Chunks, tiles, new observations, declarations and models all do so. A user's submissions were already taken one at a time.

**Test.** `tests/service/test_users.py::test_uploads_at_once_do_not_pass_their_owners_quota`

**Cost.** Near the end of a quota, a request may be repeated after a second. Separate API processes still do not see each other's requests, as the manual says.
