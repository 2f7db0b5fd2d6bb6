# One node that misread the store made downloads of a sound run fail

Scripts: `misreading-api-calls-sound-data-damaged`, `one-api-still-calls-sound-data-damaged`, `client-takes-one-nodes-word-twice`, `misreading-node-with-no-peer-answers-500`. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** Four of four exports failed with "The store has damaged ...: restore it or make it again", although the client knew a sound node. That advice could make a user delete a sound run.
Once the client had been mended, such a node still answered plain HTTP with 500 `damaged`, and listed problems when it verified a sound run.

**Cause.** [A second opinion](one-bad-read-discards-checkpoints.md) was asked for workers and the coordinator, but an API took its own word.

**Fix.** An error of damage now carries the ranges that were read. Before an API answers with one, it has another live node read them, trying up to three. Before it lists a complete run's problems, it has another verify the run.
If that node finds no damage, the answer is 503, and names that node. It is also 503 while the others are busy or slow. A lone node answers as before. If there are others but none can be reached,
the first fix reported the damage "if another node agrees". That is now 503 too. It names the object and says to check the nodes, so a firewall delays the verdict but hides nothing. The client also believes in damage only when a second node tells it so, which covers errors that name no range.
An independent tester of the core found that it took the same node's word twice if the other was paused. It now waits for another as it would through any outage, and only then reports the damage.

The question is encrypted and signed with a key that is derived from the cluster's token, and its answer is one word. It [cannot be replayed](stranger-replays-a-second-opinion.md). To send a token instead would give it to [whoever has taken a dead node's port](squatted-port-gets-the-token.md), and
every node would need to trust the others' certificates. To ask through the catalog and the coordinator would make the answer wait for a leader, and for a catalog that takes writes.

**Test.** `tests/service/test_second_opinions.py`, whose first test replaces the expected failure. That one's "other node" was the same process, and it misread only twice, so a mere second read would have passed it.
For the client, `tests/client/test_connection.py::test_damage_is_believed_only_when_a_second_node_finds_it` and the two tests after it.

**Cost.** Protocol: the nodes' APIs call each other's `GET /second-opinion`, which takes no token. Real damage is read by two nodes, and a damaged run is verified by two, for each request. Each frozen node that is asked delays the answer by 5 s, and that of a verification by 10 s and four times its own length. If no other node confirms the damage, that answer is 503, for as long as the frozen node counts as alive. An independent tester saw real damage get 503 for about 20 s with a frozen follower. With the only possible leader frozen, the lease stops beating and that node goes on counting as alive, so it got 503 for all of the 50 s that were tried. A client that knows of other nodes but can reach none reports real damage after 30 s.

**What is left.** `test_a_misreading_node_with_no_peer_does_not_report_damage` now passes, and two tests that expected the hedged 500 demand 503. The only node of a cluster has nobody to ask.
Two nodes that misread the same object agree. If a run has some real damage, a misreading node's list of its problems can be too long. Such a node can also ask for a sound chunk to be sent again, which harms nothing.
