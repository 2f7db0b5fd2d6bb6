# The promises, checked again

The brief and the documents made 102 promises at 30df955, of which 68 were broken. This page has the latest check of the same list, and the history of the others.
Of the 102, 27 are broken at full strength and 75 were kept. The check was made at bbe25a9, and partly repeated after the last fixes at 6edb0bc, whose `src/` is that of 8504488. [Each verdict](#verdicts) names its commits. A [known issue](../README.md#known-issues) still breaks its promise, and "kept" means only that no breach was found.
No soak of this check lost acknowledged data, failed a run or served a wrong image.

Two bugs were new, both found by: the independent audit of the promises.

- [A solve's directions depend on the number of facets](bugs/directions-depend-on-the-facets.md), which is now a known issue.
- [A read that was under way when a node's mount was mended](bugs/mended-mount-calls-a-sound-object-lost.md) said that a sound object was lost. That was fixed by 0637643.

## How it was checked

A *soak* uses an outside recorder and judge. Its users speak plain HTTP to nodes chosen at random, and every answer is held against the promises, with ducc0 as the oracle.
Each node and each of three etcd members has its own processes and network namespace. Besides kills, pauses, partitions and wrong clocks, the soaks have the faults behind the known bugs:
commands that wait at a frozen node, old disks and old copies of the store, sick nodes, spoilt writes, names that are used again, and exports beside another program.
The nodes carry hooks that slow their units and spoil reads and writes, so each new breach was shown again on unchanged programs.
The judge lets `progress` be null only while work is redone after both copies of a checkpoint were damaged. Each seed ran once.

| seed | commit | store, nodes and faults | faults | requests | runs | worst error | outcome |
|---|---|---|---|---|---|---|---|
| 7300 | bbe25a9 | a folder with caches, 4 nodes, every kind and the known ones | 37 | 10,646 | 38 | 3.1e-7 | It met the known breach of P10. |
| 7301 | bbe25a9 | Ceph, 3 nodes, every kind and the known ones | 30 | 7,259 | 33 | 1.6e-7 | There was no breach. |
| 7302 | bbe25a9 | a folder, 5 nodes, faults that last until two new runs have completed | 6 | 2,509 | 23 | 8.7e-8 | One read got 500 as a mount was mended. |
| 7303 | bbe25a9 | a folder with caches, 6 nodes, solves, self-calibrations and a branch | 14 | 8,236 | 19 | 1.3e-7 | Solves with 4 facets differed from their twin with 9. |
| 7304 | bbe25a9 | a folder, 4 nodes, bad links, no descriptors, a node that misreads, a full or unmounted store, and drains | 15 | 6,944 | 28 | 3.0e-7 | Nodes that had misread gave seven answers of 500, which is known. |
| 7305 | bbe25a9 | Ceph, 3 nodes, two of its four machines killed, cut off or emptied at once | 21 | 4,147 | 12 | 1.4e-7 | There was no breach. |
| 7306 | bbe25a9 | a folder, 6 nodes, faults that last | 18 | 6,193 | 79 | 1.0e-7 | There was no breach. |
| 7307 | 8504488 | a folder, 4 nodes, a slow facet worker | 1 | 609 | 6 | 8.8e-8 | There was no breach. |
| 7360 | 6edb0bc | as for 7300 | 44 | 13,454 | 23 | 3.0e-7 | It met the known breach of P10. |
| 7361 | 6edb0bc | as for 7301 | 37 | 7,882 | 36 | 1.3e-7 | There was no breach. |
| 7362 | 6edb0bc | as for 7302 | 7 | 2,466 | 32 | 8.9e-8 | There was no breach. |
| 7363 | 6edb0bc | as for 7303 | 12 | 10,374 | 34 | 1.4e-7 | There was no breach. |
| all 12 | | | 242 | 80,719 | 363 | 3.1e-7 | |

The worst error is that against the oracle. The judge also lists the answers of 500 under P20 and P37, but nothing changed or vanished, so they are counted under P3, P76 and P96.
It lists the twins of seed 7303 under P41 and P42, but they differ in the same way with no fault, so they are counted under P1.
One of the seven answers in seed 7304 came 34 s after its node had stopped misreading. By reading, the node had cached a misread block of a table, which it then dropped.

These other checks ran at bbe25a9, on unchanged programs.

| seed | what was tried | outcome |
|---|---|---|
| 7310 | The command made 47 runs under 13 kills and pauses, with random options, wide fields, many senders and killed exports. | There was no breach, and the worst error was 1.8e-7. |
| 7320 | Clusters met takeovers, drains, damage, a restore, an upgrade, quotas, TLS and a lack of memory. | They showed the known breaches of P1, P6, P9, P10 and P19. |
| 7330 | The command and `up` had 156 checks. | There was no breach. |
| 7340 | An ext4 disk had 46 power cuts, under the service or around an export, and was also filled. | There was no breach. |
| 7350 | `benchmarks.overload` ran, and then `benchmarks.hostile`. | There was no breach. |
| | The scripts of 31 recent bugs ran again, among them all those behind the broken promises at b46a35e. | Of those, 26 printed OK. The rows of P3, P5, P16 and P74 name four of the others, and [the fifth](bugs/refining-keeps-flags-of-delayed-antennas.md) breaks no promise of this list. |
| | The scripts of 16 bugs of 30df955 ran again, and so did 30 of the tests that are expected to fail. | The scripts printed OK, and the tests still failed. |

At 6edb0bc the checks of seed 7320 were repeated with seed 7321, and ten of the scripts ran again, among them five about restores. Every verdict was the same.
Separate machines, images of over 6,144 pixels, a full Ceph, and S3 under load and faults were not tried. Other tests shared the cores, so the soaks say little about how long a recovery takes.

## Verdicts

‡ marks a known issue whose test still fails as expected, but which was not shown again on separate processes. A change that landed after the commit in a row has not been checked for that row. Where a row names two commits, its figures are of the first unless it names a later seed.
The known issues about the quality of self-calibration, refined flags, the thermal noise and catalogues break no promise of this list, and are bugs all the same.

| promises | verdict | at | evidence |
|---|---|---|---|
| P1 Images within 1e-6 | **broken** | bbe25a9, 6edb0bc | [An image of 2e-9 of a source outside it](bugs/source-outside-the-image.md) was off by 9.2e-5, and its run warned. The residuals of [one solve with 4 and with 9 facets](bugs/directions-depend-on-the-facets.md) differed by 2.2e-2. [An outlier on its threshold](bugs/outliers-depend-on-memory.md) can fall on either side‡. Every image that the soaks held against the oracle was right. |
| P6 Predicted chunks whole or absent | **broken** | bbe25a9, 6edb0bc | [A model of which the baselines see 2e-8](bugs/source-outside-the-image.md) was predicted to 5.3e-4, and its run warned. Every predicted chunk of the soaks was right, packed or plain. |
| P39 Residuals | **broken** | bbe25a9 | A residual can miss 1e-6 with no warning if [the baselines that see its model are left out](bugs/source-outside-the-image.md)‡. Every major cycle that the soaks compared was right. |
| P3 Complete means durable; P96 Refusals are documented | **broken** | bbe25a9, 6edb0bc | [A node that misreads a sound store](bugs/misreading-api-calls-sound-data-damaged.md) still refuses a tile to plain HTTP with 500, though `skyfacet verify` now passes. The snapshot of P8 breaks P3 too. |
| P8 Accepted data stay; P56 204 means durable | **broken** | bbe25a9 | [A snapshot from just before a crash](bugs/snapshot-after-the-last-count.md) can lose writes‡. Every chunk that was read back after the soaks and the power cuts was the same, and every final scrub was clean. |
| P16 Old disks catch up | **broken** | bbe25a9 | That snapshot is not noticed‡, and [a member that missed a restore](bugs/member-that-missed-a-restore-never-joins.md) took its old disk for current. Old and empty disks of nodes, etcd and Ceph did no harm in the soaks. |
| P82 Ceph survives two losses | **broken** | bbe25a9 | That snapshot can undo writes on Ceph if another machine fails too‡, and the cause of [a stop at a silent machine](bugs/forgotten-fence-is-never-lifted.md) is not proved. Seed 7305 lost two of four machines at once seven times, and no data. |
| P15 Faults cost only time; P17 Saved data are never lost; P57 Requests are safe to repeat | **broken** | bbe25a9 | [A deletion on a connection that stayed open](bugs/refused-delete-happens-later.md) happened after its sender had given up and seen the data still there. The snapshot of P8 breaks P17 too. None of the 28 late commands of seeds 7300 and 7301, which were closed or fenced, changed anything. |
| P5 Runs resume and complete; P18 Accepted runs complete; P84 Upgrades | **broken** | bbe25a9, 6edb0bc | [An upgrade from 30df955 failed a saved self-calibration](bugs/upgrade-fails-a-saved-selfcal.md), and [some of its sparse dumps are refused together](bugs/earlier-versions-split-files-refused.md)‡. Its complete invert, paused invert and open ingest gave right images. Every run of the soaks completed unless it was cancelled. |
| P9 Progress never goes back; P19 States never go back | **broken** | bbe25a9, 6edb0bc | A complete run was running at 3% [after the catalog was restored](bugs/restore-takes-progress-back.md), and said why. Neither went back in a soak or after a power cut. |
| P10 Progress never overstates | **broken** | bbe25a9, 6edb0bc | A paused run still reported 57% five seconds after [both copies of its checkpoints were damaged](bugs/progress-overstates.md), and seed 7300 met the same. Otherwise the store always covered it. |
| P32 Damaged chunks | **broken** | bbe25a9 | A run [waits for an object that always fails on S3](bugs/bad-sector-hangs-run.md)‡. On a folder, a damaged chunk failed its run by name, and sending it again after the seal mended it. |
| P47 Stokes parameters and flags | **broken** | bbe25a9 | [A missing chunk of an MSv4's flags](bugs/msv4-missing-chunk.md) can go unnoticed‡, and [a copy of an exported set](bugs/selection-of-an-exported-set.md) can keep the export's flags and weights‡. Random Stokes parameters matched direct sums. |
| P51 Selections; P61 Many senders | **broken** | bbe25a9 | [An interpolated and changed copy](bugs/overlapping-files-count-twice.md) counts twice‡, as does [a shifted one with no pointing](bugs/beam-at-phase-centre.md)‡. Random selections matched direct sums, and four senders in a random order gave the right image. |
| P70 `MODEL_DATA` is old or new; P71 Corrected data change in one step | **broken** | bbe25a9 | [A program that takes no locks](bugs/set-open-elsewhere.md)‡ and [a distant joined set](bugs/part-of-a-joined-set.md)‡ can leave a set unreadable. The columns were all old or all new after every killed export and power cut. |
| P74 Other programs' formats | **broken** | bbe25a9 | Where [two solutions are equally near](bugs/h5parm-ties-go-the-other-way.md), DP3 chose the other one, and the images differed by 0.18. Neither choice is wrong, but they do not agree. Five other comparisons were within 7.5e-7. |
| P87 No user stops the others | **broken** | bbe25a9 | This rests on `SECURITY.md`, which still admits that a user with no quota can fill the store, and that several together can fill an API. Those were not tried. Under the attacks of `benchmarks.hostile` an honest invert took 3.7 s, against 2.2 s alone. |
| P90 Revoking | **broken** | bbe25a9 | [A restore brings back removed users and tokens](bugs/restore-brings-back-admins.md)‡. Otherwise revoked tokens were refused in time, 51 times under the faults of seed 7300. |
| P2 Each chunk counted once; P4 Nothing served before its commit; P20 Predicted chunks never change; P21 Statuses are never cached; P37 Finished steps never change; P63 Pausing | kept | bbe25a9, 6edb0bc | The judge held every manifest, tile, predicted chunk and status of the soaks against what had been sent and answered before. |
| P22 Zombies change nothing; P23 Clocks do not matter; P24 A node's disk is not needed; P25 A whole restart resumes; P27 Processes are restarted; P28 Outages are waited out; P30 Only a guilty run fails; P75 Reads are checked; P79 Caches; P81 The catalog never forgets | kept | bbe25a9, 6edb0bc | The soaks woke deposed leaders, set clocks wrong, spoilt disks and caches, killed workers again and again, rolled back one etcd member, and restarted everything. No run failed, and every node was whole at the end. The scripts of a frozen fork server and of a restore with a slow clock printed OK at bbe25a9. |
| P40 Restored images; P48 Samples off the grid; P49 Any grouping into chunks; P50 Spectra; P54 Regrouped copies | kept | bbe25a9, 6edb0bc | The soaks' images, predictions and copies matched the oracle, with compact and wide chunks, uneven windows and samples off the grid. |
| P58 Sealing; P59 Abandoning; P65 Needed things are not deleted; P66 Deleting, and names used again; P67 The sweeper takes only orphans; P89 Only owners change things | kept | bbe25a9, 6edb0bc | The soaks used names again and mixed nothing, their seals were exact, and all that their users kept could be read at the end. Seed 7300 had 119 trespasses, and all were refused. |
| P62 Changed files are ingested anew; P69 `DATA` is never changed; P98 Jobs exit 0 only when complete | kept | bbe25a9, 6edb0bc | Jobs outlasted the soaks' faults, each image was of its file as it stood, and `DATA` stayed the same. At bbe25a9 Ctrl-C left a run going, and an export to a hard-linked copy spared the original. |
| P41 Faults change no decision; P42 Solving and correcting; P43 Self-calibration leaves the data alone; P44 Branches | kept | bbe25a9, 6edb0bc | In seed 7303 gains and corrected images were right, and a branch began from exactly its parent's model. Runs under faults agreed with their calm twins to 9.3e-7, except those whose directions depended on the facets. A self-calibration whose first cycle diverged completed at bbe25a9. |
| P76 A wrong store | kept | 8504488 | It was broken at bbe25a9 by [the read under a mended mount](bugs/mended-mount-calls-a-sound-object-lost.md). After the fix, its script mended the mount 40 times and got no 500. Unmounted stores and old copies lost nothing in the soaks. |
| P29 Partitions are routed around | kept | bbe25a9, 6edb0bc | Two new runs completed during each of the 31 lasting faults of seeds 7302, 7306 and 7362, in 5 to 59 s. Among them were partitions, old stores and spoilt writes. |
| P12 A slow facet worker stalls nobody | kept | 8504488 | Two new runs completed in 14 s beside a facet worker at a tenth of its speed. |
| P26 A leader is replaced; P102 The client tries another node | kept | bbe25a9, 6edb0bc | Another node led 2.7 s after the leader was killed and 3.2 s after it was frozen, and the client left a frozen node after 3.0 s. The script of [a forgotten worker](bugs/ray-forgets-a-surviving-worker.md) missed its race once, and then printed OK, both at bbe25a9. |
| P7 Overload is refused politely; P11 Memory is bounded | kept | bbe25a9 | Of 912 runs that were offered, the 291 that were accepted were right. All 835 refusals were 429 with `Retry-After`, and no process passed its budget. The images were small. |
| P13 Skewed data keep gridders busy; P14 The exchange is cheap to schedule | kept | bbe25a9 | This was checked only at a small size. With a density ratio of 15,000, the least busy of four gridders used at least 67% of the time of the busiest. Scheduling took 13 to 16% of the CPU time with 4 facets, and 25% with 64. |
| P31 Damaged checkpoints; P33 Missing inputs; P35 One run stops no other | kept | bbe25a9, 6edb0bc | One damaged copy cost nothing, and with both `lost_progress` was exact. A run waited for missing chunks while another completed, and ended 3 s after they were back. No unreadable record was tried. |
| P34 Waiting for memory; P101 Runs that cannot fit | kept | bbe25a9, 6edb0bc | An image of 6,144 pixels was refused with a figure of 1,162 MiB. With that it was accepted, waited while the memory was away, held nobody up, and completed. |
| P36 Draining | kept | bbe25a9, 6edb0bc | A node that was drained and killed under a run cost no unit, a drain of the last node got 409, and the script of two drains printed OK at bbe25a9. |
| P38 Weights and the PSF; P46 Conventions and headers; P53 Hard skies and wide fields | kept | bbe25a9 | All 81 images with random options were within 1.8e-7 of direct sums, and 46 headers were right. Fields of 40 and 63 degrees were within 1.0e-7, and one of 83 was refused. |
| P45 Source lists; P52 Another centre; P55 Foreign models | kept | bbe25a9 | Six lists, and five images and four predictions about other centres, were within 2.1e-7 of direct sums. Each of 31 foreign models was converted rightly or refused. |
| P60 Resumed ingests; P72 Exports to the wrong set; P73 FITS and Zarr exports | kept | bbe25a9 | A killed ingest resumed only from the same data, and 11 exports to changed sets were refused. No FITS file was torn by eight interruptions or two power cuts, and Zarr replaced no folder. |
| P64 Cancelling; P68 `delete --older-than`; P85 Owners take turns; P86 Quotas | kept | bbe25a9, 6edb0bc | Endless minor cycles ended 0.1 s after a cancel, and a small run took 1 s beside them. Quotas gave 403 and 429, and the deletion took only its caller's ended runs. The owners' weights were not measured. |
| P77 A full store; P78 The directory store syncs | kept | bbe25a9 | On a full disk uploads got 503, while reading and deleting went on. Seven power cuts under the service lost none of 703 acknowledged chunks. |
| P80 `scrub` and `verify`; P83 Backups | kept | bbe25a9, 6edb0bc | Missing chunks, a damaged chunk and a damaged tile each gave exit 1. A backup that was made under a run restored all that had been sealed or complete, and the scripts of undone and repeated restores printed OK. |
| P88 Tokens are needed; P91 Every port is locked; P92 Secrets; P93 TLS; P94 No user's path is opened; P95 Control characters | kept | bbe25a9 | All 126 requests without a valid token got 401, and all 16 sockets of `up` were on loopback. No secret was in 218 files or 23 command lines, and wrong certificates were refused. No process touched a file that 369 requests named, and no control character reached another user. Of a site's ports only SeaweedFS's were probed. |
| P97 Bad input to commands; P99 Commands with no service; P100 `up` cleans up | kept | bbe25a9 | Each of 53 bad commands got one sentence. Two commands outlived the one that had started their cluster, and `up` restarted killed supervisors and left no process behind. |

## Earlier checks

The counts of broken promises are not strictly comparable, since each check had other tools and knew of other bugs. A *campaign* is `python -m tests.faults campaign`.

| commits | faults | runs | worst error | what was found |
|---|---|---|---|---|
| ae0c5b4 to 33a2a3f | 195 | 314 | 1.7e-7 | Workers wrote to an old copy of the store, and a result was lost (fixed by d402a12). A spoilt, hedged put damaged a tile on Ceph (7a12735). The campaign's judge did not know the step `outliers`. |
| 79bfc32 | 98 | 146 | 1.9e-7 | One soak lost objects. The test was wrong: it made a folder call itself remote, which turned off the workers' check of the store's mark. |
| 9320938 | 97 | 159 | 1.9e-7 | With that check kept on, a change that was reviewed independently, the same seed was clean. The Ceph soak was cut short, because the recorder kept reading a listed put that had never finished. |
| 079fca2 and 7d933f7 | 140 | 281 | 1.7e-7 | Thirty promises were broken. The soaks met no new breach on folders or Ceph. Reading the code found four bugs, which are fixed: [a chunk destroyed by a slow node](bugs/slow-spoilt-put-replaces-a-chunk.md), [a false restore](bugs/false-restore.md), [a copy counted twice](bugs/copy-without-contents-counts-twice.md) and [a cancelled copy that was sealed](bugs/cancelled-regrouping-seals-its-copy.md). [A repair of SeaweedFS failed after a full disk](bugs/seaweed-repair-after-a-full-disk.md), which was fixed later. Three more soaks and a campaign gave no verdict, at a load average of over 400. |
| 95dbbcc to 2ef13c1 | 171 | 392 | 1.6e-7 | Twenty promises were broken, all by known issues, and seven soaks broke only P10. A developer ran three of them. Of 153 scripts of known bugs, 152 printed OK, and the other's [last clause is wrong](bugs/bad-sector-hangs-run.md). |
| 1ba19d1 | 146 | 210 | 2.6e-7 | Eight soaks made 48,345 requests. Of the promises, 22 were broken, 66 were kept and 14 were not checked. |
| 49b4279 | 81 | 90 | 3.0e-7 | The soaks made 21,931 requests, and broke only P10. |
| 0d22eb2 | 30 | 31 | 1.5e-7 | These are the figures of seed 6601, on Ceph, which broke only P10. Seed 6600 stopped on the bug that ac47667 fixed, and seed 6602 did not finish. |
| 107ac8a | 80 | 80 | 3.0e-7 | Seeds 7100 to 7102 met no breach. Further work found that [antennas were checked in only one chunk](bugs/antennas-checked-in-one-chunk.md), and that [Ray forgot a surviving worker](bugs/ray-forgets-a-surviving-worker.md). |
| b46a35e | 151 | 149 | 2.3e-7 | Eight soaks made 46,854 requests. Of the promises, 63 were kept and 39 were broken: 21 by the known issues or by the one new find, [a node that misreads](bugs/misreading-api-calls-sound-data-damaged.md), and 18 by other independent testers' finds. The soaks broke P3, P10 and P96. |

The first four also saw the open breach of P10. Four faults of the SeaweedFS soak at 079fca2 were not healed in time, because the test did not restart a gateway that had exited before etcd was back.

**The limits of the check at b46a35e.** The cores were crowded, so its soaks completed few runs. Seed 7206 passed its limit of 500 s after the faults. Its two unfinished runs had been submitted after the last fault and were still advancing, so they have no verdict.
Five alarms were mistakes of new scripts, which were mended and run with new seeds. `benchmarks.overload` exited 1 on a documented 412, which the client repeated. Some known issues were shown only by their tests, and one try of the script of the forgotten worker missed its race.
Separate machines, large images, a full Ceph, and S3 under faults were not tried.

**Two alarms of the campaigns at 30df955** were settled. In seed 9201 the test was wrong: a woken upload had mended the planted damage, so the scrub rightly found none.
`tests/audit/test_operators.py` shows that no other miss is excused. Seed 9203 was overload: four long self-calibrations kept moving, and completed rightly up to 28 s after the limit, which is unchanged.

**The judges were checked at 2ef13c1**, after an invert began to store several plans and to [make its image again](bugs/source-outside-the-image.md). The outside judge and `tests/audit` take each step's plan from the catalog, so that hides nothing from them. The witness of `tests/faults` had gone blind, and is mended.
In seed 6306, 14 of 27 runs repeated an image, and the unchanged judge found every result right. Two of its checks pass over such runs: the count of samples off the grid, and one of its two checks that nothing is served early. The project's own campaigns had no data that were meant to cause a repeat.
The audit's readings of changed tests are on the pages of their bugs: [a flood of connections](bugs/flood-of-connections-stalls-requests.md), [a late snapshot](bugs/snapshot-after-the-last-count.md), [a swapped store](bugs/store-swapped-under-a-worker.md), [outliers](bugs/outliers-depend-on-memory.md) and [a source outside the image](bugs/source-outside-the-image.md).
