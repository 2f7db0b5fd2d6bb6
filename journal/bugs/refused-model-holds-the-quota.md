# A model that was refused half way kept its owner's quota

Scripts: none. State: fixed.

Found by: an independent tester of the operator's tools, at commit 234499e2.

**How it showed.** `predict --model big.fits` was refused once its tiles had filled the quota. Every later job was told to delete something, but for one to two hours not even an admin could delete those tiles.

**Cause.** Only a committed model could be deleted, and the client left its upload behind.

**Fix.** Deleting an id gives up its unfinished upload too, and the client does so whenever an upload fails or is interrupted, waiting 10 s at most. A tile that arrives afterwards is deleted by the request that brings it.

**Test.** `tests/service/test_users.py::test_a_model_that_is_refused_half_way_holds_no_quota`

**Cost.** Each tile takes one more read of the catalog. A client that is killed still leaves its tiles for the documented hours.
