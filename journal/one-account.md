# One account of the store's room

**Problem.** Uploads, submissions, checkpoints and late planning each had a rule of their own for the room, and each exception let one of them take what another had been promised.
[An ingest took its follower's room](bugs/ingest-and-follower-take-anothers-room.md). [An admin's run that could not fit](bugs/accepted-runs-that-cannot-fit.md) was accepted, and so were two runs that each fitted alone. [A pause](bugs/pause-is-not-retried-when-room-is-freed.md) remembered an old answer.

## The choice

`state/room.py` has one rule: a run has a grant, and everything else takes only what is spare. Nobody borrows. A follower may give room back, by a commit to its own record.

| question | options | chosen |
|---|---|---|
| An ingest needs its follower's room | Lend it: the follower later takes another run's. Grant each batch separately: the batches that are stored can still stop the ingest. Give the batches up. | The last. It uses the path by which a restored run begins again. |
| Another ingest seems to need it | Give none: a sender in step stops beside room that nobody needs. Give all: [a mere rest fails the run](bugs/follower-stops-an-ingest-in-step.md). Give that of batches and scratch. | The last. |
| An admin's run seems too large | Accept it: it may never end. Refuse it: [one self-calibration](what-a-run-keeps.md#the-room) reserves 486 GB and needs 121. Grant it room step by step. | The last. Runs that are planned late, or that repeat a step more finely, ask in the same way. |
| No room comes for such a step | Wait for ever, or fail at once, or fail after ten minutes in which nothing else was at work. | The last. A run whose room was granted never fails for a full disk, since that may pass. |
| Two processes grant at once | A total in the catalog can drift, and every upload would rewrite it. One key that large grants expect and rewrite cannot drift. | The key, for grants of over 1/256 of the spare room. Small runs do not contend. |
| Writes that are under way | They were forgotten at each reading. | Each process counts its own until they end. Other processes' are covered only by the runs' slack. |

## Slack

A grant is the run's charge against a quota, which counts pixels and visibilities. The simulation measured what runs of 64 pixels and 16 chunks really store, with no fault:

| run | granted, kB | stored, kB | why |
|---|---|---|---|
| invert | 16 | 27 | 9 of plans, and a manifest |
| predict | 14 | 57 | each chunk is padded to a page |
| solve | 0.2 | 11 | plans and manifests |
| dynamic spectra | 24 | 44 | plans, and the pieces' headers |
| a continued clean | 115 | 167 | 25 of manifests, and a copy of the PSF |

So plans are now counted at submission, and the slack has 8 KiB for each step, 1 KiB for each receipt and 4 KiB for each predicted chunk. A first try had one constant for every run, which refused a small invert that fitted. A second kept half as much again for work that is done twice, which refused runs that had room for 1.3 times their size. It is a quarter now that [orphans are freed](bugs/orphans-take-a-runs-room.md).
The campaign then found that a run which is planned at the seal stored that plan in no room of its own, so followers get 16 KiB more.
Scratch was never counted as written, so it was kept a second time once it was there. Eight bytes for each sample that a scatter has sent now count, which is a lower bound.

## What a run holds

That quarter [refused runs that fit](bugs/slack-refuses-runs-that-fit.md), so it was taken apart. Without it the simulation showed what it had hidden: a self-calibration of 590 kB also stored 82 kB of its PSFs' middles.

| besides its grant, a run stores | it is kept |
|---|---|
| tiles that are padded to the facets' size, and to blocks of 4 KiB | exactly that, from each step's plan |
| manifests, indices and planes' records | 8 KiB for each step and receipt, 128 bytes for each predicted chunk, and 1/256 of the grant |
| the middle of each PSF, saved boxes and a list of sources | the first exactly, and a quarter of one model for the rest |
| the entries and frequencies of a cube's pieces | an estimate from the numbers of objects and planes |
| whatever the data decide: surveys, batches, regrouped chunks | the old quarter |
| work that is done twice | nothing |

Two estimates of what had been written also leant on the slack. A predict's went by its units' costs, and now goes by their sizes. A finished scatter now counts for all that was granted for it.

| for work that is done twice | verdict |
|---|---|
| Keep room for one more unit or facet | It refuses a run of few units, and bounds nothing after the second loss. |
| Put each attempt's number in its keys, and delete a lost one's objects within the pass | It loses no work. But only the facets know which attempt at a scatter they have counted, and a successor may adopt what a deposed leader gave up. It was not built. |
| Measure the room before each repeat, and end the pass to free its orphans if that is short | Chosen. It needs no new rule for deleting, and costs nothing while the store has room. |

## What a review found

An independent review found four regressions in the first version, which are mended. A run that an admin had submitted for a user never started. A run that waited for the seal kept its room from its own ingest.
A run that had dropped its batches claimed an upgrade. And a cube that fitted was stopped for want of slack, which a run that has started no longer needs.

[Four more finds](bugs/grants-that-miss-the-need.md) were mended later.

## S3

Listing a bucket of millions of objects every ten seconds is out of the question. So the operator states a capacity, and the use is the sum of the charges that quotas use, with the checkpoints.
An earlier page rejected this because quotas that add up to the store do as much. They do not: they leave out checkpoints and admins, and they forbid sharing.
The capacity is optional only because the URLs of the last release must go on working.
