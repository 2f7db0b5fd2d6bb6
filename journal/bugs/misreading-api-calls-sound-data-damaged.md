# One node that misread the store made downloads of a sound run fail

Scripts: `misreading-api-calls-sound-data-damaged`, `one-api-still-calls-sound-data-damaged`. State: partly fixed.

Found by: the independent audit of the promises.

**How it showed.** Four of four exports failed with "The store has damaged ...: restore it or make it again", although the client knew a sound node. That advice could make a user delete a sound run.

**Cause.** [A second opinion](one-bad-read-discards-checkpoints.md) was asked for workers and the coordinator, but the client took one API's word.

**Fix.** A client that knows another node avoids the first, and believes in damage only when it is told a second time. None of the four exports fails now. `verify`, which a later audit showed to take one node's word, asks a second too.

**Test.** `tests/client/test_connection.py::test_damage_is_believed_only_when_a_second_node_finds_it` and the test after it.

**Cost.** Real damage is read twice.

**Why it stays open.** Such a node still answers plain HTTP with 500 `damaged`. It serves nothing wrong, and discards nothing. It could first ask another node's API, but the APIs do not call each other, and there was no time to add that safely.
`test_a_node_that_alone_misreads_does_not_answer_that_the_store_is_damaged` is expected to fail.
