# A regrouping sealed a copy that had lost a chunk, and a predict completed without some of its own

Scripts: `regroup-seals-a-copy-that-has-lost-a-chunk`, `predict-completes-on-a-restored-store`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** One object of a regrouping's copy was removed while the run was going. `scrub --read-all` and `copy --to` exited 0, the run sealed the copy, and the user deleted the original. Likewise, a predict that was half done when its store was restored from an older backup went on from there, and completed without its first half.

**Cause.** Nothing asked again for what a receipt named. The chunks of a copy were also unknown to the scrub until it was sealed, since only receipts led to them.

**Fix.** A pass that keeps receipts asks for each of their objects before it ends. If one is missing and other nodes agree, a regrouping forgets those receipts, withholds its progress and does the units again. If a restore has taken the run's own objects, it still fails as before, since its source may be gone and its copy whole. A predict fails and names the object, because a chunk that may have been read must never change. `scrub` and `copy` follow the receipts of a regrouping that is going.

**Test.** `tests/simulation/test_lost_results.py`.

**Cost.** Before a predict or a regrouping ends, the leader reads each unit's index and the first byte of each object, 16 units at a time. That was not timed on a large run. A predict that has lost a result must be submitted again.

An object that rots, as any stored object may, is found by `verify` or `scrub --read-all`, and not by this check. All were read back when they were written.
