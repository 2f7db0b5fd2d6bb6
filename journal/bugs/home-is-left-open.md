# A home that the user made stayed open, and a stranger's was accepted

Scripts: `security/home-is-left-open`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** In a `SKYFACET_HOME` made with `mkdir`, every user could read the catalog and the chunks. `up` took its token
from a folder that a stranger had prepared.

**Cause.** Only a folder that Skyfacet made itself was private, and its owner was never checked.

**Fix.** `make_private_folder` opens every home and every node's scratch folder. It refuses one that is another user's, is sticky
or holds another user's file, and closes the rest to others.

**Test.** `tests/node/test_local_strangers.py::test_a_home_that_the_user_made_is_closed_to_others`, and the test after it.

**Cost.** Several users cannot share one home. They share a cluster by its URL and their tokens.
