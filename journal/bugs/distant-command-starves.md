# A command from another machine waited for as long as its user sent others

Scripts: none. State: fixed.

Found by: an independent review.

**How it showed.** An independent review sent a pause over a link with a round trip of 80 ms, while a script of the same user sent a command every 50 ms. The pause was probed again and again until the script stopped, 15 s later.
Its client never timed out, since each probe is a byte of the answer.

**Cause.** [The probe](refused-delete-happens-later.md) must come between the reading of the user's key and the commit. Every other command, and every fence, rewrote that key at once. Only reads gave way.

**Fix.** Commands and fences now begin as reads do: they wait for a command that has been held up, and then delete the key unless it has changed. Commands share a key that gives them time enough, and only its writer deletes it as it ends.
The pause then took at most 0.5 s. With 32 such senders the cluster took 23 commands a second, against 10 before, and 60 with no probes.

**Test.** `tests/service/test_fencing.py::test_requests_give_way_to_a_command_that_they_have_held_up`. Its first case is the test that it replaces.

**Cost.** A command makes up to four more reads of the catalog, and waits 0.1 to 2 s if it meets one that has been held up. On one machine, a sender made 88 commands a second, against 106.

**Review.** A second review ran two to five commands and reads of one user in 20,000 random orders of their catalog calls, with one sender leaving unseen. No late command committed, and every order ended within 199 steps.
Without the deletion of the key, 14 did commit late. Two commands cannot keep refusing each other, since one rewrites the key only to raise its seconds, which are bounded, and each deletes it at most twice.
The replaced test is as strict: its first case sends the same GET, and its assertions are unchanged.

**Since then.** [The probe is gone](../required-fences.md), so a request gives way for a fixed 0.1 s.
