# A mark that landed in a copy of the store made the copy current

Scripts: `mark-lands-in-a-copy-of-the-store`. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** In the soak of seed 6600, a fresh copy of a folder store was mounted under the leader for 8 s. The leader acknowledged a seal, three submissions and two tiles of a model on the copy. The other three nodes called the real store an old copy, and so did all four once the copy had gone. It was seen once on real processes, and then repeated in one process.

**Cause.** A node read the folder's place, and then wrote the mark. If the mount changed between the two, the mark went into the copy under the real folder's place, and was named. A thread or process of that node that was waiting for another node's mark to arrive in the new place would take this one for it. That second step is our reading of the code, since the logs do not show it.

**Fix.** A mark is named only if, after it was written, the path still leads to the same place and the mark is there.

**Test.** `tests/state/test_identity.py::test_a_mark_that_lands_in_a_copy_does_not_outdate_the_store`, with a mount that stays and one that goes again.

**Cost.** One `stat` and one read of an empty object for each mark on a folder.
