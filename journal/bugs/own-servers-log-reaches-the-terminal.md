# A command printed its own server's log

State: fixed.

Found by: two independent reviews.

**How it showed.** A command that shared a starting temporary cluster printed "PUT '/runs/ID' by cluster answered 503", and then succeeded.

**Cause.** With no cluster running, a command serves the API in its own process. That logs each 503 as a warning, which went to the terminal.

**Fix.** That server keeps no log of its requests. The client already reports any failure that lasts.

**Test.** `tests/cli/test_own_server.py`

**Cost.** None.
