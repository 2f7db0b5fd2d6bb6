# An ingest onto a full store never said that it was full

Scripts: none. State: fixed.

Found by: not recorded.

**How it showed.** The command showed nothing but HTTP 503, and by the code would have given the reason after an hour.

**Cause.** The client repeated a refused request without passing on the service's message.

**Fix.** Once a request has been refused for 10 s, the client prints the reason, and then again every five minutes.

**Test.** `tests/client/test_connection.py::test_a_user_is_told_once_why_an_upload_keeps_being_refused`

**Cost.** None.
