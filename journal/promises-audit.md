# The promises, checked again

The brief and the documents made 102 promises at 30df955, of which 68 were broken. This page is an independent audit of the same list during the last round.
Fixes were landing while it ran, so each row below names its commit. The last two sections repeat it, [at 79bfc32](#the-repeat-at-79bfc32) and [at 9320938](#the-repeat-at-9320938).

## What was run

A *soak* uses an outside recorder and judge. Its users speak plain HTTP to nodes chosen at random, and every answer is recorded and held against the promises, with ducc0
as the oracle. Each node and each of three etcd members has its own processes and network namespace. A *campaign* is `python -m tests.faults campaign`.

Besides kills, pauses, partitions and wrong clocks, the soaks had the faults behind the known bugs:

- commands that wait at a frozen node, and are then repeated and reversed elsewhere;
- old disks of nodes, etcd and Ceph, and an old copy of the store beneath one node, from its start or while it works;
- nodes that cannot write, read wrong bytes, lack memory or have a read-only disk, and up to 40% of all writes spoilt;
- names that are used again, and exports to a Measurement Set that another program has open.

The judge lets `progress` be null only while `lost_progress` is above 0, after both copies of a checkpoint were damaged.

| | seed | commit | store | nodes | faults | requests | runs | worst error | outcome |
|---|---|---|---|---|---|---|---|---|---|
| soak | 4101 | ae0c5b4 | folder | 7 | 41 | 16,599 | 25 | 1.5e-7 | no breach |
| campaign | 4102 | ae0c5b4 | Ceph | 6 | 22 | 35,476 | 36 | 1.7e-7 | four runs were late, as for seed 9203 below |
| soak | 4103 | ae0c5b4 | folder | 6 | 17 | 12,833 | 41 | 9.9e-8 | first finding; stopped while two runs waited |
| soak | 4104 | 8581662 | Ceph | 6 | 28 | 8,516 | 32 | 1.6e-7 | second finding |
| campaign | 9203 | 8581662 | folder, `up` | 6 | 37 | 88,717 | 70 | 1.5e-7 | three runs were late; fourth finding |
| soak | 4110 | f3a7f74 | folder | 7 | 19 | 10,820 | 25 | 1.6e-7 | third finding |
| soak | 4111 | f3a7f74 | folder | 6 | 16 | 5,997 | 16 | 1.2e-7 | third finding |
| soak | 4112 | 33a2a3f | Ceph | 6 | 15 | 8,136 | 69 | 1.7e-7 | no breach |

That is 195 faults and 314 runs. No image, table of gains or predicted chunk that was served was wrong, and no acknowledged chunk was lost.
Of the 91 scripts that the list names, 69 were run: 56 at 8581662 and 13 at f3a7f74. After their fixes, `restored-run-waits-for-ever` was run again at 33a2a3f, and `worker-that-dies-while-starting` at fc3c92c.
The machine was crowded, so nothing here says how long a recovery takes. S3, power cuts, slow links, partitions that outlast a run and large images were not tried.

## Findings

1. **A run was complete, and its result was lost.** One node's store became an old copy while it worked. For 4 s its workers wrote there, read their objects back from there,
   and had them committed. One solve lost gains, and two runs waited for ever. Since d402a12, three such swaps in soaks and four at the worst moment have done no harm.
2. **On Ceph, one spoilt put damaged a committed tile, and the run failed.** The cause is inferred: the losing attempt of a hedged put landed after the winner had been read back.
   7a12735 makes puts conditional. Soak 4112 then spoilt 666 writes, beneath that condition, while Ceph's machines paused and restarted, and no object was damaged.
3. **Progress overstates from when both copies of a checkpoint are damaged until that is found.** It did for 6 s in one run, and for 85 s in another. This remains.
4. **The campaign's judge did not know the new step `outliers`,** which makes no image, and raised 272 false alarms. That step now counts as done when its figure is there.

## The two alarms of 30df955

**Seed 9201: the test was wrong.** An API was frozen just before its put, the upload was repeated elsewhere, and the object was then damaged. When the API woke it mended the object,
and the scrub rightly found nothing. The user who scrubs now excuses a miss once for each unanswered upload of that very object, and only if the object is whole again.
It then repeats the damage, which the next scrub must find. `tests/audit/test_operators.py` shows that no other miss is excused.

**Seed 9203: overload.** The campaign was run once more, and watched beyond its limit to see what became of the runs. The four long self-calibrations completed 278, 315, 318 and 328 s
after the last fault, and their results were right. In the first 298 s none stood still for more than 9 s, and the seven cores, which were shared, were over 90% busy.
So the limit of 300 s would have raised the alarm again. It is unchanged. In campaign 4102 the same four runs were still moving when it ended, and so their results were not judged.

## Verdicts

"Kept" means only that this audit found no breach. Where a bug's script was not run, the verdict goes by the State line of its page, and says so.

| | promise | verdict | evidence |
|---|---|---|---|
| P1 | Images within 1e-6 | **BROKEN** | Soaks and campaigns: every image that was compared was right. Script still shows its bug: [cancelling-result-misses-1e-6](bugs/source-outside-the-image.md), [source-outside-the-image](bugs/source-outside-the-image.md), [outliers-depend-on-memory](bugs/outliers-depend-on-memory.md). |
| P2 | Each chunk counted once | kept | Soaks and campaigns: every manifest against what was sent. |
| P3 | Complete means durable | kept | Soaks and campaigns: tiles read at once and after the faults, and `verify`. Broken during the audit, and kept since the fixes above. |
| P4 | Nothing served before its commit | kept | Soaks and campaigns: asked for during runs. |
| P5 | Runs resume and complete | kept | Soaks and campaigns: runs resumed after restarts. Script not run; its page says fixed: [one-short-node-fails-every-run](bugs/one-bad-node-convicts-a-unit.md), [four-kills-fail-a-clean](bugs/four-kills-fail-a-clean.md). |
| P6 | Predicted chunks whole or absent | **BROKEN** | Soaks and campaigns: packed and plain. Script still shows its bug: [cancelling-result-misses-1e-6](bugs/source-outside-the-image.md). |
| P7 | Overload is refused politely | kept | Soaks and campaigns: every 429 and 503 had `Retry-After`. The queue was not filled. |
| P8 | Accepted data stay | kept | Soaks and campaigns: chunks read back. Script run, OK: [old-copy-of-the-store-takes-data](bugs/old-copy-of-the-store-takes-data.md). Script run, OK, though its page says partly fixed: [refused-delete-happens-later](bugs/refused-delete-happens-later.md). Script not run; its page says fixed: [old-osd-disk-loses-data](bugs/old-osd-disk-loses-data.md). |
| P9 | Progress never goes back | **BROKEN** | By its page, the figure still goes back after a restore, and now says so. Soaks and campaigns: it never fell under faults. Script run, OK, though its page says partly fixed: [restore-takes-progress-back](bugs/restore-takes-progress-back.md). |
| P10 | Progress never overstates | **BROKEN** | By the third finding above. Otherwise always covered by the store. Script run, OK: [progress-overstates-after-damage](bugs/progress-overstates.md). Script not run; its page says fixed: [one-bad-read-discards-checkpoints](bugs/one-bad-read-discards-checkpoints.md). |
| P11 | Memory is bounded | kept | Soaks, at small sizes only: no worker passed its cap. |
| P12 | A slow facet worker stalls nobody | not checked |  |
| P13 | Skewed data keep gridders busy | not checked |  |
| P14 | The exchange is cheap to schedule | not checked |  |
| P15 | Faults cost only time | **BROKEN** | By its page, [a command whose close was lost](bugs/refused-delete-happens-later.md) can still happen late if nothing fences it off. Soaks and campaigns: kills, pauses, cuts and restarts. Script run, OK, though its page says partly fixed: [refused-delete-happens-later](bugs/refused-delete-happens-later.md), [woken-node-undoes-later-commands](bugs/refused-delete-happens-later.md). Script not run; its page says fixed: [one-short-node-fails-every-run](bugs/one-bad-node-convicts-a-unit.md), [adopted-worker-is-shunned-for-ever](bugs/adopted-worker-is-shunned-for-ever.md), [pause-spoils-thermal-noise](bugs/pause-spoils-thermal-noise.md). |
| P16 | Old disks catch up | **BROKEN** | By its page, [a snapshot from just before a crash](bugs/snapshot-after-the-last-count.md) is not always told from the disk. Soaks and campaigns: old and empty disks of nodes, etcd and Ceph. Script run, OK: [old-copy-of-the-store-takes-data](bugs/old-copy-of-the-store-takes-data.md). Script not run; its page says fixed: [etcd-snapshot-at-maintenance](bugs/old-osd-disk-loses-data.md), [etcd-snapshot-without-reboot](bugs/old-osd-disk-loses-data.md), [old-monitor-disk-ruins-the-store](bugs/old-osd-disk-loses-data.md), [old-osd-disk-loses-data](bugs/old-osd-disk-loses-data.md). |
| P17 | Saved data are never lost | **BROKEN** | By its page, [a snapshot from just before a crash](bugs/snapshot-after-the-last-count.md) is not always told from the disk. Script run, OK, though its page says partly fixed: [refused-delete-happens-later](bugs/refused-delete-happens-later.md). Script run, OK: [slow-clock-gets-new-data-deleted](bugs/slow-clock-gets-new-data-deleted.md), [old-copy-of-the-store-takes-data](bugs/old-copy-of-the-store-takes-data.md), [regroup-deletes-anothers-observation](bugs/regroup-deletes-anothers-observation.md), [calibrated-column-replaced](bugs/calibrated-column-replaced.md). Script not run; its page says fixed: [late-restored-member-erases-commits](bugs/old-osd-disk-loses-data.md). |
| P18 | Accepted runs complete | kept | Soaks and campaigns. Broken during the audit, and kept since the fixes above. Script run, OK, though its page says partly fixed: [woken-node-undoes-later-commands](bugs/refused-delete-happens-later.md). Script not run; its page says fixed: [adopted-worker-is-shunned-for-ever](bugs/adopted-worker-is-shunned-for-ever.md). |
| P19 | States never go back | kept | Soaks and campaigns. |
| P20 | Predicted chunks never change | kept | Soaks and campaigns. |
| P21 | Statuses are never cached | kept | Soaks: each answer against all that was answered before it was asked for. |
| P22 | Zombies change nothing | kept | Soaks and campaigns: leaders and workers that woke late. |
| P23 | Clocks do not matter | kept | Soaks and campaigns: clocks out by an hour and a day. Script run, OK: [slow-clock-gets-new-data-deleted](bugs/slow-clock-gets-new-data-deleted.md). |
| P24 | A node's disk is not needed | kept | Soaks: lost, old, damaged and read-only scratch folders. Script not run; its page says fixed: [leader-with-a-failed-disk](bugs/leader-with-a-failed-disk.md), [removed-logs-stop-a-node](bugs/removed-logs-stop-a-node.md), [one-full-disk-fails-cleaning](bugs/one-bad-node-convicts-a-unit.md). |
| P25 | A whole restart resumes | kept | Soaks and campaigns: restarts of all nodes. Script run, OK: [worker-that-dies-while-starting](bugs/worker-that-dies-while-starting.md). |
| P26 | A leader is replaced | kept | Soaks and campaigns. Script not run; its page says fixed: [leader-with-a-failed-disk](bugs/leader-with-a-failed-disk.md). |
| P27 | Processes are restarted | kept | Soaks and campaigns: each role killed or paused. Script run, OK: [worker-that-dies-while-starting](bugs/worker-that-dies-while-starting.md). |
| P28 | Outages are waited out | **BROKEN** | Soaks and campaigns: outages of up to 25 s. Script not run; its page says partly fixed: [hung-store-fails-a-run](bugs/hung-store-fails-a-run.md). |
| P29 | Partitions are routed around | kept, by its page | Script not run; its page says fixed: [one-node-cannot-write](bugs/one-node-cannot-write.md). |
| P30 | Only a guilty run fails | kept | Soaks: random kills and sick nodes failed no run. Script not run; its page says fixed: [one-short-node-fails-every-run](bugs/one-bad-node-convicts-a-unit.md). |
| P31 | Damaged checkpoints | kept | Soaks: damaged copies. Script run, OK: [bad-sector-hangs-run](bugs/bad-sector-hangs-run.md). |
| P32 | Damaged chunks | kept | Script run, OK, though its page says partly fixed: [ingest-again-does-not-mend](bugs/ingest-again-does-not-mend.md). |
| P33 | Missing inputs | kept | Script run, OK: [mended-run-sleeps-ten-minutes](bugs/mended-run-sleeps-ten-minutes.md). |
| P34 | Waiting for memory | kept, by its page | Script not run; its page says fixed: [run-without-gridders-blocks-all](bugs/run-without-gridders-blocks-all.md). |
| P35 | One run stops no other | kept | Script not run; its page says fixed: [many-facets-stop-the-cluster](bugs/many-facets-stop-the-cluster.md). Script run, OK: [crafted-solve-wedges-the-facet-worker](bugs/crafted-solve-wedges-the-facet-worker.md). |
| P36 | Draining | kept | Soaks and campaigns: drains ended. Their cost was not measured. |
| P37 | Finished steps never change | kept | Soaks and campaigns. Broken during the audit, and kept since the fixes above. |
| P38 | Weights and the PSF | kept | Soaks and campaigns. Script run, OK: [imaging-weights-in-float32](bugs/imaging-weights-in-float32.md). |
| P39 | Residuals | kept | Soaks and campaigns. Script run, OK: [subtracted-list-is-not-subtracted](bugs/subtracted-list-is-not-subtracted.md). |
| P40 | Restored images | kept | Soaks and campaigns. Script run, OK: [spectral-model-in-one-band](bugs/beam-of-flat-model.md). |
| P41 | Faults change no decision | kept | Campaigns: twin solves agreed. Script not run; its page says fixed: [pause-spoils-thermal-noise](bugs/pause-spoils-thermal-noise.md). |
| P42 | Solving and correcting | kept | Soaks and campaigns. Script run, OK, though its page says partly fixed: [unsolved-window-corrected](bugs/unsolved-window-corrected.md). |
| P43 | Self-calibration leaves the data alone | kept | Soaks and campaigns: self-calibrations completed, and the data read back. |
| P44 | Branches | kept | Script run, OK: [branch-from-diverged-run-500](bugs/branch-from-diverged-run-500.md). |
| P45 | Source lists | not checked |  |
| P46 | Conventions and headers | kept | Soaks: signs, positions and normalisation. Script run, OK: [icrs-called-fk5](bugs/icrs-called-fk5.md), [moving-target-header](bugs/moving-target-header.md). |
| P47 | Stokes parameters and flags | kept | Script run, OK: [derived-column-unflagged](bugs/user-flags-taken-back.md), [appended-rows-dropped](bugs/user-flags-taken-back.md), [later-weights-ignored](bugs/user-flags-taken-back.md), [uvfits-flag-table-ignored](bugs/uvfits-flag-table-ignored.md). |
| P48 | Samples off the grid | kept | Soaks and campaigns. Script run, OK: [wild-flagged-rows](bugs/wild-flagged-rows.md). |
| P49 | Any grouping into chunks | kept | Soaks: compact and wide chunks, with a descending and an uneven window. |
| P50 | Spectra | kept | Soaks and campaigns: polynomials. Script run, OK: [power-law-over-a-wide-band](bugs/power-law-over-a-wide-band.md), [narrow-cube-loses-terms](bugs/narrow-cube-loses-terms.md). |
| P51 | Selections | kept | Soaks and campaigns: ranges of times, and sub-bands. Script run, OK: [flagged-sub-band-fails-the-run](bugs/flagged-sub-band-fails-the-run.md), [nearly-the-same-centre](bugs/nearly-the-same-centre.md). |
| P52 | Another centre | not checked |  |
| P53 | Hard skies and wide fields | kept | Soaks and campaigns: noise, and dense models with bright corners. The widest fields were not tried. |
| P54 | Regrouped copies | kept | Soaks and campaigns: every sample compared. Script run, OK: [regroup-seals-a-damaged-copy](bugs/regroup-seals-a-damaged-copy.md). |
| P55 | Foreign models | kept | Script run, OK: [polar-model-turned](bugs/polar-model-turned.md), [rectangle-as-a-model](bugs/rectangle-as-a-model.md). |
| P56 | 204 means durable | kept | Soaks: contradictions got 409, and spoilt writes lost no chunk. Script run, OK: [old-copy-of-the-store-takes-data](bugs/old-copy-of-the-store-takes-data.md). |
| P57 | Requests are safe to repeat | **BROKEN** | By its page, [a command whose close was lost](bugs/refused-delete-happens-later.md) can still happen late if nothing fences it off. Soaks: late commands, closed or fenced, changed nothing. Script run, OK, though its page says partly fixed: [woken-node-undoes-later-commands](bugs/refused-delete-happens-later.md), [refused-delete-happens-later](bugs/refused-delete-happens-later.md). |
| P58 | Sealing | kept | Soaks and campaigns. |
| P59 | Abandoning | kept | Soaks: an old id never reached a name's new data. Script run, OK: [freed-copy-escapes-quota](bugs/abandoned-copies-evade-the-quota.md). |
| P60 | Resumed ingests | kept | Script run, OK: [shards-mix-two-versions](bugs/shards-mix-two-versions.md). |
| P61 | Many senders | kept | Campaigns: seals waited for every sender. Script run, OK, though its page says partly fixed: [overlapping-files-count-twice](bugs/overlapping-files-count-twice.md). |
| P62 | Changed files are ingested anew | kept | Script run, OK: [joined-set-stale](bugs/joined-set-stale.md), [times-kept-stale](bugs/times-kept-stale.md), [other-table-stale](bugs/other-table-stale.md). |
| P63 | Pausing | kept | Soaks and campaigns. |
| P64 | Cancelling | kept | Soaks and campaigns. The time for minor cycles to stop was not measured. |
| P65 | Needed things are not deleted | kept | Soaks and campaigns. |
| P66 | Deleting, and names used again | kept | Soaks and campaigns: space was freed, and names were used again. Script run, OK: [reused-name-changes-export](bugs/reused-name-changes-export.md), [stale-stokes-sibling](bugs/stale-stokes-sibling.md). |
| P67 | The sweeper takes only orphans | kept | Soaks: what was kept was there at the end. Script run, OK, though its page says partly fixed: [refused-delete-happens-later](bugs/refused-delete-happens-later.md). Script run, OK: [second-catalog-sweeps-store](bugs/second-catalog-sweeps-store.md), [regroup-deletes-anothers-observation](bugs/regroup-deletes-anothers-observation.md). |
| P68 | `delete --older-than` | kept | Script run, OK: [slow-clock-gets-new-data-deleted](bugs/slow-clock-gets-new-data-deleted.md). |
| P69 | `DATA` is never changed | kept | Soaks: `DATA` compared after each export. Script run, OK: [ingested-column-overwritten](bugs/ingested-column-overwritten.md), [outputs-overwrite-inputs](bugs/outputs-overwrite-inputs.md). |
| P70 | `MODEL_DATA` is old or new | kept | Soaks: the set stayed sound beside another program. Script run, OK: [killed-export-hangs](bugs/killed-export-hangs.md), [set-open-elsewhere](bugs/set-open-elsewhere.md). |
| P71 | Corrected data change in one step | kept | Soaks and campaigns: columns were old or new, and another program's flags survived. Script run, OK: [dysco-set-destroyed](bugs/dysco-set-destroyed.md), [joined-set-destroyed](bugs/dysco-set-destroyed.md), [user-flags-taken-back](bugs/user-flags-taken-back.md). |
| P72 | Exports to the wrong set | kept | Script run, OK: [other-snapshot-accepted](bugs/other-snapshot-accepted.md). |
| P73 | FITS and Zarr exports | not checked |  |
| P74 | Other programs' formats | kept | Script run, OK: [repeated-antenna-names](bugs/repeated-antenna-names.md). |
| P75 | Reads are checked | kept | Soaks: checkpoints, caches, unit logs, and a node whose reads were wrong. |
| P76 | A wrong store | kept | Soaks: unmounted stores, and nodes that started on an old copy, took nothing. Broken during the audit, and kept since the fixes above. Script run, OK: [old-copy-of-the-store-takes-data](bugs/old-copy-of-the-store-takes-data.md), [second-catalog-sweeps-store](bugs/second-catalog-sweeps-store.md). |
| P77 | A full store | kept | Soaks: runs went on after a directory store had been full. Script not run; its page says fixed: [overfilled-store-never-answers](bugs/overfilled-store-never-answers.md). |
| P78 | The directory store syncs | kept | Script run, OK: [new-home-is-not-synced](bugs/new-home-is-not-synced.md). |
| P79 | Caches | kept | Soaks: entries flipped, cut short and exchanged. |
| P80 | `scrub` and `verify` | kept | Campaigns: scrubs found all planted damage, and no other. Script run, OK: [scrub-misses-objects](bugs/scrub-misses-objects.md), [regroup-seals-a-damaged-copy](bugs/regroup-seals-a-damaged-copy.md). |
| P81 | The catalog never forgets | kept | Soaks and campaigns: copied and emptied disks of etcd. Script not run; its page says fixed: [etcd-snapshot-at-maintenance](bugs/old-osd-disk-loses-data.md), [etcd-snapshot-without-reboot](bugs/old-osd-disk-loses-data.md). |
| P82 | Ceph survives two losses | kept | Soaks and campaigns: one machine at a time. Script not run; its page says fixed: [old-osd-disk-loses-data](bugs/old-osd-disk-loses-data.md), [fence-outlasts-a-silent-machine](bugs/fence-outlasts-a-silent-machine.md), [flipped-bit-kills-osd](bugs/flipped-bit-kills-osd.md). |
| P83 | Backups | kept | Script not run; its page says fixed: [late-restored-member-erases-commits](bugs/old-osd-disk-loses-data.md). Script run, OK: [restored-run-waits-for-ever](bugs/restored-run-waits-for-ever.md). |
| P84 | Upgrades | **BROKEN** | By its page, a home of 748e812 is refused unharmed, and cannot be converted. Script run, OK, though its page says partly fixed: [upgrade-strands-all-data](bugs/upgrade-strands-all-data.md). |
| P85 | Owners take turns | kept | Script run, OK: [brief-pauses-defeat-preemption](bugs/brief-pauses-defeat-preemption.md). |
| P86 | Quotas | kept | Campaigns: a quota of bytes held. Script run, OK: [abandoned-copies-evade-the-quota](bugs/abandoned-copies-evade-the-quota.md), [freed-copy-escapes-quota](bugs/abandoned-copies-evade-the-quota.md). |
| P87 | No user stops the others | **BROKEN** | By its page, [a user who keeps pausing a large run](bugs/coordinator-fills-etcd.md) can still fill etcd for a while. Script not run; its page says fixed: [one-user-fills-etcd](bugs/one-user-fills-etcd.md), [idle-connections-kill-the-node](bugs/idle-connections-kill-the-node.md). Script run, OK: [one-bad-body-kills-the-api](bugs/one-bad-body-kills-the-api.md). |
| P88 | Tokens are needed | not checked |  |
| P89 | Only owners change things | kept | Campaigns: trespasses were refused. Script run, OK: [regroup-deletes-anothers-observation](bugs/regroup-deletes-anothers-observation.md). Script run, OK, though its page says partly fixed: [woken-node-undoes-later-commands](bugs/refused-delete-happens-later.md). |
| P90 | Revoking | kept | Campaigns. Script run, OK: [revoked-token-lives-on](bugs/revoked-token-lives-on.md). |
| P91 | Every port is locked | not checked |  |
| P92 | Secrets | kept | Script run, OK: [home-is-left-open](bugs/home-is-left-open.md), [squatted-port-gets-the-token](bugs/squatted-port-gets-the-token.md). |
| P93 | TLS | kept | Script run, OK: [https-client-talks-in-the-clear](bugs/https-client-talks-in-the-clear.md). |
| P94 | No user's path is opened | not checked |  |
| P95 | Control characters | kept | Script run, OK: [api-passes-control-characters](bugs/api-passes-control-characters.md). |
| P96 | Refusals are documented | kept | Soaks and campaigns. Script run, OK: [branch-from-diverged-run-500](bugs/branch-from-diverged-run-500.md), [coverage-of-a-selection](bugs/coverage-of-a-selection.md). |
| P97 | Bad input to commands | kept | Soaks and campaigns: no command gave a traceback. Script run, OK: [full-disk-aborts](bugs/full-disk-aborts.md), [product-typo-ignored](bugs/product-typo-ignored.md). |
| P98 | Jobs exit 0 only when complete | kept | Soaks and campaigns: `wait` outlasted faults. Ctrl-C was not tried. |
| P99 | Commands with no service | not checked |  |
| P100 | `up` cleans up | kept | The campaign on `up`. |
| P101 | Runs that cannot fit | kept | Script run, OK: [refusal-asks-for-too-little](bugs/refusal-asks-for-too-little.md). |
| P102 | The client tries another node | kept | Soaks and campaigns: the commands and the client went on past frozen and dead nodes. Script run, OK, though its page says partly fixed: [woken-node-undoes-later-commands](bugs/refused-delete-happens-later.md). |

## The repeat at 79bfc32

An independent review repeated the audit at 79bfc32, with new seeds. The four clusters ran side by side on twelve crowded cores, and each ran once.

| | seed | store | nodes | faults | requests | runs | worst error | outcome |
|---|---|---|---|---|---|---|---|---|
| soak | 5200 | folder, made to call itself remote | 7 | 29 | 11,630 | 30 | 9.6e-8 in images; one prediction lost chunks | first alarm |
| soak | 5201 | folder | 6 | 19 | 9,711 | 39 | 9.9e-8 | second alarm |
| soak | 5202 | Ceph | 6 | 24 | 8,603 | 27 | 1.4e-7 | second alarm |
| campaign | 5203 | Ceph | 6 | 26 | 49,398 | 50 | 1.9e-7 | no breach |

That is 98 faults and 146 runs. No acknowledged chunk was lost, and none of the 56 commands that waited at a frozen node undid a later one.
One more fault of soak 5200, a crash after a sweep's commit, never met its moment.

1. **Soak 5200 lost two objects of a complete prediction, and both copies of another run's checkpoint. The test was wrong.** The judge reported P3, P6, P9, P10, P20 and P96,
   all just after an old copy of the store was put beneath a working node. To exercise caches and packing, this soak patches the folder store to call itself remote.
   That also turns off the workers' check of the store's mark, which remote stores do not need. No setting makes a real folder remote.
   The swap at the worst moment was then run once in each of three ways. With the patch it lost a complete run's tiles at the first swap. With the patch and the check kept on,
   and with no patch, four swaps each did no harm. Nor did the two swaps of soak 5201, which has no patch. Soak 5200 was not run again, so it does not count as clean,
   although its other eight predictions were within 1e-6. Its patch must keep the check on before it is used again.
2. **Progress overstated in three runs after both copies of a checkpoint were damaged.** This is the third finding above, which remains.

The scripts of the known bugs were run at 7e28576, six changes to the source earlier, except for the 15 that need a site. Of those 138, 132 printed OK.
Four still show [a result that is far smaller than its input](bugs/source-outside-the-image.md), or [outliers that depend on memory](bugs/outliers-depend-on-memory.md).
`bad-sector-in-a-chunk` fails in [a clause that is itself wrong](bugs/bad-sector-hangs-run.md). `nearly-the-same-centre` gave no verdict; its cause was fixed afterwards, and this review did not run it again.
At 79bfc32, `refused-delete-happens-later` and `woken-node-undoes-later-commands` printed OK.

**P1, P6, P9, P10, P15, P16, P17, P57, P84 and P87 are still broken,** for the reasons in the table above. The script of P28 now prints OK, but its page still has an open case, so it stays broken too.
This repeat did not try the other cases that [the known issues](../README.md#known-issues) leave open, and at full strength they break more promises:
among them P3, P8, P56 and P76 (a copy of a folder store that is only seconds old), P29, P32, P42, P47, P50 and P61. The promises that the table gives as not checked were not checked this time either.

## The repeat at 9320938

Another independent review repeated the audit at 9320938, with the same seeds on purpose. The four clusters ran side by side on twelve crowded cores, and each ran once.

| | seed | store | nodes | faults | requests | runs | worst error | outcome |
|---|---|---|---|---|---|---|---|---|
| soak | 5200 | folder, made to call itself remote | 7 | 29 | 12,099 | 41 | 1.4e-7 | no breach |
| soak | 5201 | folder | 6 | 20 | 10,585 | 42 | 9.3e-8 | first alarm |
| soak | 5202 | Ceph | 6 | 21 | 7,466 | 27 | 1.9e-7 | second alarm; ended by its limit of 900 s |
| campaign | 5203 | Ceph | 6 | 27 | 53,748 | 49 | 1.9e-7 | no breach |

That is 97 faults and 159 runs. No result that was compared was wrong, and no acknowledged chunk was lost. Four more faults never met their moment.
Four swaps of the store at the worst moment did no harm.

1. **Progress overstated in one run, for less than 8 s, after both copies of its checkpoint were damaged.** This is the third finding above, so P10 is still broken.
2. **A user of soak 5202 still waited 300 s after the faults. The recorder was wrong.** Every run had ended. The recorder weighs a prediction by reading each key that the store lists,
   and tries again for ever after an error. For one cancelled prediction Ceph listed 14 keys: the 13 committed chunks, which were served, and one that was never committed and could not be read.
   The store's contract lets a listing name a put that never finished. The recorder also raised an exception as it shut down. Its last reading of kept results was cut short,
   and the soak was not run again, so it does not count as clean.

**The change to soak 5200.** Its patch now keeps the workers' check of the store's mark on, and the review, which did not write that change, accepts it.
The diagnosis was right: in three cases in one process, a real folder and the new patch both refused a write to an old copy, and the old patch accepted it.
Both accept a copy from after the last mark, which is [a known issue](bugs/store-swapped-under-a-worker.md). The change touches no limit, workload or seed, and gives the system nothing that a real folder lacks.
It still gives less, because the coordinator sends new marks to facet workers during a pass only if the store is not remote. So this soak can still raise a false alarm.
It put an old copy beneath a working node once, which did no harm.

**A case of P33 is open.** If a unit's last trial raises another error, such as one node's lack of memory, [the run fails and does not wait for its missing chunk](bugs/death-hides-a-missing-chunk.md).
The other broken promises are as in the last section.

This review did not run the scripts of the known bugs. In separate runs, the 15 that need a site all printed OK at 79bfc32, and `nearly-the-same-centre` printed OK at 52217fa.
