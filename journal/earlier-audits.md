# The audits of the promises up to 111f88ec

[The latest audit](promises-audit.md) has today's verdicts. This page keeps the earlier ones, with their methods and false alarms.

The brief and the documents made 102 promises at 30df955, of which 68 were broken. This page has the last check of that list, and the history of the others.
Of the 102, 29 are broken at full strength and 73 were kept. The check was partly repeated at 4f0b0ce, after every fix but [one to the rests of suspected runs](bugs/long-trial-long-rest.md). [Each verdict](#verdicts) names its commits. A known issue still breaks its promise, and "kept" means only that no breach was found.
No soak of this check lost acknowledged data, failed a run or served a wrong image.
The independent audit of the promises found one further breach: [a node that misreads, and can reach no other](bugs/misreading-api-calls-sound-data-damaged.md), still answers 500.

## How it was checked

A *soak* uses an outside recorder and judge. Its users speak plain HTTP to nodes chosen at random, and every answer is held against the promises, with ducc0 as the oracle.
Each node and each of three etcd members has its own processes and network namespace. Besides kills, pauses, partitions and wrong clocks, the soaks have the faults behind the known bugs:
commands that wait at a frozen node, old disks and old copies of the store, sick nodes, spoilt writes, names that are used again, and exports beside another program.
The nodes carry hooks that slow their units and spoil reads and writes. The judge lets `progress` be null only while work is redone after both copies of a checkpoint were damaged. Each seed ran once.

| seed | commit | store, nodes and faults | faults | requests | runs | worst error | outcome |
|---|---|---|---|---|---|---|---|
| 7500 | a9b8829 | a folder with caches, 4 nodes, the known faults and others | 25 | 4,606 | 19 | 3.1e-7 | There was no breach. |
| 7501 | 4149dab | a folder, 4 nodes, bad links, no descriptors and nodes that misread | 12 | 6,375 | 27 | 2.7e-7 | One 500 was the test's own fault. |
| 7510 | d267212 | a folder with caches, 4 nodes, every kind and the known ones | 23 | 5,108 | 10 | 1.9e-7 | There was no breach. |
| 7511 | d267212 | Ceph, 3 nodes, every kind and the known ones | 17 | 4,260 | 14 | 1.6e-7 | There was no breach. |
| 7512 | d267212 | a folder, 5 nodes, faults that last until two new runs have completed | 4 | 2,088 | 15 | 8.7e-8 | There was no breach. |
| 7513 | d267212 | a folder with caches, 6 nodes, solves and self-calibrations | 10 | 9,369 | 10 | 1.3e-7 | There was no breach. |
| 7514 | d267212 | Ceph, 6 nodes, the known faults and others | 21 | 4,719 | 19 | 2.5e-7 | It met the known breach of P10. |
| 7515 | 7946576 | as for 7501, with 6 nodes | 14 | 6,828 | 34 | 3.0e-7 | There was no breach. |
| 7560 | 4f0b0ce | as for 7510 | 50 | 11,275 | 28 | 3.0e-7 | It met the known breach of P10. |
| 7561 | 4f0b0ce | as for 7511 | 30 | 9,264 | 41 | 1.5e-7 | There was no breach. |
| 7562 | 4f0b0ce | as for 7512 | 7 | 3,636 | 39 | 8.6e-8 | There was no breach. |
| 7563 | 4f0b0ce | as for 7513 | 14 | 9,101 | 24 | 1.6e-7 | There was no breach. |
| all 12 | | | 227 | 76,629 | 280 | 3.1e-7 | |

The worst error is that against the oracle. The 500 of seed 7501 came from a hook, which opened a file of its own in a process that had no descriptors left. The hook was mended, and no check was relaxed.

These other checks ran on unchanged programs.

| seed | commit | what was tried | outcome |
|---|---|---|---|
| 7520, 7570 | d267212, 4f0b0ce | Clusters met takeovers, drains, damage, a restore, an upgrade, quotas, TLS and a lack of memory. | Both showed the known breaches of P1, P6, P9, P10 and P19. |
| 7530 | 7946576 | The command and `up` had 156 checks. | There was no breach. |
| 7540 | 7946576 | The command made 47 runs under 19 faults, with random options, wide fields, many senders and killed exports. | There was no breach, and the worst error was 1.8e-7. |
| | 4149dab to 4f0b0ce | The scripts of 19 bugs that were fixed, or partly fixed, after 195586e ran once each. | All printed OK. |

The checkout was updated while seeds 7515, 7530 and 7540 ran, so their later commands had the last fixes to exports.
Separate machines, images of over 6,144 pixels, a full Ceph, SeaweedFS, S3, power cuts and overload were not tried. The machine's load average was from about 70 to over 300, so the soaks say little about how long a recovery takes.

## Verdicts

‡ marks a known issue that has a test which is expected to fail, but which this check did not show again on separate processes. **A change that landed after the last commit in a row has not been checked for that row.**
In particular, P7, P11, P12, P77 and P78 were not checked again at all, and the bad links and lack of descriptors were last tried at 7946576.
The known issues about the quality of self-calibration, refined flags, the thermal noise and catalogues break no promise of this list, and are bugs all the same.

| promises | verdict | at | evidence |
|---|---|---|---|
| P1 Images within 1e-6 | **broken** | 4f0b0ce | [An image of 2e-9 of a source outside it](bugs/source-outside-the-image.md) was off by 9.2e-5, and its run warned. [An outlier on its threshold](bugs/outliers-depend-on-memory.md) can fall on either side‡. Every image that the soaks held against the oracle was right. |
| P6 Predicted chunks whole or absent; P39 Residuals | **broken** | 4f0b0ce | [A model of which the baselines see 2e-8](bugs/source-outside-the-image.md) was predicted to 4.7e-4, and its run warned. A residual can miss with no warning‡. Every predicted chunk and major cycle that the soaks compared was right. |
| P3 Complete means durable; P8 Accepted data stay; P56 204 means durable; P16 Old disks catch up; P82 Ceph survives two losses | **broken** | 4f0b0ce | [A snapshot from just before a crash](bugs/snapshot-after-the-last-count.md) is not noticed, and can lose the writes of a lone etcd member, or of Ceph if another machine fails too‡. [Disks from two restores](bugs/old-disk-of-an-earlier-restore-wins.md) can make the catalog wait for an operator‡. Old and empty disks of nodes, etcd and Ceph did no harm in the soaks, and every final scrub was clean. Two of Ceph's machines were last lost at once at bbe25a9. |
| P76 A wrong store | **broken** | 4f0b0ce | Nodes do not refuse [a SeaweedFS store whose volumes have all gone back](bugs/seaweed-restored-folders-delete-new-data.md)‡. Unmounted folders and old copies of them lost nothing in the soaks. |
| P15 Faults cost only time; P17 Saved data are never lost; P57 Requests are safe to repeat | **broken** | 4f0b0ce | [A deletion on a connection that stayed open](bugs/refused-delete-happens-later.md) happened after its sender had given up and seen the data still there. The snapshot of P8 breaks P17 too, as can [a flipped bit on SeaweedFS](bugs/seaweed-repair-deletes-the-only-sound-copy.md)‡. No late command of the soaks, which were closed or fenced, changed anything. |
| P5 Runs resume and complete; P18 Accepted runs complete; P84 Upgrades | **broken** | 4f0b0ce | An upgrade from 30df955 [fails a thinned self-calibration](bugs/upgrade-fails-a-saved-selfcal.md)‡, and [some of its sparse dumps are refused together](bugs/earlier-versions-split-files-refused.md)‡. Its paused invert and open ingest gave right images. Every run of the soaks completed unless it was cancelled. |
| P9 Progress never goes back; P19 States never go back | **broken** | 4f0b0ce | A complete run was running at 9% [after the catalog was restored](bugs/restore-takes-progress-back.md), and said why. Neither went back in a soak. |
| P10 Progress never overstates | **broken** | 4f0b0ce | A paused run still reported 73% five seconds after [both copies of its checkpoints were damaged](bugs/progress-overstates.md). Otherwise the store always covered it. |
| P32 Damaged chunks | **broken** | 4f0b0ce | A run [waits for an object that always fails on S3](bugs/bad-sector-hangs-run.md)‡. On a folder, a damaged chunk failed its run by name, and sending it again after the seal mended it. |
| P47 Stokes parameters and flags | **broken** | 4f0b0ce | [A missing chunk of an MSv4's flags](bugs/msv4-missing-chunk.md) can go unnoticed‡, and [a copy of an exported set](bugs/selection-of-an-exported-set.md) can keep the export's flags and weights‡. Random Stokes parameters matched direct sums at 7946576. |
| P51 Selections; P61 Many senders | **broken** | 4f0b0ce | [An interpolated and changed copy](bugs/overlapping-files-count-twice.md) counts twice‡, as does [a shifted one with no pointing](bugs/beam-at-phase-centre.md)‡. Random selections and many senders gave right images at 7946576. |
| P63 Pausing | **broken** | 4f0b0ce | [A pause just after a fault late in a pass](bugs/pause-discards-finished-facets.md) does not save the finished facets‡. Paused runs of the soaks stayed paused. |
| P70 `MODEL_DATA` is old or new; P71 Corrected data change in one step | **broken** | 4f0b0ce | [A program that takes no locks](bugs/set-open-elsewhere.md)‡ and [a distant joined set](bugs/part-of-a-joined-set.md)‡ can leave a set unreadable, and [other columns can get an export's weights](bugs/export-of-another-column-scales-twice.md)‡. The soaks' exports were right, also beside another program. |
| P86 Quotas; P87 No user stops the others | **broken** | 4f0b0ce | [A user with no quota can fill the store](bugs/user-without-a-quota-fills-the-store.md)‡, and several together can fill an API‡. [What a failed first commit leaves](bugs/refused-regroup-keeps-its-name.md) counts against no quota‡. Otherwise quotas gave 403 and 429. |
| P90 Revoking | **broken** | 4f0b0ce | [Putting back a copy of an SQLite catalog brings back tokens](bugs/restore-brings-back-admins.md)‡. Revoked tokens were refused in time in the soaks. |
| P96 Refusals are documented | **broken** | 4f0b0ce | [A node that misreads](bugs/misreading-api-calls-sound-data-damaged.md) gave 500 for a sound tile while its only peer was dead, and said that it could reach no other. With a live peer, misreading nodes gave 503, also in seed 7515. |
| P2 Each chunk counted once; P4 Nothing served before its commit; P20 Predicted chunks never change; P21 Statuses are never cached; P37 Finished steps never change | kept | 4f0b0ce | The judge held every manifest, tile, predicted chunk and status of the soaks against what had been sent and answered before. |
| P22 Zombies change nothing; P23 Clocks do not matter; P24 A node's disk is not needed; P25 A whole restart resumes; P27 Processes are restarted; P28 Outages are waited out; P30 Only a guilty run fails; P75 Reads are checked; P79 Caches; P81 The catalog never forgets | kept | 4f0b0ce | The soaks woke deposed leaders, set clocks wrong, spoilt disks and caches, killed workers again and again, rolled back one etcd member, and restarted everything. No run failed. |
| P40 Restored images; P48 Samples off the grid; P49 Any grouping into chunks; P50 Spectra; P54 Regrouped copies | kept | 4f0b0ce | The soaks' images, predictions and copies matched the oracle, with compact and wide chunks, uneven windows and samples off the grid. |
| P58 Sealing; P59 Abandoning; P65 Needed things are not deleted; P66 Deleting, and names used again; P67 The sweeper takes only orphans; P89 Only owners change things | kept | 4f0b0ce | The soaks used names again and mixed nothing, their seals were exact, every trespass was refused, and all that their users kept could be read at the end. |
| P62 Changed files are ingested anew; P69 `DATA` is never changed; P98 Jobs exit 0 only when complete | kept | 4f0b0ce | Jobs outlasted the soaks' faults, each image was of its file as it stood, and `DATA` stayed the same. |
| P41 Faults change no decision; P42 Solving and correcting; P43 Self-calibration leaves the data alone; P44 Branches | kept | 4f0b0ce | Gains and corrected images were right, and runs under faults agreed with their calm twins to 5.3e-7. |
| P29 Partitions are routed around | kept | 4f0b0ce | Two new runs completed during each lasting fault, in 6 to 50 s. |
| P26 A leader is replaced; P102 The client tries another node; P36 Draining | kept | 4f0b0ce | Another node led 3.0 s after the leader was killed and 2.9 s after it was frozen, and the client left a frozen node after 3.0 s. A drained node cost no unit, and a drain of the last got 409. |
| P31 Damaged checkpoints; P33 Missing inputs; P35 One run stops no other | kept | 4f0b0ce | One damaged copy cost nothing, and with both `lost_progress` was exact. A run waited for missing chunks while another completed. No unreadable record was tried. |
| P34 Waiting for memory; P101 Runs that cannot fit | kept | 4f0b0ce | An image of 6,144 pixels was refused with a figure of 1,180 MiB. With that it was accepted, waited while the memory was away, held nobody up, and completed. |
| P64 Cancelling; P68 `delete --older-than`; P85 Owners take turns | kept | 4f0b0ce | Endless minor cycles ended 0.2 s after a cancel, and a small run took under a second beside them. The deletion took only its caller's ended runs. The owners' weights were not measured. |
| P80 `scrub` and `verify`; P83 Backups | kept | 4f0b0ce | Missing chunks, a damaged chunk and a damaged tile each gave exit 1. A backup that was made under a run restored all that had been sealed or complete. |
| P92 Secrets; P93 TLS; P95 Control characters | kept | 4f0b0ce | No secret was in 226 files or 23 command lines, wrong certificates were refused, and no control character reached another user. |
| P74 Other programs' formats | kept | 7946576 | Five comparisons were within 7.6e-7, and [tied solutions](bugs/h5parm-ties-go-the-other-way.md) gave DP3's image to 7.7e-8 at 4149dab. |
| P38 Weights and the PSF; P46 Conventions and headers; P53 Hard skies and wide fields | kept | 7946576 | Images with random options were within 1.8e-7 of direct sums, and 57 headers were right. [A self-calibration's weights](bugs/selfcal-density-keeps-flagged-samples.md) were wrong at 195586e, and right to 8.2e-8 at 4149dab. |
| P45 Source lists; P52 Another centre; P55 Foreign models | kept | 7946576 | Six lists, and nine results about other centres, matched direct sums. Each of 31 foreign models was converted rightly or refused. |
| P60 Resumed ingests; P72 Exports to the wrong set; P73 FITS and Zarr exports | kept | 7946576 | A killed ingest resumed only from the same data, exports to changed sets were refused, and no FITS file was torn. |
| P77 A full store; P78 The directory store syncs | kept | 195586e | In an independent tester's check, on a full disk reading and deleting went on. Seven power cuts under the service lost no acknowledged chunk. |
| P88 Tokens are needed; P91 Every port is locked; P94 No user's path is opened | kept | 7946576 | All 126 requests without a valid token got 401, `up` listened only on loopback, and no process touched a file that 369 requests named. A site's ports were not probed. |
| P97 Bad input to commands; P99 Commands with no service; P100 `up` cleans up | kept | 7946576 | Each of 53 bad commands got one sentence, two commands outlived their cluster's starter, and `up` left no process behind. |
| P12 A slow facet worker stalls nobody | kept | 8504488 | Two new runs completed in 14 s beside a facet worker at a tenth of its speed. |
| P7 Overload is refused politely; P11 Memory is bounded | kept | bbe25a9 | Of 912 small runs, the 291 that were accepted were right. Every refusal was 429 with `Retry-After`, and no process passed its budget. |
| P13 Skewed data keep gridders busy; P14 The exchange is cheap to schedule | kept | 7946576 | At a small size, the least busy of four gridders used at least 67% of the time of the busiest, and scheduling took 14 to 20% of the CPU time. |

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
| bbe25a9 to 6edb0bc | 242 | 363 | 3.1e-7 | Twelve soaks made 80,719 requests, and 27 promises were broken. Two bugs were new, and are fixed: [directions that depended on the facets](bugs/directions-depend-on-the-facets.md), and [a read under a mended mount](bugs/mended-mount-calls-a-sound-object-lost.md). |
| 195586e | 96 | 93 | 3.7e-7 | An independent tester's five soaks (seeds 7400 to 7404) made about 36,000 requests. They met the breach of P10, the 500s of nodes that misread, and [a command that believed one](bugs/misreading-api-calls-sound-data-damaged.md). Racing users behind a faulty catalog (7410 to 7412) made 15,556 more, and found [names and objects left behind](bugs/refused-regroup-keeps-its-name.md). |

The first four also saw the open breach of P10. Four faults of the SeaweedFS soak at 079fca2 were not healed in time, because the test did not restart a gateway that had exited before etcd was back.

**At b46a35e** two runs of seed 7206 were still advancing at its limit, on crowded cores, and have no verdict. Five alarms were mistakes of new scripts, and `benchmarks.overload` exited 1 on a documented 412.

**Two alarms of the campaigns at 30df955** were settled. In seed 9201 the test was wrong: a woken upload had mended the planted damage, so the scrub rightly found none.
`tests/audit/test_operators.py` shows that no other miss is excused. Seed 9203 was overload: four long self-calibrations kept moving, and completed rightly up to 28 s after the limit, which is unchanged.

**The judges were checked at 2ef13c1**, after an invert began to store several plans and to [make its image again](bugs/source-outside-the-image.md). The outside judge and `tests/audit` take each step's plan from the catalog, so that hides nothing from them. The witness of `tests/faults` had gone blind, and is mended.
In seed 6306, 14 of 27 runs repeated an image, and the unchanged judge found every result right. Two of its checks pass over such runs: the count of samples off the grid, and one of its two checks that nothing is served early. The project's own campaigns had no data that were meant to cause a repeat.
The audit's readings of changed tests are on the pages of their bugs: [a flood of connections](bugs/flood-of-connections-stalls-requests.md), [a late snapshot](bugs/snapshot-after-the-last-count.md), [a swapped store](bugs/store-swapped-under-a-worker.md), [outliers](bugs/outliers-depend-on-memory.md) and [a source outside the image](bugs/source-outside-the-image.md).
