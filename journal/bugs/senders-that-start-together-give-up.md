# Senders that started together refused each other until half gave up

Scripts: `limits/senders-that-start-together-give-up`. State: fixed.

Found by: an independent tester.

**How it showed.** Of 320 senders of one observation, 200 failed after 30 s with "Another of your commands has come between".

**Cause.** Each opening and declaration took a new fence on the observation, which voided all the others in flight. A refused one waited a second, by when its fence was void again. Declarations also raced for one place in their log, and each try read the whole log.

**Fix.** Commands that only add are fenced by keys of their own. Their first try takes a shared fence, which voids any earlier abandon or deletion, as before, but no other addition. A try that got no answer is still voided by an ordinary fence, and so are additions by any command that changes something.
A command that is refused for its fence is sent again at once. One that is told to queue waits for twenty times its patience, and backs off for up to 5 s. An API process makes one declaration at a time, and reads the whole log only to mend it.

That mended the script's 320. But of 1,000 whole ingests, on three busy cores with their two nodes, 850 still gave up, now for timeouts: a node that has yet to read a request cannot say that it is busy.
So a sender's timeouts and patience grow with the number of senders, and it asks once less for the list of all. All 1,000 then succeeded, in 262 s, and the observation was sealed. They were 50 processes of 20 threads.

Sending these commands with no fence was not built. An opening that the client had given up could then bring back an abandoned ingest.

**Test.** `tests/client/test_many_senders.py::test_a_thousand_senders_that_start_together_void_no_fence_and_all_get_a_place`. In `tests/service/test_fencing.py`, `test_opening_an_ingest_voids_a_late_abandon_but_no_other_senders_opening` and the test after it show what fences still void.

**Cost.** An ordinary fence writes six keys, where it wrote four. A killed client's addition is no longer voided by another process's addition, but only by a command that changes the same thing. Clients of 6f4d27a4 still void each other.
One of 1,000 senders leaves a silent node after 33 s, except in a transfer, and reports a service that is down after 20 minutes. The list of all senders is still sent whole to each.
