# Mending one object of Ceph from a backup lost all newer data

Scripts: `ceph-import-loses-newer-data`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** One observation was sealed and backed up, and then a second was sealed. A stripe of the first was lost. The operator ran `rados import` of both pools, as the runbook said, and the second observation was lost.

**Cause.** The index is 256 shared objects, and an import replaces each of them whole. There was no tool that restored single objects. Copying a folder back over a live one had a smaller fault of the same kind: a damaged file of the backup replaced a sound one.

**Fix.** `skyfacet copy` (`state/copying.py`) copies between any two stores, and the runbook uses it to back up, to mend and to restore. It follows the catalog as a scrub does. It writes an object only if the target's is lost or damaged, and only with bytes
that match the catalog's checksums. An object of chunks that is partly damaged in both stores is mended chunk by chunk. It deletes nothing, and brings back nothing that was deleted.

It copies the store's identity, refuses another catalog's store, and never copies a mark. So a mended store stays current, and nodes refuse a restored one until `scrub --trust-store`, which [tells the runs](restored-store-hides-the-restore.md).

Some objects have no checksum in the catalog's reach: the scratch of a run that is going and what only its workflow names, the chunks of a regrouped copy that is not sealed, and whatever a lost table or manifest named.
Those are found by a listing, and are copied only if the target has no such object, or if their key ends in their checksum.

The script followed the old runbook, and printed BUG. It now follows the new one, with the node running, and checks what it did before. It also checks that the store is still current. It follows the old runbook if it is given `old`.

**Test.** `tests/state/test_copying.py`, and `tests/site/test_backup.py::test_ceph_is_mended_while_it_is_used_and_then_restored_on_empty_disks`.

**Cost.** There is one more command. It runs on one machine, and reads all that the target holds of what it is asked to copy. It has been tried only on stores of a few hundred MB.

**What is left.** An unchecked object that is damaged in the source is copied as it is, and its reader then finds the damage. Mending a run that is going also puts back its old checkpoints, until it is swept.
An object that is mended just as its owner deletes it may stay as an orphan. Of S3 stores, the command has been tried only with [SeaweedFS](seaweed-site-cannot-be-restored-by-copy.md).
