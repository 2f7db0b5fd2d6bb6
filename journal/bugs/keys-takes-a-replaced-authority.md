# `site keys` took an authority's key that had been replaced

Scripts: none. State: fixed.

Found by: a lead of an independent tester of the operator's tools.

**How it showed.** After all the keys were replaced, a renewal with the earlier `authority.key` succeeded, and wrote that authority's `ca.pem`. Once that was copied to the machines, a leaked key would have been trusted again.

**Cause.** `ca.pem` was written from whichever key was given.

**Fix.** A key that does not belong to the existing `ca.pem` is refused before anything is changed.

**Test.** `tests/site/test_site.py::test_an_authority_that_was_replaced_cannot_come_back_with_a_renewal`.

**Cost.** None. Without a `ca.pem` there is nothing to compare, so an `authority.key` that was left in place is used.
