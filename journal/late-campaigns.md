# Why some campaigns ended late

## The problem

Every run must end within 300 s of a campaign's last fault. [Seed 6611](promises-audit.md) missed that by 17 s, and in seed 6612 one survey held up other users' solves for 88 s.
[Seeds 7301 and 7303](mixed-disks.md) missed it too. A lack of cores had been suspected, and never shown.

## The method

We ran the seeds again, sampled the cores that each kind of process used, and added up what each run's status said that it was waiting for. No limit, timing or seed was changed.
The flags of 6611 and 6612 had not been recorded, so we rebuilt them from their description and their counts of faults, which include drains. Both had five cores, as before.

    python -m tests.faults campaign --seed 6611 --faults 26 --cubers 1 --followers 1 --mosaickers 2 --no-claims
    python -m tests.faults campaign --seed 6612 --faults 20 --cubers 1 --followers 1 --mosaickers 2 --no-claims \
        --cluster ceph --calibrators 0 --no-operators
    python -m tests.faults.mixtures --seed 7301 --rounds 6
    python -m tests.faults.mixtures --seed 7305 --rounds 8 --no-audit

`--no-claims` leaves out a check that is newer than these seeds.

## Every try

| seed | code | cores that it got after the faults | of which workers | faults | the last run ended after | outcome |
|---|---|---|---|---|---|---|
| 6611 | before the fixes below | 3.0, beside seed 7305 and some tests | 0.8 | 29 noted | over 369 s | **failed**: four self-calibrations were still advancing |
| 6611 | with a lock for each run | 4.4 | 1.4 | 32 | 255 s | **failed**: one of the audit's threads [could not decode a plan](bugs/decoding-a-plan-can-fail.md) |
| 6611 | with both fixes | 4.5 | 1.6 | 35 | 253 s | The judge crashed on four runs, because a function that it borrows from restoring had changed. Once that call was mended, the same record showed no breach |
| 6612 | with both fixes | 4.6 | 1.3 | 25 | 216 s | no breach |
| 7301 | with both fixes | 3.5 of its four | 0.5 | 6 rounds | over 304 s | **failed**: four self-calibrations had not ended. All 2,831 commits and 1,321 objects were kept |
| 7305 | before them | four, shared | | 8 rounds | | no breach: all 2,494 commits and 992 objects were kept, and each round healed in 37 to 74 s |

None lost data or gave a wrong answer. Both seeds that had missed the deadline were then run once more at 54157aa3, free to use any of 32 cores. Other work kept the machine's load at 70 to 100.

| seed | voters | kept | outcome |
|---|---|---|---|
| 7301 | 5 | all 2,972 commits and 1,758 objects | **failed**: two branches of self-calibrations were at 98.8% and 99.9% after the 300 s. One parent could therefore not be judged |
| 7303 | 3 | all 2,914 commits and 2,129 objects | no breach |

At 234499e2 we ran the parts of `make chaos` that had not been run this round, and seed 7301 again. They had four cores of a machine whose load was 70 to 250, and the last shared them with another campaign for its second half.

| campaign | kept | outcome |
|---|---|---|
| `corners` and `commands`, seed 9201 | | passed |
| `mixtures`, seed 7301 | all 2,749 commits and 1,300 objects | **failed**: three self-calibrations had not ended after the 300 s, and two runs' products had not all been read |
| `racks --another`, seed 9201 | all 2,727 commits and 1,776 objects | **failed**: five self-calibrations had not ended. The longest made a step every 20 s |
| `racks --racks 7 --redundancy 4+2`, seed 9201 | all 5,604 commits and 2,277 objects | **failed**: four self-calibrations had not ended. Three other runs were verified at the deadline while they still ran, and ended within 150 s more |

Two of those three had shown no progress for about 100 s, with no fault. We suspect that their workers got no core, but did not show it.

Later we gave campaigns eight cores that nothing else used, with the same seeds, loads and limits. The machine's other cores and its disk were busy, and its host took up to a quarter of the time.

| campaign | commit | outcome |
|---|---|---|
| `--tight`, seed 9103 | 81e25314 | no breach in 70 faults, and every claim was met |
| `--cluster plain`, seed 9401 | cf5690c8 | no breach |
| `--cluster up`, seed 9401 | cf5690c8 | **failed**: two branches were at 99.9% after the 300 s, so a parent was not judged |
| `mixtures`, seed 7301 | 81e25314 | **failed**: four self-calibrations had not ended. Every commit and object was kept in each round |
| `racks --another`, seed 9201 | 81e25314 | **failed**: two branches had not ended, so a parent was not judged. All 2,789 commits and 1,932 objects were kept |

The late runs that we followed made a step every 3 to 20 s. A profile of the racks' workers showed mostly waits for Ceph. Without faults, the two default self-calibrations of seed 9401 take 53 steps each, where 61a1122a takes 49 and 59, so the fixes have not lengthened them.

## What we found

**The deadline depends on the cores.** They are all busy until the last runs end, and workers get under a third of them. The users make 60 to 80 requests a second, mostly for statuses and unfinished products.
Making and answering those, with the coordinator's own work, took 2.7 cores in seed 6611. Workers run at a lower priority, so they get what is left: only 0.2 of a core while the first try's faults went on.
The two default self-calibrations make only six or seven steps during the faults, so they and their branches have some 200 to make afterwards. Each advanced steadily, and nothing was stuck.
In seed 7301, Ceph, etcd and their launchers took 1.9 cores, and the API, the coordinator and the users 0.9. Its two default self-calibrations made 10 and 14 steps in the 300 s, and were half done. It still misses the deadline on four cores.
The first two tries of seed 6611 differ in their cores and in the lock, so we cannot say how much each gained. Cheaper statuses would help, and we have not worked on speed.

**The stall was a bug.** All runs on a facet worker [shared one lock for their fits](bugs/one-survey-holds-up-every-solve.md). With a lock for each run, no solve that began after the faults of seed 6612 took over 18 s, although a survey was under way for three minutes.

**That survey is slow because it plans.** By itself its first search took 15 s under a profiler, of which 13 s went on planning its 18 rough images, and 1 s on making them. Its worker had about a fifth of a core. That now delays only its own run, and we left it.

## The first campaigns with the newer features

Both had the Makefile's `FEATURES` without its calibrator, `--facet-memory 6GiB`, and about three cores. `make chaos` itself has not been run since it gained them.

| seed | flags | outcome |
|---|---|---|
| 8803 | `--faults 20 --cluster s3 --upgrades --vast-planes` | No promise was broken, and 16 runs outlasted a change of build. It **failed** its claims, since no mosaic or dynamic spectrum met a fault and then completed. |
| 8802 | `--faults 14 --tight --astronomers 4` | All 18 runs that were left no room to spare ended, no write found the store full, and no promise was broken. It **failed** its claims for regroupings, mosaics and polarised runs. |

A mosaic's user must first make two images, and on so few cores that outlasted the faults. These three lines of `make chaos` were then run as they stand, with 40 faults, on the same busy machine.

| seed | line | commit | outcome |
|---|---|---|---|
| 9101 | `--cluster s3` | 54157aa3 | **failed**: [two tiles outlasted the sweep](bugs/late-tiles-outlast-the-sweep.md), and no continued clean met a fault |
| 9101 | the same | 11f5f303, with that fix | no breach, and every claim was met |
| 9102 | `--upgrades` | 54157aa3 | no breach, and every claim was met |
| 9103 | `--tight` | 11f5f303 | **failed**: [one put of a PSF found the store full](bugs/checkpoints-outlast-their-pass.md), and no dynamic spectrum met a fault. Every run ended |

So whether a campaign met every feature was partly luck. It now also kills the coordinator under each kind of run that has met no fault, and deals its deck again until one of each has completed.
Seed 9103 was then run twice more, with the same load and limits.

| commit | cores | faults | outcome |
|---|---|---|---|
| 6744422f | 4, shared with tests | 62 | **failed**: a predict was at 89% when the users' 300 s ran out. This version waited in calm for its claims, which put off the deadline, so it was changed |
| 2cf81a22 | 8, shared at first | 117 | **failed**: a branch of a self-calibration was accepted 2 s after the last fault, and took 339 s where 300 are allowed |

Both met every claim, no put found the store full, every run ended, and no answer was wrong. The branch never waited for room or for the store. It made 41 steps, while the other users' load went on, as it does only in a tight campaign.
Dealing again makes that case likely, since the faults now stop just as the branch's parent completes. It has passed once since, on eight cores of its own, as above. The claims of `--vast` and `--upgrades` are still not aimed at.

`--upgrades` changes neither the stored format nor the methods, since the audit cannot yet judge a run that begins again. It would also complain of a following run that drops its batches for want of room.
`--tight` checks the store as a whole, and not each run against its own grant.
