# A cut file of secrets gave a node an admin's token of two characters

Scripts: none. State: fixed.

Found by: an independent tester of the operator's tools, at commit 234499e2. 61a1122a has it too.

**How it showed.** `keys/secrets` was cut to 17 bytes. A node started, and took the stump for the cluster's token. `site keys` kept the stump, and made the file look whole.

**Cause.** Any token is allowed, since operators may choose their own, and nothing looked at how the file ended.

**Fix.** A file is taken to be cut if it ends in fewer than 32 hexadecimal digits, with no newline. `site keys` refuses it, and so does a node whose `--tls-key` is in the same folder.
A node whose key is elsewhere sees only its environment, and cannot tell a stump from a chosen token.

**Test.** The test of `site keys` in `tests/site/test_site.py` cuts the file.

**Cost.** A short secret that was written by hand needs a newline after it.
