# A user who has no quota can fill the store, and so stop the others

Scripts: none. State: fixed. On S3 the operator must state a capacity.

Found by: the independent audit of the promises, from `SECURITY.md`.

**How it showed.** On two nodes with a directory store of 300 MB, a user with no quota sent chunks until even the smallest was refused. Another owner's new run and new chunks then got 503, "The store is full".
A run that had been accepted stood at 0% for the 75 s that it was watched, and gave no reason. It did not fail, no node was set aside, and an earlier image read back unchanged.
The ingest could be deleted while the store was full. The run completed 9 s later with the same image as before, new chunks and runs were accepted, and every earlier chunk read back byte for byte.

**Cause.** A user has no quota of bytes until an admin gives one, and one user's quota keeps no room for them.

**Fix.** [The store keeps room](../room-and-intents.md) for queued runs, against admins too, and each user leaves some for the others. On S3 it does so by [a stated capacity](../one-account.md#s3).

**Why there is no default quota.** No limit that Skyfacet could choose is safe. One observation of 400 TB may rightly take most of a store, S3 does not say how large it is, and a default quota would refuse such an ingest halfway, or at once after an upgrade.
To keep each user's unused quota free would refuse ordinary work wherever the quotas add up to more than the store, as they usually do. To keep room only for the results of accepted runs would let those finish, but
would still stop everyone's ingests and new runs. Quotas that add up to less than the store prevent the bug, and the alert `StoreFilling` warns of it.

**Test.** `tests/service/test_users.py::test_one_user_cannot_fill_the_store_for_the_others`, with and without a quota, and the two tests after it.
`tests/simulation/test_second_opinions.py::test_a_full_store_gets_no_node_set_aside` shows that a run outlasts a full store.

**Several users and one API.** In the same way, [five users could hold every place for planning](five-users-hold-every-place.md).

**Cost.** A user who is no admin can have at most 16/17 of the store, and their run is refused if its estimated result does not fit.
