# A flood of fences could fill a nearly full etcd

Scripts: none. State: fixed.

Found by: an independent review.

**How it showed.** A user's `POST /fences` still wrote about 340 bytes when etcd was over 7/8 full. By an estimate, over 5,000 a second for ten minutes would have used up the rest. That was never shown on a real etcd.

**Cause.** The route did not look at the catalog's room. Deleting and revoking need a fence, so it cannot simply be refused, nor be charged to the allowance that a user may have used up.

**Fix.** While the catalog is nearly full, each user's fences come from a second allowance, of 4,000 in ten minutes for all nodes together. Admins have no limit, and at other times nor has anyone.

**Test.** `tests/service/test_allowances.py::test_a_flood_of_fences_cannot_use_up_a_nearly_full_catalog`.
