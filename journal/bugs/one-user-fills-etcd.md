# One user filled etcd with history, and then not even an admin could cancel

Scripts: `security/one-user-fills-etcd`, `state/one-user-fills-etcd`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A user within every quota kept changing the priority of runs with records of over 1 MB. etcd raised NOSPACE, and refused every write until an operator stepped in.

**Cause.** The share of the catalog counted only live records, but etcd also keeps up to ten minutes of old versions. Nothing ended the alarm.

**Fix.** Every commit of a request is charged to its user's allowance, a token bucket that is kept in the catalog and so holds for all nodes together. Users can add nothing once seven eighths of etcd's quota are in use, which leaves room for the cluster and for admins. If etcd raises the alarm all the same, the process that meets it compacts, defragments and disarms. The coordinator's commits for a run are not charged to its owner, so that last step covers them, with the limits of `coordinator-fills-etcd.md`.

**Test.** `tests/service/test_allowances.py::test_a_user_commits_no_more_than_their_allowance_through_all_nodes`, `test_an_admin_can_cancel_and_delete_when_history_has_filled_etcd` and `test_users_leave_room_in_etcd_for_an_admin`. They count bytes, and not seconds.

**Cost.** A user who is no admin gets 429 after committing 48 MiB at once, or more than as much in ten minutes. Uploads earn a byte for each 256 of their own, so only ingests of very many tiny chunks are slowed. There is one more commit for each 16 KiB that is charged. While a full etcd is defragmented, nothing is committed.

**Review.** An independent review filled three members with history, twice over and also with one member killed. An admin could cancel and delete within 3 s each time. With live keys the admin could not, which is `coordinator-fills-etcd.md`. By arithmetic, an ingest draws nothing from its allowance at any rate while its chunks have a few hundred kilobytes or more, and forty users have an allowance each.
