# An empty `authority.key` gave a traceback

Scripts: none. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** `skyfacet site keys` ended with a traceback if the authority's key was an empty file. Nothing was changed.

**Cause.** Nothing caught the error from reading the key.

**Fix.** A key that is empty, damaged, encrypted or of another kind is refused in one sentence, and is never replaced.

**Test.** `tests/site/test_site.py::test_an_authoritys_key_that_cannot_be_used_is_refused_and_kept`

**Cost.** None.
