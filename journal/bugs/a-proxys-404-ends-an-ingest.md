# An ingest ended in five seconds if a proxy answered 404 while its node restarted

State: fixed. It was never released.

Found by: an independent review of [the new deadlines](../deadlines.md).

**Cause.** Any refusal that was not Skyfacet's ended a request after eight tries, although a proxy with no backend gives one too.

**Fix.** Such a refusal is permanent only while the node itself answers `/health` at that address. Otherwise it counts as silence.

**Test.** `tests/client/test_connection.py::test_an_upload_outwaits_a_proxy_that_has_no_backend`

**Cost.** Each such refusal takes one more request, and a wrong address is reported after the usual patience.
