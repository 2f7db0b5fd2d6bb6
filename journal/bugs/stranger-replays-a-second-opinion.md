# A stranger could replay a node's question for ever

Scripts: `stranger-replays-a-second-opinion`. State: fixed.

Found by: an independent tester of the second opinions.

**How it showed.** A stranger listened at a crashed node's port, and was sent [a question about a damaged run](misreading-api-calls-sound-data-damaged.md). After the restart, 1,423 replays with no token each made a node verify that run, and 13 of a user's 20 verifications of another damaged run got 503.

**Cause.** A question named neither its receiver, nor a time, nor a number that is used once. All questions were charged to one user, and the answer was not signed.

**Fix.** A question names the address that it is sent to, the beat of the leader's lease, a random number and the user who caused it. A node answers only at that address and within five beats, and each process answers only once. No clock is read, since nodes' clocks may disagree.
The work is charged to that user's share. The answer is a signature of the random number and the opinion, so a stranger's word counts as no answer.

**Test.** In `tests/service/test_second_opinions.py`: `test_a_stranger_cannot_confirm_a_misreading` and the three tests after it.

**Cost.** A question takes three more reads of the catalog. One that takes over five beats to arrive is refused, and that node then counts as out of reach. The protocol has changed, but no release spoke the earlier one.

**What is left.** Whoever catches a question can have it answered once by each API process at that address, within those beats, which stand still while no node leads. The other node's work goes on after the user has disconnected, within the limits that SECURITY.md gives.
