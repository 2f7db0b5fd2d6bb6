# A notebook could not copy a set that it had open to write

State: fixed.

Found by: an independent test of the fixes to commit 61a1122a.

**How it showed.** `to_ms(copy_to=...)` said that the set was locked by another process, although the caller held the lock. 61a1122a made the copy.

**Cause.** The Python client now writes in a child process, which met its parent's lock.

**Fix.** A set that the caller has open is copied in the caller's own process.

**Test.** `tests/client/test_exports.py::test_a_copy_is_made_of_a_set_that_the_caller_has_open_to_write`

**Cost.** In that case a full disk may still make casacore end the caller, as the guide says.
