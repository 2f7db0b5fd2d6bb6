# The promises, checked again

The brief and the documents made 102 promises at 30df955, of which 68 were broken. Independent reviews have checked the same list four times since.
At 079fca2, 30 were broken at full strength, nearly all by [the known issues](../README.md#known-issues) of that commit. [The verdicts](#verdicts) say where each was last checked.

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

Each also saw the open breach of P10. Two alarms of the campaigns at 30df955 were settled. In seed 9201 the test was wrong: a woken upload had mended the planted damage, so the scrub rightly found none.
`tests/audit/test_operators.py` shows that no other miss is excused. Seed 9203 was overload: four long self-calibrations kept moving, and completed rightly up to 28 s after the limit, which is unchanged.

## The check at 079fca2

The recorder now passes over an unreadable object only if no receipt names it. Each seed ran once.

| seed | store, nodes and faults | faults | runs | worst error | outcome |
|---|---|---|---|---|---|
| 6100 to 6103 | three soaks and a campaign, on folders and Ceph | 77 | over 25 | 1.4e-7 | **No verdict.** At a load average of over 400, workers missed their deadlines, and many runs had not ended by the limits. Nothing that was read was wrong. |
| 6111 | the first recorder, unchanged; a folder, 7 nodes, every kind | 52 | 40 | 1.6e-7 | Its judge and one of its watchers raise an exception at a null `progress`. The later judge finds nothing else in its record. |
| 6112 | the same, unchanged; 8 nodes, and no damage to both copies | 31 | 50 | 1.7e-7 | Its own judge passes. |
| 6120 | SeaweedFS, 4 nodes | 5 | 91 | 1.5e-7 | Finding 5. Four more faults were not healed in time, because the test never restarts a gateway that exits before etcd is back. |
| 6130 | a folder, 5 nodes, faults that last until two new runs complete | 9 | 40 | 8.7e-8 | No breach. |
| 6140 | a folder, 4 nodes, partitions and pauses of 190 to 380 s | 5 | 20 | 9.7e-8 | No breach. |
| 6150 | a folder, 4 nodes, the known faults, at 7d933f7 | 19 | 20 | 1.6e-7 | No breach. |
| 6160 | Ceph, 4 nodes, the store's faults | 19 | 20 | 1.5e-7 | No breach. |

From seed 6120 on, each user had a token of their own. No acknowledged chunk was lost in a soak. Findings 1 to 4 came from reading the code, and a script then showed each on running nodes.

1. **A slow node that spoilt its writes destroyed a chunk that another node had acknowledged,** by renaming its file over the sound one. d08f2d7 fixed that.
2. **A frozen leader made every queued run say that the catalog had been restored,** because the mark that it had read was deleted before it looked. Such a run would also fail at a missing object, and not wait. It still showed at 8608877.
3. **An observation without contents and its regrouped copy could be imaged together,** which counted each sample twice. At 8608877 that is refused.
4. **A cancelled regrouping still sealed its copy.** 8608877 fixed that.
5. **SeaweedFS could not copy a volume that was being written when its disk filled,** so `site repair` failed after another disk was lost. It said so, and no object was lost.

One doubt remains. On crowded cores, an honest user under `benchmarks.hostile` stalled for 40 s or more in each of three runs, two of which were stopped unfinished. The worst in one such run of 30df955 was 17 s.
On quieter cores the two commits were alike, at about 4 s for a tiny invert.

## Verdicts

"Kept" means only that no breach was found. A fix that landed after the commit in a row has not been checked here.

| promises | verdict | at | evidence |
|---|---|---|---|
| P1 Images within 1e-6; P6 Predicted chunks whole or absent | **broken** | 079fca2 | Every result of the soaks was right. [A result far smaller than its input](bugs/source-outside-the-image.md) misses 1e-6, and [outliers depend on memory](bugs/outliers-depend-on-memory.md). |
| P8 Accepted data stay; P17 Saved data are never lost; P56 204 means durable | **broken** | 079fca2 | Finding 1, since fixed. Also [a snapshot from just before a crash](bugs/snapshot-after-the-last-count.md), and [a copy of a folder store that is seconds old](bugs/store-swapped-under-a-worker.md). |
| P3 Complete means durable; P16 Old disks catch up; P76 A wrong store | **broken** | 079fca2 | That snapshot and that copy. Older disks and older copies did no harm in the soaks. |
| P9 Progress never goes back | **broken** | 079fca2 | Progress [goes back after a restore](bugs/restore-takes-progress-back.md). It never fell in a soak. |
| P10 Progress never overstates | **broken** | 079fca2 | It [overstates until damage to both copies of a checkpoint is found](bugs/progress-overstates.md), as soak 6100 saw. |
| P15 Faults cost only time; P57 Requests are safe to repeat | **broken** | 079fca2 | [A command whose close was lost](bugs/refused-delete-happens-later.md) can happen late if nothing fences it off. No late command of the soaks changed anything. |
| P22 Zombies change nothing | **broken** | 079fca2 | Findings 2 and 4. Woken coordinators and workers changed no result in the soaks. |
| P18 Accepted runs complete; P28 Outages are waited out; P33 Missing inputs | **broken** | 079fca2 | [A hung store](bugs/hung-store-fails-a-run.md), [an error that hides a missing chunk](bugs/death-hides-a-missing-chunk.md), and finding 2. Outages of 200 s were waited out. |
| P29 Partitions are routed around | **broken** | 079fca2 | A node that spoils only objects of over 64 MiB stalls runs. New runs completed during each of nine lasting faults, including a link of 400 kbit/s. |
| P51 Selections; P61 Many senders | **broken** | 079fca2 | Finding 3, since fixed, and [an averaged or shifted copy](bugs/overlapping-files-count-twice.md). |
| P54 Regrouped copies; P64 Cancelling | broken, then fixed | 8608877 | Finding 4. Every sample of every copy was right in the soaks. The time for minor cycles to stop was 1.2 and 2.9 s under attack. |
| P32 Damaged chunks | **broken** | 079fca2 | [A lost page of a chunk table](bugs/ingest-again-does-not-mend.md) cannot always be rebuilt. |
| P42 Solving and correcting | **broken** | 079fca2 | [An H5parm gives gains to an unsolved window](bugs/unsolved-window-corrected.md). Gains and corrected residuals were right in the soaks. |
| P47 Stokes parameters and flags | **broken** | 079fca2 | [A missing chunk of an MSv4's flags](bugs/msv4-missing-chunk.md), and [a partly rewritten column](bugs/correction-keyword-outlives-its-data.md). |
| P50 Spectra | **broken** | 079fca2 | [The faint end of a listed spectrum](bugs/power-law-over-a-wide-band.md). Polynomials were right in the soaks. |
| P70 `MODEL_DATA` is old or new; P71 Corrected data change in one step | **broken** | 079fca2 | [A program that takes no locks](bugs/set-open-elsewhere.md), and [a distant joined set](bugs/part-of-a-joined-set.md). Exports beside a program that takes locks did no harm. |
| P84 Upgrades | **broken** | 079fca2 | [A home of 748e812](bugs/upgrade-strands-all-data.md) is refused unharmed, and cannot be converted. |
| P86 Quotas; P87 No user stops the others | **broken** | 079fca2 | [Repeated pauses](bugs/coordinator-fills-etcd.md), and [a self-calibration's reservation](bugs/thinned-run-ruins-calibrated-data.md). An honest user's work was right under `benchmarks.hostile`. |
| P2 Each chunk counted once; P4 Nothing served before its commit; P5 Runs resume and complete; P19 States never go back; P20 Predicted chunks never change; P21 Statuses are never cached; P23 Clocks do not matter; P24 A node's disk is not needed; P25 A whole restart resumes; P26 A leader is replaced; P27 Processes are restarted; P30 Only a guilty run fails; P31 Damaged checkpoints; P36 Draining; P37 Finished steps never change; P38 Weights and the PSF; P39 Residuals; P40 Restored images; P43 Self-calibration leaves the data alone; P46 Conventions and headers; P48 Samples off the grid; P49 Any grouping into chunks; P53 Hard skies and wide fields; P58 Sealing; P59 Abandoning; P63 Pausing; P66 Deleting, and names used again; P67 The sweeper takes only orphans; P69 `DATA` is never changed; P75 Reads are checked; P77 A full store; P79 Caches; P81 The catalog never forgets; P96 Refusals are documented | kept | 079fca2 | The soaks. |
| P82 Ceph survives two losses | kept | 079fca2 | Soak 6160, with one machine of Ceph lost at a time. [A silent machine](bugs/forgotten-fence-is-never-lifted.md) once stopped the store, and its cause is not proved. |
| P7 Overload is refused politely; P11 Memory is bounded | kept | 079fca2 | `benchmarks.overload`: all 528 accepted runs of 40 users were right, all 600 refusals had `Retry-After`, and no process passed its budget. The images were small. |
| P12 A slow facet worker stalls nobody | kept | 079fca2 | Two new runs completed in 13 s beside a facet worker at a tenth of its speed. |
| P13 Skewed data keep gridders busy; P14 The exchange is cheap to schedule | kept | 079fca2 | At a small size only. With a density ratio of 15,000, each of four gridders used 0.6 or 0.7 s. Scheduling took 12% of the CPU time with 4 facets, and 19% with 64. |
| P34 Waiting for memory | kept | 079fca2 | The script of [its bug](bugs/run-without-gridders-blocks-all.md) printed OK. |
| P45 Source lists | kept | 079fca2 | Seven runs' lists, summed directly, were within 1.7e-7 of their models: spectra, multiscale, a pole, a rectangle, another centre and self-calibration. Each could be given back as a model. |
| P52 Another centre | kept | 079fca2 | Images and predictions about five centres, out to the opposite point of the sky, were within 2.1e-7 of direct sums. |
| P62 Changed files are ingested anew | kept | 079fca2 | A job imaged a file as it stood after each of a series of edits, exports and renamings. |
| P73 FITS and Zarr exports | kept | 079fca2 | Twelve exports were killed while writing, and one met a limit on size. Folders that were empty, full, linked or made meanwhile were left alone. |
| P88 Tokens are needed | kept | 079fca2 | All 1,296 requests to 72 paths without a valid token got 401. |
| P91 Every port is locked | kept | 079fca2 | All 16 sockets of `up` were on loopback. A site's ports were not probed again; `tests/site/test_strangers.py` does that. |
| P94 No user's path is opened | kept | 079fca2 | No process of `up`, under strace, touched a user's file during ingests, exports and 660 requests that named one. |
| P99 Commands with no service | kept | 079fca2 | Two commands outlived the one that had started their cluster, whether it ended, was interrupted or was killed. Their images were right, and no process was left. |
| P41 Faults change no decision; P65 Needed things are not deleted; P80 `scrub` and `verify`; P89 Only owners change things; P90 Revoking; P97 Bad input to commands; P98 Jobs exit 0 only when complete; P102 The client tries another node | kept | 9320938 | The campaign. Ctrl-C during a job was tried only for P99. |
| P100 `up` cleans up | kept | 8581662 | The campaign on `up`. |
| P35 One run stops no other; P44 Branches; P55 Foreign models; P60 Resumed ingests; P68 `delete --older-than`; P72 Exports to the wrong set; P74 Other programs' formats; P78 The directory store syncs; P83 Backups; P85 Owners take turns; P92 Secrets; P93 TLS; P95 Control characters; P101 Runs that cannot fit | kept | 7e28576 | The scripts of their bugs printed OK; those that need a site did at 79bfc32. |
