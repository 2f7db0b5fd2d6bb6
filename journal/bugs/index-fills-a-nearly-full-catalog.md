# Building the index filled a nearly full etcd, so that nothing could be deleted

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** A catalog of 513317c5 took 85% of etcd's quota. After the upgrade etcd was full, and every deletion failed.

**Cause.** The leader built the index without asking for room. And a process trusted its measurement of etcd for 10 s, however much it wrote meanwhile.

**Fix.** Building pauses before each batch unless 1.25 times the reserve is free, which is before any user is refused. Readers use the records until it is done, and it goes on by itself once there is room. A process measures again whenever it has written a thousandth of the quota.

**Test.** `tests/coordinator/test_index_room.py`

**Cost.** Lists and deletions in such a catalog stay as slow as they were before the index, until an admin frees some room.
