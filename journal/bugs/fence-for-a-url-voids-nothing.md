# A fence that was taken for a URL voided nothing

State: fixed.

Found by: the independent audit of the promises, by reading.

**How it showed.** A script asked for its fences with the path as it sent it, `/observations/NAME?id=ID`, or with the whole URL. Its commands got 412, and worked with the fence of that answer, so nothing looked wrong.
When it gave up an abandon and took a new fence, the abandon could still arrive, and discard acknowledged chunks.

**Cause.** A command's subject is the start of its path. The query or the host made that another subject.

**Fix.** The route drops the query and the host, and refuses what is still no path.

**Test.** `tests/service/test_fencing.py::test_a_new_fence_voids_an_abandon_however_its_path_is_written`. Two of its three cases fail without the fix.
