# With SeaweedFS, `site status` and `site repair` passed over read-only volumes

Scripts: `seaweed-status-skips-read-only-volumes`. State: closed, with the launcher.

Found by: an independent tester of the operator's tools.

**How it showed.** A volume server came back with a rolled-back disk that had under 2 GiB free. Both commands exited 0, and nothing was copied. Replacing the next machine then lost 10 of 64 objects of a sealed observation.

**Cause.** Both relied on SeaweedFS's `volume.check.disk`, which compares only writable copies. A copy is read-only if its disk is nearly full, or if it ends in half an object.

**Fix.** `site/seaweed_copies.py` lists the objects, and asks each copy of a volume for each needle that a name leads to. A copy is whole if it gives every one that any copy has.
A difference counts only if the name is still there afterwards, so a busy store needs no repeated looks. A folder that cannot be listed is an error, and is not taken for empty. `status` fails unless each volume has enough whole copies.
`repair` copies a whole one to a server that lacks the volume, and then [removes the one that is behind](seaweed-repair-deletes-the-current-copies.md).

**Test.** `tests/site/test_seaweed_status.py`, and `tests/store/test_seaweed_repair.py::test_a_read_only_copy_that_is_behind_is_replaced`.
That file used to test the reading of SeaweedFS's reports, which are no longer read. It now tests the same two things on real servers: a passing difference is no lost copy, and a lasting one fails the repair.

**Cost.** One request to each copy for each 4 MiB in the store, from one process. That was not timed on a large store, where it will take hours or more. The launcher's own `repair` needs a gateway's address and `--copies`.

**What that left.** The bytes are not read, which is the work of `skyfacet scrub`. A copy that cannot be added to is mended only if some server lacks that volume and has room, and `repair` fails otherwise.

**Closed.** Skyfacet no longer runs SeaweedFS, so this code and its tests are gone. [The runbook](../../docs/runbook.md#leaving-seaweedfs) says how to move a site.
