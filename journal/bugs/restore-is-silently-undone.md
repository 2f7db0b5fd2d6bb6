# A restore could be undone without a word

Scripts: `restore-is-silently-undone`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** Every step of the runbook succeeded, but the site served the catalog that the restore was to replace, and the restored folder was deleted.
It happened if root restored and then gave the folder to the service's user, or if a second restore was made on a machine with a slow clock.

**Cause.** A restored disk was judged like any other. It seemed to be a copy after `chown`, or seemed old since its count came from the clock.
Its word that the other disks were old was then dropped, they formed a quorum, and it rejoined them.

**Fix.** The launcher's record marks a restored disk until most members vote with it. Such a disk is never set aside.
If it seems old, its launcher waits, says why, and bears no witness, so that the others cannot prove their old disks. Three changes make that wait rare:

- The count is also above all that the machine's former record knew. A launcher that waits notes what the others have heard, so a second restore succeeds whatever the clock says.
- A restored disk that still has its voucher has never been started, and may be moved or have its owner changed.
- Root gives what it restores to the owner of the directory.

**Test.** In `tests/site/test_backup.py`: `test_a_restore_on_a_slow_clock_replaces_the_catalog` and the three after it.

**Cost.** A launcher's record has the new field `is_restored`. If a restore is abandoned for one on another member, the first one's folder must be removed by hand, as its log says.

**What that left.** A slow clock on a machine that has also lost its record makes the operator restore twice. If that member was started well before the others,
they can form a quorum with the old catalog before it falls silent. `site status` then fails, and the restored disk is kept.

**Review.** An independent tester of the fixes found that this fix [could let an abandoned restore win](abandoned-restore-wipes-the-later-one.md), which is mended. Since then a restored member is silent until it has judged its own disk. The tester also found that a test had lost its demand that no quorum forms, which is back.

**The last fix.** The site's file now [names the restore that is meant](../generations.md). That replaces the rules and the tests above. No clock is read, and the old disks form no quorum even if the file is not copied: see `tests/site/test_generations.py::test_the_replaced_catalog_is_not_served_if_the_sites_file`.

**Review.** An independent review of the generations restored a real site and left one member its old file. Nothing served until that file was replaced, and then the backup did.
`site status` did not give the reason, and it called the restored site healthy when it was given the old file. It now names each member of another generation, and fails.
A restore also made a site's file unreadable if it began with a byte order mark. Both have tests in `test_generations.py`.
