# A read that a deletion overtook said that the store had lost an object

Scripts: `slow-read-calls-a-deleted-thing-lost`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** An API was paused while an observation was deleted, and then answered a request for its chunk with 500.

**Cause.** It had read the record before the deletion, and the objects after it.

**Fix.** Before any route reports damage, it asks the catalog whether the object's folder has been deleted, and answers 404 if so.

**Test.** `tests/service/test_second_opinions.py::test_a_read_that_a_deletion_overtakes_finds_nothing`.

**Cost.** None.
