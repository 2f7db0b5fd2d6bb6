# A client that was given `https` sent its token in the clear

Scripts: `promises/https-client-talks-in-the-clear`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Given `https://A,B` or `HTTPS://A`, the client went on to a node without TLS when A did not answer.

**Cause.** A URL without a scheme always became `http`, and the scheme's case was kept.

**Fix.** `parse_urls` puts schemes in lower case, gives `https` to a URL without one if any other has it, and refuses a list that mixes `https` with anything else.

**Test.** `tests/client/test_connection.py::test_a_client_that_is_given_https_speaks_nothing_else`

**Cost.** None.
