# After a member was replaced, a power cut could leave the catalog without a quorum

Scripts: `power-cut-with-a-learner-waits-for-ever`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** The last of three members joined with an empty disk, nothing was written, and the power failed. Every disk was current, but the first member
waited for the other two, which never formed a quorum. The same happened if the power failed before the promotion. `--trust-disk` ended the wait, and nothing was lost.

**Cause.** While there is no quorum, [only a bare majority starts](snapshot-after-the-last-count.md), and a learner could be one of them. Also, etcd saves that an entry
is committed only together with the next one. So a member that had been promoted came back as a learner, and the catalog needed both of the other disks.

**Fix.** A launcher reads from etcd's log and snapshots whether any entry follows its member's promotion (`positions.is_learner`). If none does, the others do not wait for that member.
This trusts no further disk: the rules that prove one are the same, and everything that is committed in such a log was committed by a majority of the other voters.
A disk whose files cannot be opened counts as a voter's, as before.

Each launcher also adds one entry to the log when its member begins to serve. The promotion is then saved at once, and the site survives the loss of another disk in a power cut.

**Test.** `tests/site/test_etcd_restarts.py::test_the_voters_do_not_wait_for_a_learner_after_a_power_cut`,
`tests/site/test_etcd_restarts.py::test_a_replaced_member_makes_up_for_another_that_is_lost_in_a_power_cut` and
`tests/site/test_etcd_restarts.py::test_a_disk_is_a_voters_once_a_commit_may_have_depended_on_it`.

**Cost.** One entry in etcd's log at each start of a member, which changes no key.

**What is left.** If a second disk is lost before that entry is saved, two of three were lost at once: restore from the one that is left, as the runbook says.
If a write reaches the new member in the milliseconds between the proposal and the commit of its promotion, and the power fails then, the others may still wait for `--trust-disk`.
That is on purpose, since the write may have been acknowledged on this disk's word. It was reasoned, and not seen.
