# A download whose reader had stopped was never closed

State: fixed.

Found by: an independent review of the new HTTP server. 6f4d27a4 has the bug too.

**How it showed.** One user's 48 unread answers took the API from 136 to 749 MiB, for good. Over TLS, a download at 30 kB/s lost its end instead.

**Cause.** Closing a plain connection waited for ever for its buffer, which was a view of a whole chunk. Closing one with TLS waited 30 s, whatever its progress.

**Fix.** An unfinished answer that is not being read is aborted. Any other connection sends what is left for as long as the client acknowledges more. That costs nothing.

**Test.** `tests/service/test_protocol.py::test_so_is_one_whose_answer_is_never_read`. The slow download takes minutes, and was checked only by the review's script.
