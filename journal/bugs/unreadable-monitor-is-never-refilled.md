# A monitor with a damaged database crashed for ever

Scripts: `site/unreadable-monitor-is-never-refilled`, `monitor-with-a-damaged-keyring-is-never-refilled`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** With eight bad bytes in its database, a monitor was started about once a second for ever, and the store stopped when a second monitor did.

**Cause.** Only etcd's launcher counted failed starts.

**Fix.** The witness, which both launchers share, counts them. A monitor that fails three times, with room on its disk and its port free, copies the maps from the others' quorum. Its old folder is kept until it votes.
A review of that fix found that a damaged keyring ended the launcher itself. A keyring is now written again if either copy of its key is the site's, and otherwise counts as a failed start unless it is a sound earlier one.

**Test.** `tests/site/test_full_disks.py::test_a_monitor_keeps_a_full_disk_and_replaces_an_unreadable_one`, and the test after it.

**Cost.** None measured. If a new disk does not help, each further one takes twice as many failures, so that they cannot fill the machine.
