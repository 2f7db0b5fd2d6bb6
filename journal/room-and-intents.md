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

## The rules in detail

The store keeps room for accepted work, with or without quotas. A run is granted room for its results and its scratch. It also gets room for what it stores besides:
manifests, the padding of its tiles, and a clean's copy of the PSF. No plan tells that for a regrouping, a solve, a self-calibration or a run that still follows its ingest.
Those get a quarter as much again up to 256 MiB, or a sixteenth if that is more. The rest of the free space is spare, and nothing new may take any other.

| if there is too little spare room for | then |
|---|---|
| a user's upload or new run | It gets 503. A user must also leave spare a sixteenth of what they store, so whoever stores most is stopped first. |
| an admin's upload | It gets 503. An admin need leave nothing spare, so give an archive a user's token. |
| all that an admin's new run might store | It is accepted if it would fit with one major cycle, and with models, densities and gains that are nearly empty. Otherwise it gets 503. |
| a step that needs more than its run was granted | The run waits, and says how much it lacks. After ten minutes in which no other run was at work, it fails, and keeps its finished products. |
| a checkpoint | It is skipped, with a warning. A run that cannot save neither pauses nor makes way until it can, or until its step ends. |
| an ingest that a run [follows](../docs/following.md) | The run gives up any batches, and gives each upload as much as that lacks, down to one image's room. It asks again at the seal. It does so even if it is paused, and for the ingest's other Stokes parameters. |
| another ingest of the same owner | It gets 503. If the followed ingest then takes nothing for 20 s, the two may be sent in step, so the run gives it the room of its batches or scratch. For an admin's upload to another owner's ingest, that takes 30 minutes. The run keeps the room for its images, so if the seal waits for this upload, free some room or cancel the run. |

A run can need more than it was granted if it is an admin's, if it is planned after it was accepted, or if it repeats a step with a finer kernel. What passes its charge must fit in its owner's quota too, or it waits and fails in the same way.
A cube that follows an ingest is granted and charged its scratch as the chunks arrive. It gives that back by the rules above, and all of it if its owner lacks only quota.

S3 does not tell its free space, so state its size in the store's URL, as in `s3://bucket/prefix?capacity=200TB`. What is used is then counted from the catalog.
Leave a margin for the viewer's zoom levels, which are not counted. Without a capacity no room is kept.

Work that is repeated after a fault takes only spare room. If there is too little, its run goes back to its saved work, and first deletes what its lost workers had written.

**Limits.** A worker that was given up while it was paused or cut off may still store the results that it had begun. If another run needs their room, it waits until theirs has ended a step, or for about 15 s if that one is paused or waiting.
If other programs fill the disk, work waits until something is deleted.
