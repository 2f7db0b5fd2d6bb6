# A revoked token could still make itself a new one

Scripts: `security/revoked-token-lives-on`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A request whose last byte was held back until its token had been revoked still issued a token. A removed admin added a new admin.

**Cause.** The token was checked once, when the request's head arrived.

**Fix.** Every commit of a request, an upload's too, expects the version of its user's record that held the token. If the record has changed, the token and the right to act as an admin are checked again. See `service/fencing.py`.

**Test.** `tests/service/test_fencing.py::test_a_request_under_way_commits_nothing_once_its_right_has_gone`

**Cost.** One more comparison in each commit.
