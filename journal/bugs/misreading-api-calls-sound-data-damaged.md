# One node that misread the store made downloads of a sound run fail

Scripts: `misreading-api-calls-sound-data-damaged`. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** Four of four exports failed with "The store has damaged ...: restore it or make it again", although the client knew a sound node. That advice could make a user delete a sound run.

**Cause.** [A second opinion](one-bad-read-discards-checkpoints.md) was asked for workers and the coordinator, but the client took one API's word.

**Fix.** A client that knows another node avoids the first, and believes in damage only when it is told a second time. None of the four exports fails now.

**Test.** `tests/client/test_connection.py::test_damage_is_believed_only_when_a_second_node_finds_it`

**Cost.** Real damage is read twice. Someone who speaks plain HTTP must ask the second node themselves.
