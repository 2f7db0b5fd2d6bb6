# Room for accepted work, and objects that nothing names

## Room

[One account](one-account.md) has since replaced what this section says of admins, of checkpoints and of S3.

**Problem.** [A user without a quota filled the store](bugs/user-without-a-quota-fills-the-store.md), and an accepted run stood still.

| option | outcome |
|---|---|
| a default quota, or keeping unused quotas free | rejected on the bug's page |
| keep only the results of queued runs free | too little: everyone's ingests still stop |
| keep the last twentieth for small users | not built. A folder on a disk that other files have nearly filled has no size to take a twentieth of |
| keep those results free, and have each user leave a sixteenth of what they store | chosen. One user can have 16/17 of the store, and the next 16/17 of the rest |

Counting a user's bytes reads every open row, so it is done only when less than a sixteenth of all that is stored is free. Otherwise an API process asks the store
for its space, and reads the queue, every 10 s. If that fails, the last figure stands, so an outage of Ceph's monitors refuses nothing.

**Limits.** Each process gives away up to 1/256 of the spare room before it looks again, and uploads under way are not seen, so the room is not exact. The first version gave half, with which two processes could fill the store. Checkpoints have no room kept, and are skipped when it is short.

**Admins** were exempt at first, so their uploads could stop an accepted run. They must now leave the room of queued runs, but no sixteenth. With nothing queued they may try anything,
since a run's size is an upper estimate, and the only user of a laptop should be able to try. Each of their uploads now makes the check in a thread, as a user's does. That was not timed.

**S3** has no request that tells a bucket's capacity or free space, and a server's own administration differs by make and needs other keys. None of these was built:

| option | verdict |
|---|---|
| store filler as large as each accepted run's result, and delete it as the run writes | It writes every result twice, and another's upload can take the room between the deletion and the write |
| learn the size from the first refusal | The store is full by then, and other buckets share its disks |
| have the admin declare a size | It keeps room only if that number is right, as quotas that add up to it already do |

## Intents

**Problem.** [A request whose commit failed left its objects](bugs/refused-regroup-keeps-its-name.md). It cannot delete them, since the commit may yet happen.

| option | outcome |
|---|---|
| sweep the folders that the catalog does not know | rejected: after a restore they are the only trace of newer data |
| delete such objects after an hour | rejected: a frozen request could then name them |
| commit an intent, and void it by a commit before sweeping | chosen. `state/intents.py` has the protocol |

A run's documents have keys that follow from their content, so a frozen sweeper could delete what a later try had written. Voiding therefore uses up the id, as a deletion does.
A client that keeps trying keeps its intent fresh. A restored catalog can bring back an intent whose record was committed later, so a folder with chunks or results is never swept.
The cost is one more commit for a submission, and for an opening with contents.

**What failed.** The first version's `open` did not delete its intent, so the sweeper would have taken the contents of an ingest that was idle and empty. Two new tests caught that.

`test_an_open_that_loses_the_name_leaves_no_object` now also races after the intent. There the sweeper removes the object, where the loser used to.

The further commit changed the simulation's draws, and `test_spoilt_writes_lose_no_sample_of_a_regrouping` then failed with no violation: the users of its one episode had cancelled all four runs, so no copy was checked.
Over six episodes, 61 runs completed, against 56 before. The test still plays that episode, with the same demands. Only if every run was cancelled does it play the next too.
