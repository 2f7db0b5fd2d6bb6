# `copy --from` wrote a deleted observation back into the store, for good

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** An owner deleted an observation while `copy --from` was checking it. The sweep freed it, and the copy then wrote 317 MB of it back, which no record, sweep or quota knew of.

**Cause.** The copy read the record once, and took each swept object for a lost one.

**Fix.** After each thing that it mends, also if that fails, the copy looks for the mark of its deletion, and empties its folder again. A backup is never emptied.

**Test.** `tests/state/test_copying.py::test_what_is_deleted_while_the_store_is_mended_does_not_come_back`

**Cost.** Two more reads of the catalog for each thing.

**What is left.** A copy that is killed between such a deletion and the end of that one thing still leaves its objects.
