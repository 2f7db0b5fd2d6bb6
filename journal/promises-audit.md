# The promises, checked again

The brief and the documents made 102 promises at 30df955, of which 68 were broken. Independent reviews have checked the same list five times since.
At 079fca2, 30 were broken at full strength. At 2ef13c1, 20 are, all by [the known issues](../README.md#known-issues). [The verdicts](#verdicts) say where each was last checked.

A *soak* uses an outside recorder and judge. Its users speak plain HTTP to nodes chosen at random, and every answer is held against the promises, with ducc0 as the oracle.
Each node and each of three etcd members has its own processes and network namespace. Besides kills, pauses, partitions and wrong clocks, the soaks have the faults behind the known bugs:
commands that wait at a frozen node, old disks and old copies of the store, sick nodes, spoilt writes, names that are used again, and exports beside another program.
The judge lets `progress` be null only while work is redone after both copies of a checkpoint were damaged. A *campaign* is `python -m tests.faults campaign`.
Power cuts, large images and separate machines were never tried, and the cores were too crowded to say how long a recovery takes.

## Earlier checks

| commits | faults | runs | worst error | what was found |
|---|---|---|---|---|
| ae0c5b4 to 33a2a3f | 195 | 314 | 1.7e-7 | Workers wrote to an old copy of the store, and a result was lost (fixed by d402a12). A spoilt, hedged put damaged a tile on Ceph (7a12735). The campaign's judge did not know the step `outliers`. |
| 79bfc32 | 98 | 146 | 1.9e-7 | One soak lost objects. The test was wrong: it made a folder call itself remote, which turned off the workers' check of the store's mark. |
| 9320938 | 97 | 159 | 1.9e-7 | With that check kept on, a change that was reviewed independently, the same seed was clean. The Ceph soak was cut short, because the recorder kept reading a listed put that had never finished. |
| 079fca2 and 7d933f7 | 140 | 281 | 1.7e-7 | No breach on folders or Ceph. Reading the code found four bugs, which are fixed: [a chunk destroyed by a slow node](bugs/slow-spoilt-put-replaces-a-chunk.md), [a false restore](bugs/false-restore.md), [a copy counted twice](bugs/copy-without-contents-counts-twice.md) and [a cancelled copy that was sealed](bugs/cancelled-regrouping-seals-its-copy.md). Three more soaks and a campaign gave no verdict, at a load average of over 400. |

Each also saw the open breach of P10. Two alarms of the campaigns at 30df955 were settled. In seed 9201 the test was wrong: a woken upload had mended the planted damage, so the scrub rightly found none.
`tests/audit/test_operators.py` shows that no other miss is excused. Seed 9203 was overload: four long self-calibrations kept moving, and completed rightly up to 28 s after the limit, which is unchanged.

**One finding at 079fca2 was [fixed only after this audit](bugs/seaweed-repair-after-a-full-disk.md).** SeaweedFS could not copy a volume that was being written when its disk filled, so `site repair` failed after another disk was lost. It said so, and no object was lost.
Four more faults of that soak were not healed in time, because the test did not restart a gateway that had exited before etcd was back.

## The check at 2ef13c1

Each seed ran once, with a token for each user, while other tests ran on the same cores. A developer ran the first three soaks, with the same recorder and judge, and the independent review ran the rest.

| seed | commit | store, nodes and faults | faults | runs | worst error | outcome |
|---|---|---|---|---|---|---|
| 6200 | 95dbbcc | a folder with caches, 6 nodes, every kind | 29 | 27 | 1.4e-7 | No breach. |
| 6201 | 95dbbcc | a folder, 4 nodes, the known faults | 23 | 27 | 9.4e-8 | P10. |
| not recorded | fb53889 | Ceph, 4 nodes, the store's faults and the known ones | 19 | 84 | 1.6e-7 | No breach. |
| 6300 | 2ef13c1 | a folder with caches, 6 nodes, every kind | 29 | 69 | 1.5e-7 | No breach. |
| 6301 | 2ef13c1 | a folder, 4 nodes, the known faults | 26 | 76 | 9.7e-8 | P10, in two runs. |
| 6302 | 2ef13c1 | Ceph, 4 nodes, the store's faults and the known ones | 20 | 82 | 1.5e-7 | P10, in one run. |
| 6306 | 2ef13c1 | a folder, 4 nodes, kills, pauses and crashes at commits, with a bright source outside the image | 25 | 27 | 9.5e-8 | No breach. |

Each breach of P10 was the known one, in a run that had had both copies of a checkpoint damaged. Those at 2ef13c1 came within 8 s of the damage. Every run completed unless it was cancelled, and no acknowledged chunk was lost.
The scripts of the four bugs above printed OK, and so did that of [a store swapped under a worker](bugs/store-swapped-under-a-worker.md).
Of the 138 scripts of known bugs that need no site, 137 printed OK. The other is `second-look/bad-sector-in-a-chunk`, whose [last clause is wrong](bugs/bad-sector-hangs-run.md). The 15 that need a site printed OK.

**Have the judges gone blind?** An invert now stores several plans, and may drop a `coarse-` step and [make its image again](bugs/source-outside-the-image.md).

- The outside judge and `tests/audit` take each step's plan from the catalog, so several plans hide nothing from them. Seeds 6300 to 6302 made every kind of comparison that seeds 6112, 6150 and 6160 made in the last check.
  They held progress against the store 2,514 times in 227 runs, of which 1,327 were for inverts. The earlier three did so 1,478 times in 90 runs. The witness of `tests/faults` had gone blind, and is mended.
- No run of those three soaks repeated an image. So seed 6306 had 48 antennas, and a source outside the image of about 22 times its peak. 14 of its 27 runs repeated an image, and the unchanged judge found every result right, and no progress that fell or overstated.
  Two of its checks apply only to inverts of one step, and so pass over such runs: the count of samples off the grid, and one of its two checks that nothing is served early.
- The project's own campaigns have no data that are meant to cause a repeat. `tests/coordinator/test_cancelling.py` has one repeat lose its coordinator.

## Verdicts

"Kept" means only that no breach was found. A change that landed after the commit in a row has not been checked here. The broken rows rest on the known issues and their tests, since only P10 was broken in a soak.

| promises | verdict | at | evidence |
|---|---|---|---|
| P1 Images within 1e-6; P6 Predicted chunks whole or absent | **broken** | 2ef13c1 | Every result of the soaks was right. [A result under about 1e-5 of its input](bugs/source-outside-the-image.md) can miss 1e-6, and so can an image of noise that hides a source outside. [An outlier on its threshold](bugs/outliers-depend-on-memory.md) can fall on either side. |
| P3 Complete means durable; P8 Accepted data stay; P16 Old disks catch up; P17 Saved data are never lost; P56 204 means durable | **broken** | 2ef13c1 | [A snapshot from just before a crash](bugs/snapshot-after-the-last-count.md), of a lone etcd member, or of an OSD when others fail too. Older disks and old copies of the store did no harm in the soaks. |
| P9 Progress never goes back; P19 States never go back | **broken** | 2ef13c1 | Both [go back after the catalog is restored](bugs/restore-takes-progress-back.md). Neither did in a soak. |
| P10 Progress never overstates | **broken** | 2ef13c1 | It [overstates until damage to both copies of a checkpoint is found](bugs/progress-overstates.md), as seeds 6301 and 6302 saw. |
| P15 Faults cost only time; P57 Requests are safe to repeat | **broken** | 2ef13c1 | [A command that a proxy keeps alive](bugs/refused-delete-happens-later.md) can happen late. No late command of the soaks changed anything. |
| P18 Accepted runs complete; P32 Damaged chunks | **broken** | 2ef13c1 | A run [waits for an object that always fails on S3](bugs/bad-sector-hangs-run.md), where it should fail and name it. On Ceph it can wait for an object that has sound copies, beside one that has none. |
| P42 Solving and correcting | **broken** | 2ef13c1 | [An earlier version's gains](bugs/unsolved-window-corrected.md) can correct a window that was left out. Corrected residuals and exports were right in the soaks. |
| P47 Stokes parameters and flags | **broken** | 2ef13c1 | [A missing chunk of an MSv4's flags](bugs/msv4-missing-chunk.md), and [a partly rewritten column](bugs/correction-keyword-outlives-its-data.md) in a set that an earlier version exported to. |
| P51 Selections; P61 Many senders | **broken** | 2ef13c1 | [An interpolated copy, or an averaged one that an earlier version ingested](bugs/overlapping-files-count-twice.md), counts twice, as does [a shifted one with no pointing](bugs/beam-at-phase-centre.md). |
| P70 `MODEL_DATA` is old or new; P71 Corrected data change in one step | **broken** | 2ef13c1 | [A program that takes no locks](bugs/set-open-elsewhere.md), and [a distant joined set](bugs/part-of-a-joined-set.md). Exports beside a program that takes locks did no harm. |
| P2 Each chunk counted once; P4 Nothing served before its commit; P5 Runs resume and complete; P20 Predicted chunks never change; P21 Statuses are never cached; P22 Zombies change nothing; P23 Clocks do not matter; P24 A node's disk is not needed; P25 A whole restart resumes; P26 A leader is replaced; P27 Processes are restarted; P28 Outages are waited out; P30 Only a guilty run fails; P31 Damaged checkpoints; P37 Finished steps never change; P38 Weights and the PSF; P39 Residuals; P40 Restored images; P43 Self-calibration leaves the data alone; P46 Conventions and headers; P48 Samples off the grid; P49 Any grouping into chunks; P50 Spectra; P53 Hard skies and wide fields; P54 Regrouped copies; P58 Sealing; P59 Abandoning; P63 Pausing; P64 Cancelling; P66 Deleting, and names used again; P67 The sweeper takes only orphans; P69 `DATA` is never changed; P75 Reads are checked; P76 A wrong store; P77 A full store; P79 Caches; P81 The catalog never forgets; P96 Refusals are documented | kept | 2ef13c1 | The soaks, and the scripts of their bugs that need no site. The time for minor cycles to stop was not measured again. |
| P29 Partitions are routed around; P33 Missing inputs; P34 Waiting for memory; P35 One run stops no other; P44 Branches; P55 Foreign models; P60 Resumed ingests; P68 `delete --older-than`; P72 Exports to the wrong set; P74 Other programs' formats; P78 The directory store syncs; P84 Upgrades; P85 Owners take turns; P86 Quotas; P92 Secrets; P93 TLS; P95 Control characters; P101 Runs that cannot fit | kept | 2ef13c1 | The scripts of their bugs printed OK. Some of what broke P29, P33 and P86 at 079fca2 had no script, and those fixes were not tried here beyond the project's tests. Faults that last were tried only at 079fca2. |
| P87 No user stops the others | kept | 2ef13c1 | The scripts of its bugs printed OK. `benchmarks.hostile` was not run again, since [the stalls that it showed](bugs/flood-of-connections-stalls-requests.md) were fixed. |
| P82 Ceph survives two losses | kept | 2ef13c1 | Seed 6302, with one machine of Ceph lost at a time. [A silent machine](bugs/forgotten-fence-is-never-lifted.md) once stopped the store, and its cause is not proved. |
| P83 Backups | kept | 2ef13c1 | The scripts of its bugs printed OK. |
| P36 Draining | kept | 95dbbcc | Seed 6200 drained a node. |
| P7 Overload is refused politely; P11 Memory is bounded | kept | 079fca2 | `benchmarks.overload`: all 528 accepted runs of 40 users were right, all 600 refusals had `Retry-After`, and no process passed its budget. The images were small. |
| P12 A slow facet worker stalls nobody | kept | 079fca2 | Two new runs completed in 13 s beside a facet worker at a tenth of its speed. |
| P13 Skewed data keep gridders busy; P14 The exchange is cheap to schedule | kept | 079fca2 | At a small size only. With a density ratio of 15,000, each of four gridders used 0.6 or 0.7 s. Scheduling took 12% of the CPU time with 4 facets, and 19% with 64. |
| P45 Source lists | kept | 2ef13c1 | Seven runs' lists, summed directly, were within 1.7e-7 of their models: spectra, multiscale, a pole, a rectangle, another centre and self-calibration. Each could be given back as a model. Those figures are of 079fca2, and the same check passed at 2ef13c1. |
| P52 Another centre | kept | 2ef13c1 | Images and predictions about five centres, out to the opposite point of the sky, were within 2.1e-7 of direct sums. Those figures are of 079fca2, and the same check passed at 2ef13c1. |
| P62 Changed files are ingested anew | kept | 2ef13c1 | A job imaged a file as it stood after each of a series of edits, exports and renamings. |
| P73 FITS and Zarr exports | kept | 2ef13c1 | Twelve exports were killed while writing, and one met a limit on size. Folders that were empty, full, linked or made meanwhile were left alone. Those figures are of 079fca2, and the same check passed at 2ef13c1. |
| P88 Tokens are needed | kept | 2ef13c1 | All 1,296 requests to 72 paths without a valid token got 401. Those figures are of 079fca2, and the same check passed at 2ef13c1. |
| P91 Every port is locked | kept | 2ef13c1 | All 16 sockets of `up` were on loopback. A site's ports were not probed again; `tests/site/test_strangers.py` does that. That count is of 079fca2, and the check of `up` passed at 2ef13c1. |
| P94 No user's path is opened | kept | 2ef13c1 | No process of `up`, under strace, touched a user's file during ingests, exports and 660 requests that named one. Those figures are of 079fca2, and the same check passed at 2ef13c1. |
| P99 Commands with no service | kept | 079fca2 | Two commands outlived the one that had started their cluster, whether it ended, was interrupted or was killed. Their images were right, and no process was left. |
| P41 Faults change no decision; P65 Needed things are not deleted; P80 `scrub` and `verify`; P89 Only owners change things; P90 Revoking; P97 Bad input to commands; P98 Jobs exit 0 only when complete; P102 The client tries another node | kept | 9320938 | The campaign. Ctrl-C during a job was tried only for P99. |
| P100 `up` cleans up | kept | 8581662 | The campaign on `up`. |
