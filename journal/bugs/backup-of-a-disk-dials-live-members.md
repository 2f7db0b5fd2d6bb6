# A backup from a stopped disk spoke to the running members in that member's name

Scripts: none. State: fixed.

Found by: an independent review of commit 61a1122a, by reading.

**How it showed.** During `site backup --from-disk`, the other members' logs showed Raft's streams being opened by the member that was stopped.
The copy's log ends with entries that it has made up, so by reading it could have acknowledged entries that no real disk of that member had. We saw no such loss.

**Cause.** The copy runs with the member's id and the site's keys, and dials its earlier peers while it replays its log.

**Fix.** Each temporary etcd has keys of its own, which nobody else trusts.

**Test.** `tests/site/test_backup.py::test_a_backup_of_a_disk_says_nothing_to_the_members_that_run`

**Cost.** None.
