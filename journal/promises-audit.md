# The promises, checked again

An independent review listed what the brief and the guides promise, recorded what clients sent and got back while nodes failed under load, and held the record against the list.
No soak lost acknowledged data or failed a run. The audit found three bugs, which are fixed, and one promise that is weaker than at 111f88ec.
"Kept" means only that no breach was found. [The earlier audits](earlier-audits.md) cover much that this one did not try again.

## What it found

| finding | promise | state |
|---|---|---|
| [A fence that was taken for a URL voided nothing](bugs/fence-for-a-url-voids-nothing.md), so an abandon that had been given up discarded an acknowledged chunk | P17, P108 | fixed by 42876962 |
| [A direct sum filled samples that were off the grid](bugs/direct-sum-fills-samples-off-the-grid.md) | P6, P48, P116 | fixed by 63bdb935 |
| [A paused run was shown at rest while it was still saving](finished-facets.md) | P63, P112 | fixed by 14bc90ed |
| A killed client's deletion can follow a read where 111f88ec stopped it | P15, P17 | [a stated limit](#the-promise-that-became-weaker) |
| A request that freezes for over an hour between its intent and its writes is rightly refused, but leaves its plans or contents in the store | P109 | open. It left 12 kB, and harms no data |

## The soaks

A soak's users speak plain HTTP to nodes chosen at random. The judge imports nothing of Skyfacet, and its oracle is ducc0, checked by a direct sum. Each node, each of three etcd members and each of four Ceph machines has its own network namespace.
Two faults run at once: kills, pauses, partitions, wrong clocks, old and empty disks, and crashes at the steps of commits.

This time the users were no admins, took fences, and also predicted and subtracted listed sources. Three more played a tunnel that delivers voided deletions, a killed client, and revoked tokens.
There were four new faults: a deletion that freezes just before its commit, an API that misreads, a crash after an intent, and a pause of every run as a facet worker dies among finished facets. No check was loosened, and each seed ran once.

| seed | commit | store and nodes | faults | requests | runs | worst error | outcome |
|---|---|---|---|---|---|---|---|
| 8101 | 544b43d9 | a folder with caches, 4 | 24 | 9,040 | 14 | 1.4e-7, apart from direct sums | It showed the bugs of the direct sum and of the pause, and the limit of P10. |
| 8102 | 544b43d9 | Ceph, 3 | 18 | 3,844 | 15 | 1.5e-7, likewise | It showed the bug of the direct sum. |
| 8103 | 16f4e60c with 14bc90ed's fix | a folder with caches, 4 | 38 | 10,757 | 30 | 3.1e-7 | There was no breach. |
| 8104 | afba8ab8 with one more line | Ceph, 3 | 21 | 3,562 | 9 | 3.0e-7 | There was no breach. |
| 8105 | the same | a folder with caches, 4 | 18 | 6,558 | 15 | 2.0e-7 | It met the limit of P10. |
| 8106 | 1e22b121 | a folder with caches, 4 | 33 | 8,785 | 20 | 2.8e-7 | There was no breach. |
| all six | | | 152 | 42,546 | 103 | | |

The soaks shared four cores of a machine whose load average was 70 to 250, so they say little about how long a recovery takes. The store was in memory, so they do not test syncing.

### Repeated after the last fixes

Another independent review ran two more soaks, with the same users and judge. Two further fixes came meanwhile, so it ran two more. Each seed was new, and ran once.

| seed | commit | store and nodes | faults | requests | runs | worst error | outcome |
|---|---|---|---|---|---|---|---|
| 8201 | 69a9c5c0 | a folder with caches, 4 | 32 | 14,431 | 75 | 2.9e-7 | There was no breach. |
| 8202 | 69a9c5c0 | Ceph, 3 | 23 | 10,624 | 65 | 3.7e-7 | There was no breach. |
| 8203 | 69e16c4a | a folder with caches, 4 | 32 | 12,811 | 38 | 2.7e-7 | There was no breach. |
| 8204 | 69e16c4a | Ceph, 3 | 30 | 7,993 | 46 | 3.3e-7 | There was no breach. |

Users cancelled 17 of the runs, and the other 207 completed. Of 5,022 acknowledged chunks they read back a sample, in 2,214 reads, and each was as it was sent. Every worst error is of a direct sum.
Each soak had 300 s of faults on four cores, beside the test suite, and the load average at its end was 26 to 65. With no fault in force, the longest stall was 8 s. Seven more faults were drawn but not delivered, and are not counted.

Seed 8201 damaged both copies of checkpoints once, and the judge saw no overstatement, but the limit of P10 stands.
The soaks do not aim at what the last four fixes changed: exports (87432845), whether outliers are sky (1e1430e3), vast spare plans (90538f72) and extreme weights (39d118e6). The review read those, and found no bug.

## The new promises

A *trial* stages one sequence of faults on two real nodes.

| promise | verdict | evidence |
|---|---|---|
| P108 A command that changes an existing thing needs a fence. A new fence voids it, and so does expiry | kept, after one fix | In the soaks, 412 met 615 voided deletions, 9 that had frozen before their commits, and 4 that had expired. Another 327 had no fence, and got 428. None took effect. |
| P109 What a request stored and never committed is swept, and nothing that was committed is | **broken** only by the leftover above | A trial swept intents after 4 s. It froze a submission and an opening before their writes and their commits, and the sweeper before it voided and before it deleted. Each request was refused or whole. After a catalog was restored to an opening's intent, the sweeper spared all 46 newer objects. |
| P110 A user cannot take the room of accepted runs or of other users | kept | A user with no quota was stopped with 6.8 of 50 MB free. Two accepted runs completed, and another user ingested. With no byte free and every node restarted, reading and deleting worked, and all 1,192 acknowledged chunks were there. A full Ceph was not tried. |
| P111 Damage gets 503 until another node confirms it | kept | A damaged chunk got 503 while the other API was cut off, and then 500. No misreading API of the soaks gave 500. |
| P112 A pause saves finished facets | kept, after one fix | The soaks' pauses saved 59, on Ray. Every run that then completed was right. |
| P113 No token that a restored catalog holds counts | kept | In a trial with SQLite, a removed user asked continually from the restart on, and got no answer but 401. Two ingests that the backup had cut were repeated, and imaged rightly. |
| P114 What 111f88ec stored opens as format 4, and its unfinished runs complete | kept | A trial killed 111f88ec during a clean and an invert. It then killed the new version's replanner, and later every node. Both runs completed, progress never fell, and 14 earlier planes kept their bytes. |
| P115 Only the restore that the site's file names can serve | not tried independently | Its design was read, and its authors' `tests/site/test_generations.py` passed at 8f227ef0. |
| P116 A short source list is summed to 1e-6, anywhere in the sky | kept, after one fix | After the fix, 13 predictions of points up to 25 degrees away were within 3.1e-7 under faults, and the residual images were right. Gaussians were not tried. |
| P117 Ceph acknowledges only what every copy holds | kept | The Ceph soaks killed, paused and cut off storage machines, and emptied four disks. They rolled none back, and used no code. |
| P103 Losing a rack loses nothing, and work goes on | kept | `tests.faults.racks`, which its authors wrote, destroyed one of four racks of one machine, with the new seed 8107 at 1e22b121. Writes went on after 6 s, and 300 chunks, 445 objects and 647 commits were kept. Larger racks and a second loss were not tried. |

### The promise that became weaker

A client sends a fenced deletion to a frozen node, and is killed. Its owner then reads at another node, and finds the observation. The first node wakes. The same trial ran on both versions:

| | 111f88ec | now |
|---|---|---|
| the connection's close arrives | the observation stays | it stays |
| a partition loses the close | it stays | **it is deleted** |
| the same, and the owner takes a new fence | it stays | it stays |
| the same, and 125 s pass | not tried | it stays |

So data can now be deleted that 111f88ec kept, because it probed the sender. It takes all four of a deletion that the owner really sent, a killed client, a frozen node and a lost close.
In exchange, a script behind a tunnel is now safe, and a killed client's command expires, where behind a proxy it never did. Each new coordinator begins the minute afresh, so under the soaks' faults fences lasted from 104 s to over 345 s.

### Is a pickle sound in a stored format?

It is tolerable for a finished facet's checkpoint, and would not be for anything that lasts. A checkpoint can be computed again, and lives only while its step does. A new format discards those of runs that clean or solve.
A plain invert's are kept, though, and name three classes. Nothing would have noticed if one were renamed, and the run could not then have resumed. A test now holds the bytes of such a checkpoint.
The other classes rely on whoever changes them raising the format's number, as `state/versions.py` now says.

The reader would import any module of NumPy, and now takes two. It should still not be trusted as a sandbox: the guard is that only the service can write to the store. This was judged by reading.

## The earlier promises

| promises | verdict | evidence |
|---|---|---|
| P10 Progress never overstates | **broken** by a stated limit | When [both copies of a checkpoint were damaged](bugs/progress-overstates.md), progress counted them until that was found. Otherwise the store always covered it. |
| P15 Faults cost only time; P17 Saved data are never lost; P57 Requests are safe to repeat | **broken** by a stated limit | See the weaker promise above. The soaks had no breach. |
| P9 Progress never goes back; P19 Nor do states; P90 Revoking | **broken** by stated limits | [A restore takes progress back](bugs/restore-takes-progress-back.md), and [restoring SQLite with its store revives tokens](bugs/restore-brings-back-admins.md). The soaks had no breach. |
| P1 Images; P6 Predictions; P39 Residuals, all within 1e-6 | **broken** by a stated limit | [A result under 1e-5 of its input](bugs/source-outside-the-image.md) can miss. After the fix, every result that the soaks compared was right. |
| P37 Finished steps never change; P84 Upgrades | kept in a narrower form | After an upgrade, an unfinished clean's products keep their bytes under new names. |
| P107 Versions never make a wrong result together | **not enforced** | Nothing stops a node of 111f88ec that is left running. That was not tried. |
| P32 Damaged chunks; P47 Flags; P70 `MODEL_DATA`; P87 No user stops the others | **broken** by stated limits, and not tried | They are [a suspect object on S3](bugs/bad-sector-hangs-run.md), [a missing chunk of an MSv4](bugs/msv4-missing-chunk.md), [a joined set](bugs/part-of-a-joined-set.md), and [an admin or several users together](bugs/user-without-a-quota-fills-the-store.md). |
| P2 Chunks count once; P3 Complete means durable; P4 Nothing is served early; P20 Predicted chunks never change; P21 Statuses are not cached | kept | The judge held every manifest, tile, predicted chunk and status against all that had been answered before. |
| P5 Runs resume; P18 They complete; P22 Zombies change nothing; P23 Nor do clocks; P24 No node's disk is needed; P25 to P28 Restarts, takeovers and outages; P30 Only a guilty run fails; P31 Damaged checkpoints; P79 Caches | kept | Every run completed unless its user cancelled it, and every node had all its workers at the end. Takeovers were not timed. |
| P8 Accepted data stay; P16 Old disks catch up; P56 204 means durable; P75 Reads are checked; P76 A wrong store; P77 A full store; P81 The catalog never forgets | kept | Every chunk that was read back was as it was sent, after old and empty disks of nodes and of etcd, and a full and an unmounted store. |
| P38 Weights; P40 Restored images; P42 Gains; P43 Self-calibration leaves the data alone; P48 Samples off the grid; P49 Any chunks; P50 Spectra; P54 Regrouped copies | kept, P48 after one fix | They matched the oracle. A default self-calibration is judged only by its counts, its first PSF and its products' staying the same. |
| P7 Refusals have `Retry-After`; P11 No worker passes its cap; P58 Sealing; P59 Abandoning; P63 Pausing; P64 Cancelling; P66 Deleting; P67 Sweeping; P96 Refusals are documented | kept, P63 after one fix | The soaks' users did all these, and used names again. There was no overload, and the images were small. |
| P12 to P14, P29, P33 to P36, P41, P44 to P46, P51 to P53, P55, P60 to P62, P65, P68, P69, P71 to P74, P78, P80, P82, P83, P85, P86, P88, P89, P91 to P95, P97 to P102 | not tried again | They concern lasting faults, files, the command line, sharing and security. [The earlier audits](earlier-audits.md#verdicts) name each. |
| P104 to P106 Following an ingest, cubes and shards | not built | |

## False alarms

Three were mistakes in the new trials, and none in the product. Two trials used one name, a trial's namespace had no loopback, and a check asked for the contents of an unsealed observation, which rightly got 409.

## Mosaics, planes that resume, and early expiry

A later review, by someone who wrote none of these features, added a user who makes mosaics (`--mosaickers`) and a judge of them. Each seed of `python -m tests.faults campaign` ran once, on five shared cores. None lost data or gave a wrong answer.
The first four had that user added to their commits, and seeds 6613 and 6614 also had the review's own repair of the primary beam's correction.

| seed | commit | store and load | faults | requests | worst error | outcome |
|---|---|---|---|---|---|---|
| 6611 | 4277ca2d | a folder; every kind of user | 32 | 95,421 | 1.7e-7 | **failed**: two runs ended 317 s after the faults, of 300 allowed |
| 6612 | 5c00ef65 | Ceph; no calibrators or operators | 26 | 58,529 | 1.9e-7 | no breach; the last run ended after 226 s |
| 6613 | f6fc2079 | a folder; mosaics, cubes in strips, and one calibrator | 22 | 26,194 | 1.5e-7 | no breach |
| 6614 | f6fc2079 | a folder; only mosaics, with `--aim j` | 20 | 20,230 | 1.5e-7 | no breach |
| 6615 | 32d87d02 | a folder; the load of seed 6611 without mosaics | 32 | 77,140 | 5.7e-7 | no breach; the last run ended after 191 s |

**Seed 6611.** The two late runs were branches of self-calibrations, of 60 and 67 steps. Once begun they advanced steadily, and they completed, but too late for their results to be read and judged.
Two users had been added to the usual load, and other trials shared the cores. [A later trace](late-campaigns.md) bears that out.

**A stall in seed 6612.** One survey took 173 s to finish, and solves of other users took up to 88 s meanwhile. A facet worker made one fit at a time, and they waited for it. [That is mended](late-campaigns.md).
We did not trace the 5.7e-7 of seed 6615, in a residual with a chain of gains, where the other campaigns had about 1e-7.

| new promise | verdict | evidence |
|---|---|---|
| A mosaic is the documented mean of its runs, its weights are its noise, and it is blank beyond the beams | kept | Forty mosaics were within 0.005 sigmas of the judge's own, and their noise within 0.4%. All were of two dirty images. Trials without faults found [a wrong answer in wide bands](bugs/faint-sources-at-the-rim.md), which is mended. |
| Faults change no pixel of it, and it is whole or absent | kept | Pairs with one request had the same checksums. Only one fault met a mosaic in the first three campaigns, so seed 6614 aimed at them, and had 36 such meetings. |
| Its runs cannot be deleted until it ends. It needs no observation, and outlives its runs | kept | Each user tried those deletions, and read a mosaic again at the end. |
| A plane goes on from its saved steps | kept, on little evidence | Two planes resumed, and their cubes were right. No saved step was lost, and the time that a crash cost was not measured. |
| A thinned run's spare images expire, but never a cycle's end or its gains | kept | 308 images expired. None came back or took space, and every listed product could be read. How soon they expire was not judged. |
| A facet that cannot be saved stays with its slow worker | **not shown** | Facets moved and results were right, but no statistic tells a client of a move that was called off. |

**Nodes that start together share a mark.** This was read and tried on mocks, and is sound if every node is stopped for a restore, as the runbook says.
A node that is between two attempts to start as the catalog is restored no longer looks for that restore. Revived tokens then last until another node starts.

## The last check

A review by someone who wrote none of the product ran each of these seeds once, at cd3aa794. Seed 6628 ran at c232a557, after one more fix. Two failed, and both failures were traced to their tests.

| seed | test | faults | outcome |
|---|---|---|---|
| 6621 | a campaign on a folder, with `--vast` and every kind of user | 24, and 6 drains | no breach in 79,690 requests; the worst error was 1.6e-7 |
| 6622 | a campaign on Ceph, with no calibrators or operators | 20, and 6 drains | no breach in 37,685 requests; 2.1e-7 |
| 6623 | seven racks, with a 4+2 code | 3 racks destroyed | nothing was lost, and writes went on after 6 to 9 s |
| 6624 | the simulation, with shards and upgrades | 1,500 | no breach |
| 6625 | `corners` | | all 8 checks passed |
| 6626 | `commands` | | **failed** 6 of 70 checks |
| 6627 | `disks` | 22 restarts | nothing was lost |
| 6628 | like 6621, with more mosaics | 16, and 5 drains | **failed**: the judge found one table of gains 6% off |

**Seed 6626.** The check that bad input changes nothing stored also counted the mark that the leader renews every 5 s. Nothing else had changed, and the same comparison failed 6 times in 30 on an idle cluster.
A version that ignores only those marks passed all 70 checks, with the same seed.

**Seed 6628.** A branch had rightly copied its parent's gains, which were solved with a taper and a uv limit. The judge solved them again with the branch's weighting, which had neither.
Given the parent's, it finds no breach in the same record, and every table that it solves is within 1.6e-7. Another review [read both corrections](replaced-tests.md#after-the-last-check).

**One wrong answer, without faults.** Two runs that selected the same samples in different words still doubled a mosaic's weight. Since 84fe958f, eight ways of sharing an observation are refused, and separate observations are accepted.

**What these records do not test.**

- Real processes met no wrong clock, lost node's disk, lost quorum of etcd under load, damaged input or checkpoint of a run, or lasting fault (P23, P24, P29, P31 to P33). No power was really cut (P78).
- Nothing was restored from a backup, or upgraded from an earlier format, and builds changed only in the simulation (P83, P84, P107, P113 to P115). No command came late (P108).
- The images were small, so nothing is shown of memory, skew, fairness or overload at scale (P11 to P14, P85, P87). Nor were TLS or other programs' files tried (P74, P93).
- No user asked for polarisation, a spectral frame, a fitted continuum, or a mosaic of cubes or cleaned images. One plane resumed. The judge does not measure how good a self-calibration is.

**Changed tests.**

| commit | verdict |
|---|---|
| ae01fe6c | Stricter, since `MosaicJudge` inherits every case. It compares one pixel in nine, and none within 16 of an image's edge or near the beam's cut. |
| 83b33f5c | Stricter. One expected failure now passes, and a new one is disclosed. |
| 3b14ee41 | `tests/workflows/test_comparison.py` is again exactly as before 09ca3e0c. The test of the least limit on reads is **looser, and disclosed**: it is an expected failure again, at 3.75 reads for 3. That also hides its checks of the gains and the image, which held when made by hand. |
| 6a551bbd, 84fe958f | Stricter. |

## An independent check of format 6

A review by a model that wrote none of the product ran four soaks. Their seeds were drawn at once, and each ran once. The nodes' libraries acted as on three generations of processor.
No acknowledged data were lost, no fault failed a run, and no answer was beyond its limit. Two soaks **failed** one check, for one cause: [a table of gains differed by a rounding between nodes](bugs/gains-differ-between-processors.md). It was fixed after the last soak began.

| seed | commit | store and nodes | faults | requests | runs | worst error | outcome |
|---|---|---|---|---|---|---|---|
| 10618 | 88d38364 | a folder, 5 | 46 | 19,302 | 86 | 2.3e-7 | **failed**: one tile of gains had other bytes |
| 17797 | 224a7822 | a folder, 5 | 31 | 24,041 | 110 | 2.7e-7 | **failed**: three tiles had |
| 18814 | b0136e1b | Ceph, 3 | 30 | 16,996 | 102 | 3.0e-7 | no breach; 3 faults struck the store |
| 17916 | 22238123 | Ceph, 4 | 33 | 12,314 | 240 | 3.3e-7 | no breach; 8 faults struck the store |

Users cancelled 12 runs, and one rightly failed because they abandoned its ingest. The worst errors leave out smoothed planes and mosaics, which have wider limits. Another 28 faults found nothing to strike.
The load average reached 230, and with no fault in force the longest stall was 6 s. The judge named all 16 errors that were planted in a copy of the first record.

The last three soaks gained predicts about another centre, which are held to a direct sum, and 33 kills of a facet's worker or host that were aimed at a solve or a density. The last had mostly such passes, and only faults of workers, nodes, their files and storage machines. No check was loosened.

| new or changed promise | verdict | evidence |
|---|---|---|
| A run with `--centre` is right on unlike processors | kept | 104 such runs completed, among them 36 with several planes, and 46 predicts. At least 9 of those predicts had chunks that were cut into parts. |
| A mosaic does not depend on the processor | kept | The twins among 24 mosaics agreed within 3.3e-10. |
| `--parang` turns Q and U rightly | kept | 38 such runs completed. |
| A facet that is lost in a solve or a density catches up from the gridders' logs | kept, on **little evidence** | 144 plain solves were within 2.0e-7 of least squares. But the passes were so short that only 3 solves and 7 densities counted units from logs, and that count includes the outbox. Two of those solves were in self-calibrations, whose gains have no oracle. |
| etcd confirms no stale comparison | **not shown** | No request makes such a commit. Loss of etcd's quorum broke no other promise. |
| A change of C++ changes the build, and one of comments restarts no run | **not tried** | No soak changed a build or a format. |
| Large puts to S3, an H5parm's weights and directions, the noise of a cleaned image, spectral indices, light curves and `peaks_lost` | **not tried** | The soaks use no S3 or files, and do not judge how good an estimate is. |

**Promises that became weaker.** After an ingest with an H5parm's amplitudes, another program makes the run's own image only from `--copy-to --no-scale-weights`. An H5parm with several directions, and a predict of a polarised list, are refused unless one direction or Stokes parameter is named.
A killed node can leave parts of an upload in S3, which only a rule of the bucket removes. A client of 513317c5 cannot export the data of a run that rejected outliers.

**A correction of the judge.** It looked for a mosaic's input under the name `residual`, which a single image lists only as its last `residual-N`. The correction follows [the guide](../docs/mosaics.md), and keeps the limit of 2e-2.
It changed no verdict, and the first record's worst mosaic went from 4.9e-3 to 2.6e-4.

**What else these records do not test.** The folder was in memory, so nothing is shown of syncing. There was no restore, lasting fault, damaged input, loss of both copies of a checkpoint, lost rack or TLS. The images were small, so nothing is shown of memory, skew or fairness at scale.
