# After a restore during an upgrade, an added member joined again and again

Script: `added-member-rejoins-for-ever`. State: fixed.

Found by: an independent tester of the fixes to restores.

**How it showed.** The catalog was restored on one member while two others ran an earlier launcher. All were upgraded, and a fourth was added. It started etcd 20 times in 45 s, and never kept a vote. Nothing was lost.
It came with f20ca4e, so no release had it.

**Cause.** The two held the restored catalog without knowing [its origin](abandoned-restore-wipes-the-later-one.md). Only their counts, which are above the origin, show that they need not give way to it.
The new member copied one of them, but counted from 1000, since nobody had heard of it. So it gave way to the restorer, and then copied the same member again.

**Fix.** A member that copies a catalog counts on from above its guide's count, so it gives way to no restore that its guide would not.

**Test.** `tests/site/test_backup.py::test_a_new_member_keeps_a_restored_catalog_whose_origin_its_guide_does_not_know`.

**Cost.** None is known.

**What is left.** Such members still never learn the origin, so their catalog is ordered by its counts alone. Upgrade every member before you restore.
