# After the list of members changed, current disks of etcd were called old

Scripts: `moved-member-condemns-another`, `old-record-condemns-a-new-member`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** Of the members a, b and c, a gave way to d, and the list became b, c, d. At their next restarts the current disks of b and c were called old. In one of two trials the catalog lost its quorum.

**Cause.** Witnesses kept each other's counts by their places in the list. After the change, each disk was held against another machine's count.

**Fix.** Counts are kept and told by the address of the launcher that they came from. A record of an earlier version is converted by the list that its launcher first starts with.

**Test.** `tests/site/test_disks.py::test_a_count_stays_with_its_machine_when_the_list_of_members_changes`

**Cost.** A launcher's answer has the new field `heard_from`, and still has the old one for earlier versions. Do not change the list in the same restart as the upgrade.

**Review.** An independent tester restored one member from a backup that was older than both the upgrade and the change of list. Its counts were converted by the new list, and condemned a current disk. An old disk now drops such counts, and no launcher answers until they are converted or dropped: `::test_an_old_disk_does_not_guess_whose_counts_it_kept_by_place`.
