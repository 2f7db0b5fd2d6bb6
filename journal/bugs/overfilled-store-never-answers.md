# A Ceph store that filled while its monitors had no quorum never answered again

Scripts: `site/overfilled-store-never-answers`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** With two monitors of three away, writers filled all three OSDs to 100%. They aborted, and nothing could be read or deleted, even after a restart.

**Cause.** Only a quorum can declare a disk full. Every write carried `FULL_TRY`, which also switches off the OSD's own guard, and that guard stood at 97%.

**Fix.** A process puts nothing unless the monitors have lately said that neither pool is full, which is also where "The store is full" now comes from.
Stripes are written without `FULL_TRY`, and the OSD's guard stands halfway between full and 100%. The guard alone would not do, because Ceph applies it only on the primary.
A put that is under way when the pool fills waits in the library. Its second attempt asks the monitors afresh, and their refusal ends both.

**Test.** `tests/site/test_ceph.py::test_a_store_whose_monitors_are_away_cannot_be_overfilled`, and `tests/store/test_hedged.py::test_a_put_that_waits_for_room_ends_when_its_second_attempt_finds_the_store_full`

**Cost.** Writes stop within 5 s of the loss of the quorum, and may pause during an election. Each writing process asks the monitors once in 5 s, or less often with over 50 OSDs. A put that is too large for a second attempt may wait 20 s as the pool fills. A full store refuses small objects too.
