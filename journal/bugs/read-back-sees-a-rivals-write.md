# A chunk was acknowledged while only a spoilt copy of it was durable

Scripts: none. State: fixed.

Found by: the project's simulation of faults.

**How it showed.** At 079fca2, `python -m tests.simulation --sick --seed 840003 --by-kind writes --faults 10000 --episode 15` said that a chunk was acknowledged before it was durable.

**Cause.** The store spoilt a put in silence. A second put of the same chunk replaced it, and could be read before it was synced. The first writer's read-back saw those good bytes, and it acknowledged the chunk.
A power cut at that moment would have brought the spoilt object back. The folder store had the same gap, between a rival's rename and its sync of the folder.

**Fix.** The folder store now reads a file back before it gives it its key, so no put returns there with a spoilt object. Ceph and S3 are relied on to show only what is durable, which we have not tested with power cuts.
The store's contract now says that one or the other must hold. The simulated store did neither, and no writer can make up for that, so it now syncs at once a put that mends a spoilt one. Every other put is still readable before it is synced.

**Test.** `tests/store/test_directory_store.py::test_a_slow_spoilt_put_does_not_replace_what_another_writer_has_stored`. With only the simulated store changed, the episode passes at 079fca2.

**Cost.** None.

**Review.** An independent review checked the change of the simulated store, by reading, and agrees with it. A folder never gives a spoilt file its key, and every put that returns has synced a sound file and its folder.
On Ceph an object appears through its entry in the index, which is written after its stripes are acknowledged, and RADOS holds a read of an object until the writes before it are committed. Amazon's S3 shows an object only once it is stored.
So the simulated store is still harsher than any of them. A bucket that shows what it has not stored would break the contract, and no writer could tell.
