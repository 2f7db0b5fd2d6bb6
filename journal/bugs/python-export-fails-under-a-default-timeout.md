# A Python export failed under a default timeout for sockets

Scripts: `python-export-fails-under-a-default-timeout`. State: fixed.

Found by: an independent review of the fixes that followed commit 61a1122a.

**How it showed.** After `socket.setdefaulttimeout(600)` anywhere in the caller's program, `export_corrected` raised `BlockingIOError`.

**Cause.** With such a default, the pair of sockets to [the child that writes the set](full-disk-aborts.md) does not block, and it is read as plain descriptors.

**Fix.** Both ends are made to block.

**Test.** `tests/client/test_apart.py::test_the_callers_default_timeout_does_not_matter`

**Cost.** None.
