# Campaigns in the simulation

[The simulation](../docs/simulation.md) runs the real cluster code in virtual time. This page records what it has
been asked, and what it found.

## What the first version did not exercise

Its first 12,000 faults found nothing, so we looked at what they had reached.

| gap | how we knew | what changed |
|---|---|---|
| No solve, self-calibration or sub-band ran, and every request held one chunk | the list of kinds | Observations now have times, antennas, sources and gain errors. There are eight kinds of run |
| 1.5% of faults hit a step of a commit | the summary | Each new trap replaced the one that was waiting. Traps now wait until they are sprung, and 4.5% hit one |
| A 64-pixel image cleans on one facet | `operations/cleaning_memory.py` | The smallest facet is 16 pixels in the simulation |
| Nothing checked the fence, or that a run resumes | reading the judge against the promises | Two new checks. The planted bug `no-fence` shows that the first can fail |
| 190 objects were left behind in every 1,000 faults | the summary | Each must now be excused by a delete that a power cut undid, or by a late write. All were |

A planted bug must break the promise that it is aimed at. `delete-before-commit`, which 125 tests of a copy of the
coordinator had let through, is caught at the moment of the delete, with no crash needed.

## What was added last

The client's repeating of a slow upload at a second node had no place in the simulation. Chunks now travel through the client's own `Connection`, with a simulated
transport under it. The attempt that loses goes on, and may arrive after its observation is deleted. Messages had also never been slow for long enough to have a node retired for its link, and nobody scrubbed.
In the first 4,500 faults after these changes, 72 transfers were repeated, 10 links were found slow and 33 scrubs were made.

Every such change gives each seed a new history, and that exposed two weak tests of planted bugs.

- **`sweep-without-manifest` was caught by luck**, in 4 episodes of 24, while its test plays four. It needs a complete run to be swept, and one read of that sweep to fail. Each user now waits for one sweep,
  and each kind of request is made to fail once. That gave only 8 of 18, because the sweep's next request was also the first of its kind, and its failure hid the bug. With a second of calm before each such failure, it is caught in 18 of 24.
- **`non-atomic-chunk` had stopped doing anything.** It blanked the second half of an object, and once predictions were packed more tightly, that half was only padding. It now tears the contents.

## Speed

A profile is flat: the product's gridding, planning and coordinator take about three quarters of the time, and no
function takes over 4%. Importing radler and astropy before forking, collecting garbage less often and not building
Ray's command line took 1,000 faults from 33 processor seconds to 25, although the runs became longer. We did not make it
faster by striking more often, because then few runs end between faults and few answers are checked.

## The coordinator's work

`python -m tests.simulation.scale` runs one invert with no faults. Nodes have 8 gridders, and a unit takes about 20 s.
Every image was within 7e-8. Calls are exact. Processor times are from a crowded machine, and leave out Ray's own cost for
each call, so compare them only with each other.

| nodes | units | facets | calls to `collect` | all other calls | processor seconds | ms a unit |
|---|---|---|---|---|---|---|
| 64 | 1,000 | 16 | 15,974 | 4,267 | 5.5 | 5.5 |
| 64 | 2,000 | 16 | 31,782 | 6,084 | 10.4 | 5.2 |
| 64 | 4,000 | 16 | 63,228 | 9,249 | 18.2 | 4.5 |
| 64 | 2,000 | 4 | 7,959 | 6,221 | 5.7 | 2.9 |
| 64 | 2,000 | 64 | 3,097 | 6,375 | 8.2 | 4.1 |
| 64 | 2,000 | 256 | 3,130 | 7,199 | 10.1 | 5.0 |
| 16 | 2,000 | 16 | 31,921 | 11,476 | 8.7 | 4.4 |
| 125 | 2,000 | 16 | 31,901 | 5,104 | 13.0 | 6.5 |
| 250 | 4,000 | 16 | 62,783 | 6,330 | 22.1 | 5.5 |
| 500 | 8,000 | 16 | 117,343 | 12,080 | 45.6 | 5.7 |

- **The work is linear in units.** It is about 2 ms a unit, and 0.2 ms more for each worker that holds facets, up to 16 of them.
  With so few, every unit costs one call to each, and nothing is batched.
- **Above 16 such workers the calls are paced**, so they follow the length of the pass and not the units. Four times the facets then
  add a quarter.
- **Gridders add little.** From 128 to 4,000 of them, a unit costs 4.4 to 6.5 ms. At 120 units a second, the largest run took 0.7 of a
  core, which is above the aim of half a core even without Ray.

The table is from before the quick detection of silent nodes and slow links. With that, the first row takes 11,033 pings in place of 2,483,
and 3,293 calls that time links.

Two things went wrong. Slow reads first stood in for the time of gridding. Once requests to the store had deadlines, nearly half of all
attempts failed, so the rehearsal now waits in the gridder. And 4,000 gridders with 256 facets were given up after 11 minutes and 27 GB,
because the simulation does every facet's real arithmetic in one process. With 64 facets they took 6 minutes and 12 GB, and the image was right.
On faba703, 4,000 gridders with 4,000 units and 16 facets took 28 processor seconds of the coordinator in a run of 41 s.

## Campaigns

| seed | code | faults | runs complete | self-calibrations | steps resumed by another coordinator | violations |
|---|---|---|---|---|---|---|
| 1000 | with the new transform | 30,000 | 1,174 | 58 | 289 | 0 |
| 2000 | 21f62ca, with hedged requests to the store | 60,000 | 2,696 | 126 | 601 | 0 |
| 3000 | 31a2ea1, with operations, workflows and the new planner | 50,000 | 2,035 | 94 | 570 | 0 |
| 4000 | faba703, with workers that outlive the leader | 14,801 | 833 | 40 | 287 | 1 |
| 38001 and 100 others | 4f367bd, with the client's own transfers, slow links and scrubs | 1,010,000 | 25,986 | not counted | 13,176 | 0 |
| 500 | 21f62ca, on 500 nodes | 50 | 2 | 0 | 0 | 0 |

Each of the first three struck all 17 steps of commits, both just before and just after. In seed 2000 the rarest was hit 20 times. Seven
faults in ten are small ones: a short pause or partition, a slow or lost message, a clock jump, or a power cut of the store.
A million faults passed at 12bbe6b. At 2b64262, with checkpoints by Young's formula and units that stream on while a facet is away, 450,000 passed, shared between the three
settings of `--by-kind`. The million was not reached there, for lack of machine time. A start at fc23c7d was given up, because the simulated users could not yet read a chain of gains. About a hundred episodes
stopped on that, and one reported a wrong image, which we put down to the same cause without replaying it.

The million at 4f367bd was shared between the three settings of `--by-kind`, and took 16 core-hours on virtual machines. In it 17,926 transfers were repeated at a second node, 2,719 links were found slow, and 9,359 scrubs found nothing missing.

They found one bug in the product, in episode 59 of seed 4000. A user repeated the deletion of a run, and the run was deleted between the repeat's check
that it was not yet deleted and its reading of the record. The repeat was told that there was no such run, although it must succeed. Observations and
models shared that code, and it now looks again before it refuses.

They also found two bugs in the simulation, once nodes began to issue themselves certificates:

- A simulated thread could be switched in the middle of an import, and another then found half a module. Imports are now never preempted.
- Every supervisor wrote real keys into one real folder, so episodes that ran side by side disturbed each other, and a seed did not replay.
  The simulation now turns Ray's encryption off.

One of the seeds 7 to 9 was reported to have failed once, while its files were being changed by a rebase. All three passed on 7f0ed94, and seed 7
gave the same digest twice. Its output was not kept, so we do not know the cause.

## With sick nodes

These ran with `--sick --keep-going`, on new seeds. Each seed had 10,000 faults and one setting of `--by-kind`. An episode ends at its violation.

| seeds | code | `--by-kind` | faults | runs complete | violations |
|---|---|---|---|---|---|
| 840001 to 840004 | 079fca2 | each once | 39,750 | 1,033 | 1 |
| 840011 to 840013 | a81f097, before its last rebase | nothing, replies, requests | 30,000 | 654 | 0 |
| 840021 to 840029 | fe39ed0 | replies four times, requests and nothing twice, writes once | 90,000 | 1,988 | 0 |

The violation was [a read-back that saw another writer's bytes](bugs/read-back-sees-a-rivals-write.md). These 159,750 faults come after
[the earlier ones with sick nodes](bugs/one-bad-node-convicts-a-unit.md). None of them had a store that was nearly full, or one that hung on some objects.

## The kinds of fault, by option

With `--shards`, every plane of a facet is [a shard](../docs/architecture.md#shards), and `tests/simulation/shards.py` has bugs to plant in that protocol.
With `--vast`, every run is accepted by a sample, and workers plan it and check its predictions.
With both, minor cycles save every box, and units often lose a copy of the model. With `--upgrades`, nodes keep changing their build, and no call may pass between two builds.

Single reads, writes and replies also fail by their kind, so that rare ones are tried too. A campaign should use all six settings of `--by-kind`:

- `requests`, the default, makes requests to the store and the catalog fail or stall.
- `replies` delays single replies of workers by up to 45 s, chosen by their method, and drains nodes.
- `writes` has the store change, cut short or drop new objects while it acknowledges them, chosen by their kind.
- `room` leaves the store full, or with room for at most eight images, for spells of up to 135 s.
- `leaders` freezes a coordinator's node just before a run's commit, until another node leads, and wakes the coordinator first.
- `nothing` adds no faults, so that more runs reach their later steps.

With `--sick`, fewer than half of the nodes get a fault that never heals, such as misreading or killing their workers. Every run must still complete.
`--late-commands fences` adds an admin whose commands are delayed, and none may take effect after a later answer.
