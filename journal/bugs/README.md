# Bugs

Each page says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost. The scripts that a page names came with the
review of commit 30df955 or from later testers, and are not in this repository.

Of 713 bugs, 642 are fixed, 11 went with their feature, 2 were none, 36 leave a stated limit, 14 are only partly fixed, and 8 are open. [The known bugs](../../README.md#known-bugs) and [the page of limits](../../docs/limits.md) say what is left, and how to avoid it.
[The audit](../promises-audit.md) has a verdict on each promise.

## Lost data

| bug | state |
|---|---|
| [An export left a compressed or a joined set impossible to open](dysco-set-destroyed.md) | fixed |
| [An export damaged a set that another program had open](set-open-elsewhere.md) | a stated limit remains |
| [A killed export could leave a set that would not open, or that hung every later export](killed-export-hangs.md) | fixed |
| [An export onto a full disk aborted, and kept the room that it had taken](full-disk-aborts.md) | fixed |
| [Any user could destroy any stored observation](regroup-deletes-anothers-observation.md) | fixed |
| [The kept weights and flags were trusted after another program had written](user-flags-taken-back.md) | fixed |
| [An export took the wrong column for the one that had been ingested](ingested-column-overwritten.md) | fixed |
| [An export deleted another program's calibrated data](calibrated-column-replaced.md) | fixed |
| [A command wrote over a file that it had been given to read](outputs-overwrite-inputs.md) | fixed |
| [A prediction was written to another snapshot of a drift scan](other-snapshot-accepted.md) | fixed |
| [One machine with an old disk voted or answered, and acknowledged data were lost](old-osd-disk-loses-data.md) | fixed |
| [A frozen node woke, and carried out requests that had been refused or reversed](refused-delete-happens-later.md) | a stated limit remains |
| [One bad write spoilt a regrouped copy, a prediction or an accepted chunk, or failed a run](regroup-seals-a-damaged-copy.md) | fixed |
| [A node with an old copy of the store acknowledged data that the cluster never had](old-copy-of-the-store-takes-data.md) | fixed |
| [A new catalog adopted another's store, and its sweep deleted a complete run there](second-catalog-sweeps-store.md) | fixed |
| [A Ceph store that filled while its monitors had no quorum never answered again](overfilled-store-never-answers.md) | fixed |
| [`site status` succeeded while Ceph lacked copies, or held nothing at all](status-succeeds-without-the-copies.md) | fixed |
| [With SeaweedFS, `site status` succeeded whatever had been lost](seaweed-status-hides-lost-copies.md) | gone with its feature |
| [A scrub said that all was whole, although a declaration was lost or a record was unreadable](scrub-misses-objects.md) | fixed |
| [Ingesting again did not mend a lost chunk, as the runbook said that it would](ingest-again-does-not-mend.md) | fixed |
| [A suspended run slept for ten minutes after its lost chunk had been sent again](mended-run-sleeps-ten-minutes.md) | fixed |
| [One node that misread got sound checkpoints discarded](one-bad-read-discards-checkpoints.md) | fixed |
| [One slow clock got a new observation deleted as old](slow-clock-gets-new-data-deleted.md) | fixed |
| [An upgrade stranded all that an earlier version had stored](upgrade-strands-all-data.md) | fixed |
| [A new home was not synced before chunks in it were acknowledged](new-home-is-not-synced.md) | fixed |

## Wrong answers

| bug | state |
|---|---|
| [A job imaged another user's observation in place of the file that it was given](name-beats-file.md) | fixed |
| [A run's export used whatever data now had its observation's name](reused-name-changes-export.md) | fixed |
| [A run took Stokes I from new data and Stokes Q from deleted data](stale-stokes-sibling.md) | fixed |
| [Cleaning several observations together wrote no images](several-observations-no-images.md) | fixed |
| [Only the first of two fields that were calibrated together was corrected](second-field-uncorrected.md) | fixed |
| [A bright source beside the image made self-calibration move the whole sky](edge-source-moves-the-sky.md) | fixed |
| [A thinned self-calibration was never compared with cleaning alone](thinned-run-ruins-calibrated-data.md) | fixed |
| [Self-calibration rejected spectral lines and flares as outliers](outliers-erase-sources.md) | fixed |
| [Multiscale cleaning took the cut sidelobes of points for a diffuse source](invented-diffuse-source.md) | fixed |
| [Solves used the baselines that the image's uv limits left out](solves-ignore-uv-limits.md) | fixed |
| [Good gains were given up because the model's total flux had fallen](good-gains-thrown-away.md) | a stated limit remains |
| [A pause made the estimate of the thermal noise several times too low](pause-spoils-thermal-noise.md) | fixed |
| [Interference and far sources were counted as thermal noise, and some bursts were kept](interference-counted-as-thermal.md) | a stated limit remains |
| [Flagging a joined set did not change its next image](joined-set-stale.md) | fixed |
| [An ingest with one of an H5parm's solution sets was reused for another](other-table-stale.md) | fixed |
| [A flagged file whose times were put back was not ingested again](times-kept-stale.md) | fixed |
| [Shards sealed an observation with parts of two versions of a file](shards-mix-two-versions.md) | fixed |
| [One of two jobs that were started together on a new file failed](two-commands-one-file.md) | fixed |
| [Samples that were in two files, or in two observations, were counted twice](overlapping-files-count-twice.md) | fixed |
| [A beam cube was taken to be 0 beyond its edge, which inflated fluxes](beam-cube-edge-inflates-fluxes.md) | fixed |
| [The primary beam's correction made faint sources at the rim too bright](faint-sources-at-the-rim.md) | fixed |
| [The beam was centred on the phase centre, and not where the antennas pointed](beam-at-phase-centre.md) | a stated limit remains |
| [An image of one band ignored how its weights were spread in frequency](beam-of-flat-model.md) | fixed |
| [The low end of MeerKAT's L band got the UHF beam](meerkat-wrong-receiver.md) | fixed |
| [A beam cube's turned or exchanged axes were read as east and north](beam-cube-axes-ignored.md) | fixed |
| [A cube of close planes lost the highest terms of its spectrum](narrow-cube-loses-terms.md) | fixed |
| [Up to a fifth of a subtracted source stayed in the image](subtracted-list-is-not-subtracted.md) | fixed |
| [A source list was predicted wrongly on long flagged baselines](list-wrong-on-flagged-baselines.md) | fixed |
| [A power law over a wide band was predicted from a fit that was known to miss](power-law-over-a-wide-band.md) | fixed |
| [Phase centres that nearly agreed were taken to be the same](nearly-the-same-centre.md) | fixed |
| [The model of a wholly flagged sub-band spoiled the other sub-bands](flagged-sub-band-model.md) | fixed |
| [A source list's unknown columns were dropped](list-columns-ignored.md) | fixed |
| [A model that was turned about the pole was predicted as if it were not](polar-model-turned.md) | fixed |
| [A rectangular dirty image was predicted with the hidden pixels around it](rectangle-as-a-model.md) | fixed |
| [A result that is much smaller than its input missed 1e-6](source-outside-the-image.md) | a stated limit remains |
| [An earlier run's gains and images were left beside a new image](stale-gains-file.md) | fixed |
| [The catalogue merged sources that lay behind diffuse emission, or whose wings overlapped](catalogue-merges-sources.md) | a stated limit remains |
| [A window that was not solved on got its neighbours' gains](unsolved-window-corrected.md) | fixed |
| [An H5parm gave two antennas of one name the same gains](repeated-antenna-names.md) | fixed |
| [An ICRS phase centre was written as FK5](icrs-called-fk5.md) | fixed |
| [A moving target was placed at RA 0, Dec 0](moving-target-header.md) | fixed |
| [Samples that a UVFITS file's FG table flagged were imaged](uvfits-flag-table-ignored.md) | fixed |
| [An incomplete copy of an MSv4 was imaged as if it were whole](msv4-missing-chunk.md) | a stated limit remains |
| [Self-calibration ignored `--no-multiscale`](cycle-option-ignored.md) | fixed |
| [An export to a Measurement Set ignored a product that the run did not have](product-typo-ignored.md) | fixed |
| [Refined gains depended on the cluster if the band was stored in several sub-bands](gains-depend-on-the-plan.md) | fixed |
| [Which outliers were rejected depended on the gridders' memory](outliers-depend-on-memory.md) | fixed |
| [Very small weights failed a run, or spoilt its image in silence](imaging-weights-in-float32.md) | fixed |
| [Progress overstated what was saved after a checkpoint was lost](progress-overstates.md) | a stated limit remains |
| [Progress went back, unexplained, after the catalog was restored](restore-takes-progress-back.md) | a stated limit remains |

## Holes in security

| bug | state |
|---|---|
| [A file in the working folder ran as the owner in every worker](workers-import-from-working-folder.md) | fixed |
| [An export unpickled files that others could replace](planted-pickle.md) | fixed |
| [A local stranger who took an API's port was sent the token](squatted-port-gets-the-token.md) | fixed |
| [A home that the user made stayed open, and a stranger's was accepted](home-is-left-open.md) | fixed |
| [A revoked token could still make itself a new one](revoked-token-lives-on.md) | fixed |
| [The steps for leaked keys shut the owner out of the store, and left the thief in](rotating-leaked-keys-stops-the-store.md) | fixed |
| [A client that was given `https` sent its token in the clear](https-client-talks-in-the-clear.md) | fixed |
| [A run of thousands of facets had every coordinator killed](many-facets-stop-the-cluster.md) | fixed |
| [One user filled etcd with history, and then not even an admin could cancel](one-user-fills-etcd.md) | fixed |
| [One request of 2.7 MiB killed an API](one-bad-body-kills-the-api.md) | fixed |
| [One user's solve stopped a facet worker for everyone](crafted-solve-wedges-the-facet-worker.md) | fixed |
| [A user's choice of names for options stopped every scrub, and kept a deleted run's objects](recipe-breaks-sweep-and-scrub.md) | fixed |
| [Requests with wrong tokens filled an API's memory](wrong-tokens-pile-up.md) | fixed |
| [Idle connections to a node's relay took its workers away](idle-connections-kill-the-node.md) | fixed |
| [A stranger who did not read kept the page from loading](stranger-shuts-the-page.md) | fixed |
| [One user's small uploads stopped all others](one-user-stops-every-ingest.md) | fixed |
| [Two users' slow uploads stopped all others](two-users-stop-every-ingest.md) | fixed |
| [Brief pauses kept a large run from ever making way](brief-pauses-defeat-preemption.md) | fixed |
| [One user's listings took gigabytes of an API and of etcd](listings-have-no-budget.md) | fixed |
| [A regrouping's copy could be forgotten while its run went on writing](abandoned-copies-evade-the-quota.md) | fixed |
| [Receipts stayed in the catalog, uncounted](regroup-receipts-fill-catalog.md) | fixed |
| [The API gave one user another's control characters](api-passes-control-characters.md) | fixed |

## Runs that failed or never ended

| bug | state |
|---|---|
| [One sick node failed runs that the others could have finished](one-bad-node-convicts-a-unit.md) | fixed |
| [One node that could not write stopped every run](one-node-cannot-write.md) | fixed |
| [Four outside kills failed a healthy clean](four-kills-fail-a-clean.md) | partly fixed |
| [A store that hung for hours failed a run](hung-store-fails-a-run.md) | fixed |
| [An error in a routine call to a worker failed a run, or ended every coordinator](worker-error-fails-a-finished-run.md) | fixed |
| [Flagged channels and one outlying antenna failed an accepted run](flagged-sub-band-fails-the-run.md) | fixed |
| [Wild coordinates in flagged rows stopped the imaging](wild-flagged-rows.md) | fixed |
| [A leader that could start no coordinator kept its lease](leader-with-a-failed-disk.md) | fixed |
| [A node that came back with no cores replaced its raylet every 100 s](stale-roster-restarts-the-leader.md) | fixed |
| [Deleting a node's logs made every new process of Ray abort](removed-logs-stop-a-node.md) | fixed |
| [A fence stayed while another machine was silent, and stopped the store](fence-outlasts-a-silent-machine.md) | fixed |
| [A fence whose length had been forgotten was never lifted](forgotten-fence-is-never-lifted.md) | fixed |
| [One flipped bit killed an OSD at every read](flipped-bit-kills-osd.md) | fixed |
| [A late answer from Ceph's manager corrupted the process that had asked](late-manager-answer-corrupts-watcher.md) | fixed |
| [Workers refused for ever to call one that a new coordinator had adopted](adopted-worker-is-shunned-for-ever.md) | fixed |
| [Facets were moved and put back for ever on unequal nodes](mixed-nodes-move-facets-for-ever.md) | fixed |
| [Two broken links stopped a predict](two-broken-links-stop-a-predict.md) | fixed |
| [A paused run never came to rest while a facet had no room](pause-without-room-never-rests.md) | fixed |
| [A run that no gridder could take held the facet workers' memory](run-without-gridders-blocks-all.md) | fixed |
| [After a restore of the catalog, a run waited for ever for objects that it had deleted itself](restored-run-waits-for-ever.md) | fixed |
| [Half-written checkpoints took the room that their next attempts needed](half-written-checkpoints-deadlock.md) | fixed |
| [A run filled the store with its own checkpoints, and then waited for room for ever](checkpoints-fill-the-store.md) | fixed |
| [One unreadable file was taken for an outage of the whole store](bad-sector-hangs-run.md) | a stated limit remains |
| [A monitor whose machine was replaced by one with another address never started](replaced-monitor-new-address.md) | fixed |
| [With five etcd members, an empty one could not rejoin while another was away](five-members-cannot-refill-one.md) | fixed |
| [A worker that died while it was starting was replaced only after a minute](worker-that-dies-while-starting.md) | fixed |
| [The coverage of a run that selects or combines answered 500](coverage-of-a-selection.md) | fixed |
| [A branch from a cycle that had diverged answered 500](branch-from-diverged-run-500.md) | fixed |
| [A name that was not UTF-8 ended ingest with a traceback](latin-name-traceback.md) | fixed |
| [A refusal asked for memory that was still too little](refusal-asks-for-too-little.md) | fixed |

## Found by reading, by reviews and by the audit

| bug | state |
|---|---|
| [A new coordinator adopted a facet that held less than its checkpoint](adopted-facet-behind-its-checkpoint.md) | fixed |
| [`backup --from-disk` read a disk that was known to be old](backup-reads-a-condemned-disk.md) | fixed |
| [An array of unlike dishes got the beam of its smallest](beam-of-mixed-dishes.md) | fixed |
| [A cancelled regrouping still sealed its copy](cancelled-regrouping-seals-its-copy.md) | fixed |
| [Cleaning from a model of sub-bands restored one model with the residual of another](converted-model-with-old-residual.md) | fixed |
| [The coordinator's own commits could fill etcd, after which an admin could not cancel](coordinator-fills-etcd.md) | fixed |
| [An observation without contents was imaged with its own regrouped copy](copy-without-contents-counts-twice.md) | fixed |
| [The mark of corrected data belonged to a column, and survived its rewriting](correction-keyword-outlives-its-data.md) | fixed |
| [Ctrl-C could hang a command that had no service](ctrl-c-hangs.md) | fixed |
| [A run failed, and did not wait for its missing chunk, because its last trial failed for another reason](death-hides-a-missing-chunk.md) | fixed |
| [A command from another machine waited for as long as its user sent others](distant-command-starves.md) | fixed |
| [Queued runs said that the catalog had been restored, when it had not](false-restore.md) | fixed |
| [On crowded cores, one user's flood of connections stalled another's requests](flood-of-connections-stalls-requests.md) | fixed |
| [An ingest onto a full store never said that it was full](full-store-is-not-reported.md) | fixed |
| [A listed Gaussian far from the phase centre was too wide towards it](gaussian-not-foreshortened.md) | fixed |
| [The new safeguards threw away the gains of data with large phase errors](large-phase-errors-left-uncorrected.md) | fixed |
| [An error of the leader's machine, or one slow node, failed a sound run](leader-fails-a-run-on-its-own-word.md) | fixed |
| [Self-calibration can lower the residual and still give a worse image](lower-residual-worse-image.md) | **partly fixed** |
| [Ceph's manager outlived `serve`](manager-outlives-serve.md) | fixed |
| [A longer clean made useless gains look good](more-rounds-pass-for-gains.md) | fixed |
| [A residual failed if a chunk had only one or two samples](noise-of-a-tiny-chunk.md) | fixed |
| [An OSD could not start beside many others, and blamed its disk](osds-use-up-the-aio-slots.md) | fixed |
| [The page of a run in sub-bands, or of one whose observation was deleted, answered 500](page-of-a-run-answers-500.md) | fixed |
| [One plane without data kept spectral-cube from giving a cube's velocities](blank-plane-breaks-spectral-cube.md) | fixed |
| [An export to a part of a joined set left the whole impossible to open](part-of-a-joined-set.md) | a stated limit remains |
| [A leader that misread discarded sound checkpoints while the other nodes were drained](patrol-trusts-a-lone-leader.md) | fixed |
| [What was peeled from Stokes V was written as Stokes I](peeled-as-stokes-i.md) | fixed |
| [A thinned self-calibration could store one image more than it had reserved](psf-holds-old-images.md) | fixed |
| [A chunk was acknowledged while only a spoilt copy of it was durable](read-back-sees-a-rivals-write.md) | fixed |
| [A node that had passed one probe of the store passed all later ones without writing](repeated-probe-writes-nothing.md) | fixed |
| [Sealing a regrouped copy began again at every outage](sealing-a-copy-starts-again.md) | fixed |
| [SeaweedFS could not copy a volume that was being written when its disk filled](seaweed-repair-after-a-full-disk.md) | gone with its feature |
| [`serve` under another machine's name took that machine's OSD out of the store](serve-under-another-name.md) | fixed |
| [`site keys` made new keys for Ceph's administrator if their file was missing](site-keys-makes-a-new-admin-key.md) | fixed |
| [Self-calibration ended early, or gave up, after a clean without gains](slight-errors-stay-in-the-model.md) | fixed |
| [A slow node that spoilt its writes destroyed a chunk that another had acknowledged](slow-spoilt-put-replaces-a-chunk.md) | fixed |
| [A snapshot from the last moments before a crash cannot be told from the disk itself](snapshot-after-the-last-count.md) | a stated limit remains |
| [With a starting model, the gains could move a far source onto the model's brightest](starting-model-draws-a-far-source.md) | fixed |
| [A run completed with its tiles in an old copy of the store](store-swapped-under-a-worker.md) | fixed |
| [A thinned self-calibration of few dumps loses a part of the faint diffuse flux](thinned-run-loses-diffuse-flux.md) | fixed |
| [Interference could give a faint direction a gain of exp(25)](wild-gains-of-a-faint-direction.md) | fixed |
| [Gridders took more memory than their plan](workers-pass-their-plan.md) | fixed |
| [A monitor that once started with the wrong keys refused the right ones for ever](wrong-keys-spoil-a-monitor.md) | fixed |

## Found by independent testers, and while fixing their finds

| bug | state |
|---|---|
| [An API that was out of files answered a submission with a bare 500](api-that-cannot-fork-answers-500.md) | fixed |
| [A set that lists two telescopes got the first one's beam](beam-of-the-first-observation-row.md) | fixed |
| [A branch of a branch failed if it had other sub-bands](branch-of-a-branch-fails.md) | fixed |
| [Bytes that changed in a slow writer's memory replaced a sound object](bytes-change-during-a-put.md) | fixed |
| [A channel of a descending window got its neighbour's plane of a model](descending-sub-bands-take-a-neighbours-model.md) | fixed |
| [A chain's directions were subtracted in the wrong place, and from the wrong Stokes parameter](directions-at-another-centre.md) | fixed |
| [Gains were written to the wrong antennas of a set that numbers them otherwise](export-to-renumbered-antennas.md) | fixed |
| [A disk that was mounted after `serve` had started was marked as old for good](late-mount-condemns-current-disks.md) | fixed |
| [One node that misread the store made downloads of a sound run fail](misreading-api-calls-sound-data-damaged.md) | fixed |
| [After the list of members changed, current disks of etcd were called old](moved-member-condemns-another.md) | fixed |
| [A notebook wrote a prediction when it was asked for a residual](notebook-residual-writes-the-model.md) | fixed |
| [A model that was turned by `PC01_01` was predicted as if north were up](old-pc-keywords-ignored.md) | fixed |
| [With no cluster up, a user's token was ignored, and she deleted another's observation](older-than-ignores-the-token.md) | fixed |
| [`delete --older-than` deleted an observation that had just been sealed](older-than-takes-a-new-seal.md) | fixed |
| [`delete --older-than` took the model of another's run](older-than-takes-anothers-model.md) | fixed |
| [Gains that were solved at another centre were applied in a source's direction](own-h5parm-in-a-sources-direction.md) | fixed |
| [A region's name could make it impossible to write the gains](region-name-breaks-the-h5parm.md) | fixed |
| [An OSD that restarted while it was being removed took its share of the data back](removed-osd-takes-its-share-back.md) | fixed |
| [Near a quota, requests that needed no more room were refused](repeat-is-charged-to-the-quota-twice.md) | fixed |
| [A list that was drawn for short baselines was subtracted from long ones](residual-of-a-list-beyond-max-uv.md) | fixed |
| [After the catalog and the store were both restored, a run waited for ever](restored-store-hides-the-restore.md) | fixed |
| [Cleaning and solving subtracted a resolved model with too coarse a kernel](smooth-model-in-clean-or-solve.md) | fixed |
| [Sub-bands of two runs of WSClean were joined into one model](stale-sub-bands-join-the-model.md) | fixed |
| [A Stimela recipe could not turn multiscale cleaning off](stimela-ignores-multiscale-false.md) | fixed |
| [A thinned self-calibration gave the dirty image of its sample as that of the data](thinned-run-dirty-image.md) | fixed |
| [Two threads could export to one set at once](threads-export-to-one-set.md) | fixed |
| [Channels that a solve had trimmed got the gains of an overlapping window](trimmed-channels-of-overlapping-windows.md) | fixed |
| [Two drains at once could leave no node to work](two-drains-leave-nobody.md) | fixed |
| [For a minute after an upgrade, a node could not take its port](upgraded-node-cannot-listen.md) | fixed |
| [`verify` called a prediction sound that could not be read](verify-passes-an-unreadable-predict.md) | fixed |
| [A restoring beam of over 115 pixels was cut off](wide-beam-is-cut-off.md) | fixed |
| [A branch copied a PSF that lacked the samples which its parent's gains had flagged](branch-copies-a-flagged-psf.md) | fixed |
| [A branch with no cycles erased a flare that its parent had kept](branch-erases-a-flare.md) | fixed |
| [A branch kept gains that had never settled, which its parent would have given up](branch-keeps-wandering-gains.md) | fixed |
| [A branch was refused after its parent's export](branch-refused-after-to-ms.md) | fixed |
| [A backup of Ceph gave up whenever a run replaced a checkpoint](ceph-backup-aborts-under-a-run.md) | fixed |
| [Mending one object of Ceph from a backup lost all newer data](ceph-import-loses-newer-data.md) | fixed |
| [Resetting an earlier version's corrected data gave `DATA` the scaled weights](clearcal-after-an-earlier-export.md) | fixed |
| [Directions that held the whole model gave gains of NaN, unflagged](directions-that-hold-the-whole-model.md) | fixed |
| [Sparse files that an earlier version had ingested were refused as copies](earlier-versions-split-files-refused.md) | fixed |
| [Gains could settle on a far source, and the trials in one process could not show it](far-source-still-draws-the-gains.md) | fixed |
| [Gains of two observations were applied to one's band at the other's times](gains-for-a-band-at-other-times.md) | fixed |
| [An MSv4's pointings were ignored if they had been interpolated to its dumps](interpolated-pointing-is-ignored.md) | fixed |
| [Under a limit on reads, the model was averaged over the band by the sample's weights](model-by-the-samples-weights.md) | fixed |
| [An MSv4 that had lost its fields' names was imaged without a partition](msv4-lost-field-name-drops-a-window.md) | fixed |
| [Another sender sealed a mixture of two versions of an MSv4](msv4-written-during-a-senders-ingest.md) | fixed |
| [`delete --older-than` took a run whose gains or model a kept run had used](older-than-takes-a-used-run.md) | fixed |
| [After a power cut while data were moving, OSDs waited for each other for ever](osds-wait-for-one-that-is-moving.md) | fixed |
| [During a partial outage of Ceph, sound objects were blamed](partial-outage-blames-objects.md) | fixed |
| [A pushed row whose time was none of the declared dumps got another dump's gains](pushed-times-that-are-no-dump.md) | fixed |
| [In a notebook, a self-calibration's `psf` was not that of its image](python-psf-is-the-first.md) | fixed |
| [The model file of a rectangle lacked a part of its starting model](rectangle-crops-a-listed-model.md) | fixed |
| [Refining spoilt sound gains if the model was too bright](refinement-depends-on-model-scale.md) | fixed |
| [Refining unflagged the gains if most antennas were dead](refining-unflags-dead-antennas.md) | fixed |
| [A residual without gains kept an earlier export's flags and weights](residual-keeps-an-earlier-exports-flags.md) | fixed |
| [A scrub missed objects that a run's later steps need](scrub-misses-later-plans.md) | fixed |
| [A scrub passed a store that the nodes refuse](scrub-passes-an-old-copy.md) | fixed |
| [A lost SeaweedFS could not be restored from a whole backup](seaweed-site-cannot-be-restored-by-copy.md) | gone with its feature |
| [A selection of an exported set gave `DATA` the export's weights and flags](selection-of-an-exported-set.md) | fixed |
| [Running WSClean made an export's flags permanent](wsclean-makes-gain-flags-permanent.md) | fixed |
| [Refining unflags antennas that were dead for a part of the track](refining-unflags-a-partial-outage.md) | fixed |
| [A mark that landed in a copy of the store made the copy current](mark-lands-in-a-copy-of-the-store.md) | fixed |
| [Objects that root mended could not be read by the nodes](root-mends-what-nodes-cannot-read.md) | fixed |
| [A regrouping sealed a copy that had lost a chunk, and a predict completed without some of its own](regroup-seals-a-copy-that-has-lost-a-chunk.md) | fixed |
| [An export compared the antennas and times of only one chunk](antennas-checked-in-one-chunk.md) | fixed |
| [A clean whose first major cycle diverged had no model](first-cycle-diverges-and-leaves-no-model.md) | fixed |
| [A residual missed 1e-6 if the samples that saw its model were not in the image](resolved-model-with-short-baselines-left-out.md) | fixed |
| [An export that was refused or killed left one field corrected and another raw](two-fields-are-exported-in-two-steps.md) | fixed |
| [An OSD that the monitors did not know deleted its own sound disk](old-lone-monitor-wipes-newer-osds.md) | fixed |
| [Flags did not overrule the cycles in a settings file](flags-do-not-overrule-a-selfcals-settings.md) | fixed |
| [An H5parm gave gains to the dumps that were not solved on](h5parm-corrects-unsolved-times.md) | fixed |
| [A sample midway between two solutions took another than in DP3](h5parm-ties-go-the-other-way.md) | fixed |
| [An MSv4 whose partitions were symbolic links gave its old image after it was flagged](linked-partition-is-stale.md) | fixed |
| [A source list's spectra gave Q, U and V other values than in DP3](listed-spectra-of-quv-differ-from-dp3.md) | fixed |
| [An MSv4's UVW were turned from B1950 although they were in J2000](msv4-uvw-frame-ignored.md) | fixed |
| [`delete --older-than` deleted the parent of a branch that it kept](older-than-takes-a-branchs-parent.md) | fixed |
| [Preparing SeaweedFS a second time ended in a traceback](seaweed-prepare-fails-a-second-time.md) | gone with its feature |
| [The sky of a set from `chgcentre -shiftback` was misplaced](shiftback-set-is-misplaced.md) | fixed |
| [With a very wide beam, the catalogue was measured in an image whose wings were cut off](catalogue-lacks-far-wings.md) | fixed |
| [An earlier version's thinned self-calibration still gave its sample as the dirty image](earlier-runs-sample-as-dirty.md) | fixed |
| [Tiny or huge weights spoilt gains, or failed a self-calibration](gains-of-extreme-weights.md) | fixed |
| [A clean waited for ever for a scratch object that it could have written again](lost-psf-centre-stalls-cleaning.md) | fixed |
| [The mean of sub-bands claimed 1e-6 where each sub-band admitted more](mean-of-sub-bands-hides-its-models-error.md) | fixed |
| [An MSv4 whose pointing had an axis of polynomial terms was refused as damaged](msv4-polynomial-pointing.md) | fixed |
| [Restoring with a very wide beam took memory that no plan counted](wide-beam-kills-the-facet-worker.md) | fixed |
| [Ray forgot how to call a sound worker, and coordinators died of it](ray-forgets-a-surviving-worker.md) | fixed |
| [A chunk of millions of rows took memory that no plan counted](centre-of-a-long-chunk-kills-gridders.md) | fixed |
| [`site keys` took an authority's key that had been replaced](keys-takes-a-replaced-authority.md) | fixed |
| [Objects vanished when all three monitors were rolled back together](monitors-rolled-back-together.md) | fixed |
| [Members that were added with `--bootstrap` founded a second, empty catalog](new-members-found-a-second-catalog.md) | fixed |
| [A restore brought back removed admins](restore-brings-back-admins.md) | a stated limit remains |
| [After a restore, a regrouped copy was sealed without some of its chunks](restored-copy-lacks-chunks.md) | fixed |
| [An H5parm flagged solved dumps whose times wandered](deleted-observations-h5parm-flags-solved-dumps.md) | fixed |
| [Two drains left no node that could lead](drained-successor-leaves-no-leader.md) | fixed |
| [An export spoilt a copy that shared its files by hard links](export-breaks-a-hard-linked-copy.md) | fixed |
| [An export to DP3's copy of a set flagged dumps that had gains](export-to-a-dp3-copy-flags-solved-dumps.md) | fixed |
| [A client that a forked process inherited returned others' answers](forked-client-mixes-answers.md) | fixed |
| [Four odd inputs were taken at their word](four-inputs-that-should-be-refused.md) | fixed |
| [One frozen fork server stopped every clean](frozen-fork-server-hangs-cleaning.md) | fixed |
| [Writing an H5parm to a full disk crashed](h5parm-on-a-full-disk-crashes.md) | fixed |
| [Repeating a job on a file did not send what the store had lost](job-on-a-file-waits-for-lost-chunks.md) | fixed |
| [A model that had lost its last sub-bands was predicted without them](last-sub-bands-missing-unnoticed.md) | fixed |
| [Unusual rows of a source list were read otherwise than by DP3](list-rows-differ-from-dp3.md) | fixed |
| [A regrouping sealed a copy that had lost its list of windows and dumps](regroup-seals-a-copy-without-its-contents.md) | fixed |
| [An old run exported to edited data that had taken its observation's name](reingested-edit-passes-for-the-runs-data.md) | fixed |
| [A resumed push was sealed without its first chunks](resumed-push-seals-lost-chunks.md) | fixed |
| [A solve gave its residual as any product that it did not have](solve-gives-its-residual-as-any-product.md) | fixed |
| [`verify` passed a predict whose plan was lost](verify-passes-a-predict-without-its-plan.md) | fixed |
| [An export flagged sky beyond its run's uv limits](outliers-flagged-beyond-uv-limits.md) | fixed |
| [An image of LSRK data said that its frequencies were topocentric](spectral-frame-called-topocentric.md) | fixed |
| [Refining gains in longer intervals gave each interval its first dump's gains](refining-onto-longer-intervals-takes-the-first-dump.md) | fixed |
| [Refining onto a fainter flux scale subtracted a source outside the image many times over](refining-on-a-fainter-scale-oversubtracts.md) | fixed |
| [Root of a user namespace could not write to another user's open folder](root-of-a-namespace-cannot-write.md) | fixed |
| [A self-calibration failed if the first major cycle of cleaning alone diverged](selfcal-fails-after-a-first-divergence.md) | fixed |
| [An upgrade from 30df955 failed some self-calibrations that were under way](upgrade-fails-a-saved-selfcal.md) | fixed |
| [A job reused its ingest after the frame of the frequencies had been corrected](corrected-spectral-frame-is-ignored.md) | fixed |
| [What a sender had declared to 30df955 could not be mended](last-releases-ingest-cannot-be-mended.md) | fixed |
| [A self-calibration without cycles left its starting model out of the image](selfcal-without-cycles-drops-its-model.md) | fixed |
| [A forced drain failed if a run's plan could not be read](forced-drain-needs-every-plan.md) | fixed |
| [A restore could be undone without a word](restore-is-silently-undone.md) | fixed |
| [A thief of the S3 key kept the store after the keys were replaced](s3-thief-outlasts-new-keys.md) | fixed |
| [A monitor that was dropped could not be added again until its folder was deleted](dropped-monitor-cannot-come-back.md) | fixed |
| [An empty `authority.key` gave a traceback](empty-authority-key.md) | fixed |
| [After a member was replaced, a power cut could leave the catalog without a quorum](power-cut-with-a-learner-waits-for-ever.md) | fixed |
| [Refining kept the flags of sound antennas whose delays wrap](refining-keeps-flags-of-delayed-antennas.md) | fixed |
| [A restore that had been given up replaced the catalog of a later one](abandoned-restore-wipes-the-later-one.md) | fixed |
| [Self-calibration gave up true gains beside a far source](clear-true-gains-are-given-up.md) | fixed |
| [A member that missed a restore never joined](member-that-missed-a-restore-never-joins.md) | fixed |
| [The sources that share a direction's gains depended on the facets](directions-depend-on-the-facets.md) | fixed |
| [A read that was under way when a mount was mended called a sound object lost](mended-mount-calls-a-sound-object-lost.md) | fixed |
| [A read of an object with no sound copy kept a sound one beside it unreadable](unfound-read-takes-every-osds-lead.md) | fixed |
| [An export of a second column scaled the weights twice](export-of-another-column-scales-twice.md) | fixed |
| [A selection from several files left out all but the first](spw-of-several-files-drops-a-file.md) | fixed |
| [A solve's export flagged sky below its `--min-uv`](solve-flags-sky-below-its-min-uv.md) | fixed |
| [A branch gave its parent's dirty image, although its settings differed](branch-copies-a-dirty-image-of-other-settings.md) | fixed |
| [A home or scratch folder lost the user's own files](home-or-scratch-destroys-a-users-files.md) | fixed |
| [A run that waited to be tried alone shut small runs out](suspected-run-blocks-the-queue.md) | fixed |
| [An MSv4 with corrected data was imaged raw without the usual remark](msv4-corrected-group-goes-unmentioned.md) | fixed |
| [The guide's command left the weights scaled if `WEIGHT_SPECTRUM` had been empty](restoring-an-empty-spectrum-keeps-scaled-weights.md) | fixed |
| [An export to a second column unflagged the uncorrected samples of the first](second-column-unflags-the-first.md) | fixed |
| [A series of images left an earlier run's image under the name given to `-o`](series-leaves-the-named-output-stale.md) | fixed |
| [An unfinished run's early gains were exported as its own](unfinished-run-exports-its-first-gains.md) | fixed |
| [With SeaweedFS, `site repair` deleted the only copies of sealed data](seaweed-repair-deletes-the-current-copies.md) | gone with its feature |
| [With SeaweedFS, `site status` and `site repair` passed over read-only volumes](seaweed-status-skips-read-only-volumes.md) | gone with its feature |
| [A request whose commit failed kept a name, or left an object](refused-regroup-keeps-its-name.md) | fixed |
| [A process kept the locations of chunks that it had misread once](misread-locations-are-kept.md) | fixed |
| [A user who has no quota can fill the store, and so stop the others](user-without-a-quota-fills-the-store.md) | fixed |
| [A branch with no cycles erased a line if 30df955 had completed its parent](branch-of-an-older-run-erases-a-line.md) | fixed |
| [A branch was planned without its parent's spectral terms](branch-plans-for-too-few-terms.md) | fixed |
| [A read that a deletion overtook said that the store had lost an object](slow-read-calls-a-deleted-thing-lost.md) | fixed |
| [A SeaweedFS master with an empty disk gave out a volume's number again](seaweed-empty-master-reuses-volume-numbers.md) | gone with its feature |
| [After SeaweedFS's folders were copied back, deleting a lost object destroyed a new one](seaweed-restored-folders-delete-new-data.md) | gone with its feature |
| [A pause discards finished facets while another is being rebuilt](pause-discards-finished-facets.md) | fixed |
| [A self-calibration's uniform and Briggs weights counted samples that its gains had flagged](selfcal-density-keeps-flagged-samples.md) | fixed |
| [After SeaweedFS's folders were copied back, a later volume made `site repair` fail for good](seaweed-restored-folders-lack-a-volume.md) | gone with its feature |
| [During an ingest, `site status` and `site repair` called SeaweedFS's new volumes lost](seaweed-status-calls-new-volumes-lost.md) | gone with its feature |
| [Three refusals of ordinary work, which the fixes to exports brought](odd-complex-column-stops-an-export.md) | fixed |
| [Exports to sets that lay near each other could refuse each other](parallel-exports-refuse-each-other.md) | fixed |
| [A residual without gains was read with the next export's scaled weights](residual-column-gets-the-next-exports-weights.md) | fixed |
| [With SeaweedFS, `site repair` copied a flipped bit, and then deleted the only sound copy](seaweed-repair-deletes-the-only-sound-copy.md) | gone with its feature |
| [A node that alone misread a mended chunk had it confirmed as lost](misread-replacement-is-confirmed-as-lost.md) | fixed |
| [The overload test excused a 412 by fences that were taken after it](overload-judge-excuses-a-412-afterwards.md) | fixed |
| [A stranger could replay a node's question for ever](stranger-replays-a-second-opinion.md) | fixed |
| [Verifying a run as it completed blamed a sound machine](verify-of-a-finishing-run-blames-the-machine.md) | fixed |
| [After a restore during an upgrade, an added member joined again and again](added-member-rejoins-for-ever.md) | fixed |
| [One old disk from another restore replaced the catalog in use](old-disk-of-an-earlier-restore-wins.md) | fixed |
| [An export of one field gave another field's uncorrected columns the scaled weights](kept-column-of-another-field-gets-scaled-weights.md) | fixed |
| [The antennas' own errors in a few channels are taken for a line](antennas-own-narrow-errors-pass-for-a-line.md) | fixed |
| [A steady source under a changing ionosphere was taken for a flare](ionosphere-passes-for-a-flare.md) | fixed |
| [A sound run rested for twice as long as its first trial had lasted](long-trial-long-rest.md) | fixed |

## Found since 111f88ec

| bug | state |
|---|---|
| [A refusal's advice made a wrong mosaic](advice-makes-a-wrong-mosaic.md) | fixed |
| [A solve flagged the rows whose time averaging had moved](averaged-times-lose-gains.md) | fixed |
| [A beam cube's axes and values were assumed](beam-cube-is-assumed.md) | fixed |
| [A large cluster's coordinator was killed at every start](coordinator-killed-at-every-start.md) | fixed |
| [The default iterations ran out on a large image, in silence](default-iterations-run-out.md) | fixed |
| [A direct sum filled samples that were off the grid](direct-sum-fills-samples-off-the-grid.md) | fixed |
| [A feed's offset was ignored](feed-offset-ignored.md) | fixed |
| [A fence that was taken for a URL voided nothing](fence-for-a-url-voids-nothing.md) | fixed |
| [On a full link, an ingest stalled and filled the store with duplicates](full-link-stalls-ingest.md) | fixed |
| [An H5parm was applied to data that it did not cover](h5parm-of-another-band.md) | fixed |
| [Every MSv4 from xarray-ms was called damaged](msv4-of-xarray-ms.md) | fixed |
| [One unusable file or window refused the whole](one-flagged-sub-band-file.md) | fixed |
| [Losing one rack destroyed accepted data](one-rack-destroys-data.md) | fixed |
| [Sound models, text files and polar fields were refused](ordinary-files-refused.md) | fixed |
| [An overloaded coordinator retired healthy workers](overload-retires-healthy-workers.md) | fixed |
| [A DS9 point beside its source got no gains](region-point-beside-its-source.md) | fixed |
| [Two runs of one self-calibration differed by several sigma](selfcal-does-not-repeat.md) | fixed |
| [A small run waited behind a large one](small-run-waits-behind-a-large-one.md) | fixed |
| [The true run's self-calibration was refused](true-selfcal-is-refused.md) | fixed |
| [Two listed sources could need a terabyte](two-listed-sources-need-a-huge-image.md) | fixed |
| [UVFITS had its lower sideband reversed, or was called damaged](uvfits-lower-sideband.md) | a stated limit remains |
| [An exported column no longer gives the run's image to 1e-6, if the run rejected outliers](export-cannot-hold-shares.md) | fixed |
| [Loud interference on few antennas can give false gains, which are kept](interference-on-few-antennas-gives-false-gains.md) | fixed |
| [Rejected interference vouched for gains that had absorbed a line](interference-vouches-for-false-gains.md) | fixed |
| [A cube failed when the store spoilt some writes](spoilt-scratch-fails-a-cube.md) | fixed |
| [Interference alone can pass for a line or a flare, and is then kept](interference-passes-for-sky.md) | a stated limit remains |
| [A flare that no search finds loses flux](unfound-flares-lose-flux.md) | a stated limit remains |
| [Lines that are not named lose their mean](unnamed-lines-lose-their-mean.md) | a stated limit remains |
| [A line in thinned data made an image noisier](line-in-thinned-data-adds-noise.md) | no bug |
| [Beside a flare on few antennas, gains made fluxes worse](flare-on-few-antennas-spoils-fluxes.md) | fixed |
| [Gains make up for a bright point just past the last pixel](gains-make-up-for-a-point-past-the-edge.md) | fixed |
| [On few antennas, a very bright point between pixels is cleaned badly, most of all near the edge](bright-point-near-the-edge.md) | a stated limit remains |
| [A comparison takes a small array past its limit on reads](comparison-overruns-the-limit-on-reads.md) | fixed |
| [A tight limit on reads can still cost a small array its diffuse flux](tight-limit-loses-diffuse-flux.md) | fixed |
| [East-west arrays came to harm](east-west-arrays-come-to-harm.md) | fixed |
| [Four baselines get no gains](four-baselines-get-no-gains.md) | open |
| [Small arrays with interference came to harm](small-arrays-with-interference.md) | fixed |
| [The survey preferred a faint peak to a bright line](faint-peak-hides-a-line.md) | fixed |

## Found since 61a1122a

| bug | state |
|---|---|
| [A learner that went away kept every other member from rejoining](absent-learner-blocks-every-rejoin.md) | fixed |
| [Runs were accepted that the store could not hold, and then waited for ever](accepted-runs-that-cannot-fit.md) | a stated limit remains |
| [An alias beside a source at the edge missed 1e-6](alias-beside-a-source-at-the-edge.md) | fixed |
| [`--parang` turned a field twice if CASA had since calibrated another](another-fields-applycal-clears-the-turning.md) | a stated limit remains |
| [An array given as a model lost its mask and failed on its unit](array-model-ignores-its-mask.md) | fixed |
| [A jet's own sidelobes keep the automatic mask shut](auto-mask-never-opens.md) | a stated limit remains |
| [A backup from a stopped disk spoke to the running members in that member's name](backup-of-a-disk-dials-live-members.md) | fixed |
| [A backup could lack what a restored run needed](backup-omits-what-a-restored-run-needs.md) | fixed |
| [A backup that was made while the catalog was full could not be restored](backup-under-nospace-cannot-be-restored.md) | fixed |
| [The bandpass fills an absorption line](bandpass-fills-an-absorption-line.md) | a stated limit remains |
| [A beam cube of any scale was accepted](beam-cube-of-half-the-power-is-accepted.md) | fixed |
| [A picture of the beam was moved without being turned](beam-picture-is-turned.md) | fixed |
| [A residual that 61a1122a had begun kept its old kernel](begun-residual-keeps-its-old-kernel.md) | fixed |
| [A flagged plane's model passed for an empty sky, if it was exported by name](blank-plane-exported-as-empty-sky.md) | fixed |
| [A branch forgot its parent's lines and flares](branch-forgets-lines-and-flares.md) | fixed |
| [A branch ignored --no-outside and --directions](branch-ignores-no-outside.md) | fixed |
| [What some cancelled runs kept was charged to nobody](cancelled-runs-escape-the-quota.md) | fixed |
| [The catalogue merged separate faint points into one row in empty sky](catalogue-merges-faint-pairs.md) | fixed |
| [An export applied an H5parm whose cross-hand phase had changed](changed-cross-hand-phase-of-an-h5parm-is-exported.md) | fixed |
| [Some channels took the next plane's model](channels-take-the-next-planes-model.md) | fixed |
| [A step found the store full, although room had been kept for it](checkpoints-outlast-their-pass.md) | fixed |
| [One run's checkpoint took the room that was kept for another, and a run that could not save stopped the cluster](checkpoints-take-anothers-room.md) | fixed |
| [Cleaning stopped after two rounds, at 500 times the noise](cleaning-stops-after-a-shallow-round.md) | fixed |
| [Listings and deletions waited ten seconds at a silent node](client-waits-ten-seconds.md) | fixed |
| [A common beam dimmed points that were not cleaned](common-beam-dims-points-in-a-dirty-cube.md) | fixed |
| [`--continue` subtracted a source that the gains subtract too](continue-subtracts-a-source-twice.md) | fixed |
| [A notebook could not copy a set that it had open to write](copy-is-refused-while-the-caller-has-the-set.md) | fixed |
| [The copy of a multi-MS said that it had parts](copy-says-that-it-has-parts.md) | fixed |
| [The copy of a joined set wrote its weights into the originals](copy-writes-through-to-its-originals.md) | fixed |
| [A self-calibration's corrected data do not give its image](corrected-data-do-not-give-the-runs-image.md) | fixed |
| [A job on a file ignored corrections to its feeds and antennas](corrected-feed-angle-is-ignored.md) | fixed |
| [Ctrl-C left unfinished cubes in hidden folders](ctrl-c-leaves-hidden-cubes.md) | fixed |
| [Options of exports were accepted and ignored](cube-ignores-the-primary-beam.md) | fixed |
| [A job that writes planes did not outlast a long restart](cube-job-dies-in-a-restart.md) | fixed |
| [One start with a cut keyring stopped every monitor for good](cut-admin-keyring-stops-the-monitors.md) | fixed |
| [A monitor's keyring that was cut short passed for an old key](cut-keyring-passes-for-an-old-key.md) | fixed |
| [A cut-out of a cube was of its first plane alone](cut-out-of-a-cube-is-its-first-plane.md) | fixed |
| [A cut file of secrets gave a node an admin's token of two characters](cut-secrets-give-a-short-token.md) | fixed |
| [Decoding a plan could fail if another thread was decoding one](decoding-a-plan-can-fail.md) | fixed |
| [Deleting an observation changed the H5parm of its run](deleting-an-observation-changes-its-h5parm.md) | fixed |
| [A dirty cube stood for its first plane](dirty-cube-as-a-model-is-its-first-plane.md) | fixed |
| [After a drain, a command's own cluster never ran its job](drained-node-hangs-a-job.md) | fixed |
| [A list of sources that partly cancel missed 1e-6 in silence](drawn-source-list-misses-silently.md) | fixed |
| [Dynamic spectra were judged as a continuum image](dynspec-takes-its-inputs-for-a-continuum.md) | fixed |
| [An earlier version's gains of a set in TAI were applied 37 s out of step](earlier-gains-of-a-set-in-tai-are-37-s-off.md) | fixed |
| [Near an edge, the restored image was not the model convolved with the beam](edge-point-is-redrawn.md) | fixed |
| [A point on an image's last pixels was subtracted twice](edge-point-is-subtracted-twice.md) | fixed |
| [A monitor with an empty keyring kept its old secrets through a rotation](empty-keyring-skips-the-rotation.md) | fixed |
| [A set that was ingested with an H5parm could not be exported to](export-after-an-h5parm-is-refused-for-ever.md) | fixed |
| [An export kept interference if the solve's model had another scale](export-keeps-interference-if-the-model-has-another-scale.md) | fixed |
| [An export took the first of two observations that had a set's rows](export-takes-the-first-of-two-ingests.md) | fixed |
| [Data that CASA had turned were turned again once Skyfacet had exported them](exported-copy-is-turned-twice.md) | fixed |
| [An image under 1e-5 of its input missed without a warning](faintest-image-misses-without-a-warning.md) | fixed |
| [A polynomial dims a line that touches the band's end](fit-order-dims-a-line-at-the-bands-end.md) | a stated limit remains |
| [A polynomial bent through a broad line](fit-order-eats-a-broad-line-in-mid-band.md) | fixed |
| [A polynomial took the wing of a line near the band's end](fit-order-eats-the-wing-of-a-line-near-the-end.md) | fixed |
| [A polynomial made lines out of noise](fit-order-makes-lines-out-of-noise.md) | fixed |
| [A few users could hold every place for planning, or all the memory for transfers](five-users-hold-every-place.md) | fixed |
| [A flagged NaN in a new set spread through CASA](flagged-nan-leaks-through-casa.md) | fixed |
| [A flare of one dump was deleted as interference, or cost the run its gains](flare-is-deleted-as-interference.md) | a stated limit remains |
| [A run that waited for the seal was promised the room of one image](follower-is-promised-one-image.md) | fixed |
| [A following run stopped an ingest that was sent in step, or lost its room to an unrelated one](follower-stops-an-ingest-in-step.md) | a stated limit remains |
| [A run that followed an ingest kept the room that the ingest needed](follower-stops-its-own-ingest.md) | fixed |
| [A following clean with --subtract was written as another kind of run](following-clean-with-subtract-exits-1.md) | fixed |
| [A following cube's estimate of its scratch stopped the cube, or another ingest](following-cubes-estimate-stops-work.md) | fixed |
| [A following run that could never fit waited for ever](following-run-that-cannot-fit-waits-for-ever.md) | fixed |
| [Frequencies of unknown or differing frames were taken to agree](frames-of-frequencies-are-guessed.md) | fixed |
| [A user could not revoke a token while the catalog was nearly full](full-catalog-keeps-a-token-alive.md) | fixed |
| [Members whose disks filled resigned, and two of five went on acknowledging](full-disks-leave-the-catalog-on-two-of-five.md) | fixed |
| [A source's own gains take its changes](gains-flatten-a-variable-source.md) | a stated limit remains |
| [A clean with another run's gains drew a source that is not in the sky](gains-restore-a-phantom-source.md) | fixed |
| [A UVFITS file in galactic coordinates was taken for J2000](galactic-uvfits-is-called-j2000.md) | fixed |
| [A self-calibration from a model lost its gains beside a point at the edge](given-model-hides-an-edge-point.md) | fixed |
| [Some runs were granted too much room, or too little](grants-that-miss-the-need.md) | fixed |
| [Skyfacet's own H5parm was refused on a track of 13 hours](h5parm-is-refused-on-a-long-track.md) | fixed |
| [An H5parm was applied to another night of the same set](h5parm-reaches-a-night-a-week-away.md) | fixed |
| [Skyfacet's own H5parm of one night corrected the next](h5parm-reaches-the-next-night.md) | fixed |
| [Ray's head ran out of files, and stopped answering](head-runs-out-of-files.md) | fixed |
| [An image that cancels below the rounding of its imaging weights](image-below-the-rounding-of-its-weights.md) | fixed |
| [An ingest took its follower's room, and the follower then took another user's](ingest-and-follower-take-anothers-room.md) | fixed |
| [A clean has no room for the spectral terms that it inherits](inherited-terms-have-no-room.md) | fixed |
| [Each node that returned had old runs swept again](returning-nodes-sweep-old-runs-again.md) | fixed |
| [A plain clean of a jet on few antennas lost flux](jet-on-few-antennas-loses-flux.md) | fixed |
| [A regrouped copy of several files barred a joint run's export to another set](joint-run-with-a-mixed-copy-is-not-exported.md) | fixed |
| [The judge passes what it has not measured](judge-passes-what-it-has-not-measured.md) | fixed |
| [A voter or an OSD that was 10 s late was given up](late-disk-is-given-up.md) | fixed |
| [Tiles that a woken node stored after the sweep stayed for ever](late-tiles-outlast-the-sweep.md) | fixed |
| [A worker that was given up can still store more than was kept for its run](late-writes-pass-a-runs-room.md) | a stated limit remains |
| [Leads that were not borne out](leads-that-were-not-borne-out.md) | no bug |
| [Light curves were left in the wrong jobs and exports](light-curves-go-to-the-wrong-uses.md) | fixed |
| [A limit on reads costs right answers](limit-on-reads-costs-answers.md) | fixed |
| [A source outside was badly subtracted from line channels at the end of a band](line-at-the-band-end-keeps-a-source-outside.md) | fixed |
| [A model lost its slope beside a window of lines](line-window-beside-the-band-loses-the-slope.md) | fixed |
| [A clean that began from a source list went far below the noise](list-opens-the-auto-mask.md) | fixed |
| [A cube that had lost its scratch reported 99.9%, and then filled its store](lost-scratch-counts-as-progress.md) | fixed |
| [A model's source beyond a rectangle cost a self-calibration its gains](model-beyond-a-rectangle.md) | fixed |
| [A model's frame of frequencies was ignored](model-cube-in-lsrk-is-read-as-topocentric.md) | fixed |
| [A cube with AIPS's name for its frequencies was refused](model-cube-with-an-aips-frequency-axis-is-refused.md) | fixed |
| [A model swung wildly in a window that was all named as lines](model-swings-in-a-window-of-lines.md) | fixed |
| [A mosaic dimmed a source that one run's gains subtract](mosaic-dims-a-source-that-gains-subtract.md) | fixed |
| [A mosaic joined runs that do not show one sky](mosaic-joins-unlike-runs.md) | fixed |
| [A mosaic of Q or U near a pole lost polarised flux](mosaic-near-the-pole-depolarises.md) | fixed |
| [A mosaic of planes averaged its beam over flagged channels](mosaic-of-planes-ignores-flags-in-its-beam.md) | fixed |
| [A mosaic refused runs that do show one sky](mosaic-refuses-a-pointing-that-lost-an-outlier.md) | fixed |
| [Sources at the rim of a wide band were corrected for the wrong spectrum](mosaic-rim-in-a-wide-band.md) | fixed |
| [A mosaic took the ripples of a drawn point for a source](mosaic-takes-ripples-for-a-source.md) | fixed |
| [A field's name chose another field of an MSv4](msv4-field-name-takes-another-field.md) | fixed |
| [Negative sources were corrected for the wrong spectrum](negative-q-gets-the-wrong-primary-beam.md) | fixed |
| [A night could fall beyond a cube in silence](night-left-out-of-a-cube-without-warning.md) | fixed |
| [A node's key for Ceph was of a kind that may forge an administrator's](nodes-key-can-forge-an-admins.md) | fixed |
| [The noise was measured on an image that had been cleaned below it](noise-map-is-far-too-low-after-a-deep-clean.md) | fixed |
| [A DS9 region whose label was a number ended in a traceback](numbered-regions-crash.md) | fixed |
| [After an upgrade, an old default counted as the user's choice](old-default-becomes-a-choice.md) | fixed |
| [A node that was left running could commit once to a restored catalog](old-node-commits-to-a-restored-catalog.md) | fixed |
| [`delete --older-than` deleted the run or the model that a remaining run went on from](older-than-takes-an-input.md) | fixed |
| [One name served a product's earlier bytes, and later its new ones](one-name-serves-two-products.md) | fixed |
| [One node let a user pass --max-runs](one-node-passes-max-runs.md) | fixed |
| [One stalled round ended the cycles far above the noise](one-stall-ends-the-cycles.md) | fixed |
| [One user's survey held up every other user's solves](one-survey-holds-up-every-solve.md) | fixed |
| [Jobs accepted options that they then ignored](options-accepted-and-ignored.md) | fixed |
| [After a crash, a run's own orphans took its room](orphans-take-a-runs-room.md) | fixed |
| [A source outside the image lost its flare to its gains](outside-source-loses-its-flare.md) | fixed |
| [Skyfacet's own series of models could lack its end](own-last-sub-bands-missing-unnoticed.md) | fixed |
| [A cube's own model was read back as another spectrum](own-model-of-a-flagged-plane-spoils-the-others.md) | fixed |
| [A command printed its own server's log](own-servers-log-reaches-the-terminal.md) | fixed |
| [The page gave a self-calibration's first PSF](page-gives-the-first-psf.md) | fixed |
| [`--parang` was refused for a column that Skyfacet had made from DATA](parang-is-refused-for-our-own-unturned-column.md) | fixed |
| [`--parang` took one date's pole for all the nights of a set](parang-takes-one-pole-for-all-nights.md) | fixed |
| [A source at a model's edge, or a part of one, was still subtracted twice](part-of-a-source-is-subtracted-twice.md) | fixed |
| [A pause could not save a finished facet of a cube's scatter](pause-cannot-save-a-finished-scatter.md) | fixed |
| [A pause that had found no room was not tried again when room was freed](pause-is-not-retried-when-room-is-freed.md) | fixed |
| [The beam's correction is wrong for Q and U that rotate within the band](pb-of-a-rotating-q.md) | a stated limit remains |
| [A branch with plain solves dropped its parent's sources outside, and diverged](plain-branch-drops-sources-outside.md) | fixed |
| [The plan of a cube needed a fence](plan-of-a-cube-needs-a-fence.md) | fixed |
| [`--parang` kept the north of the pointing, and turned data twice](polarisation-keeps-the-old-north.md) | fixed |
| [After a power cut during an OSD's removal, no OSD came up](power-cut-during-a-removal-stops-the-store.md) | fixed |
| [A predict of opposite sources missed 1e-6 in silence](predict-of-opposite-sources-misses-silently.md) | fixed |
| [A predict of one field gave the others a model of 0](predict-zeroes-the-calibrators-model.md) | fixed |
| [A Python export failed under a default timeout for sockets](python-export-fails-under-a-default-timeout.md) | fixed |
| [Sound sets were refused for rows or units that do not matter](pyuvdatas-sets-are-refused.md) | fixed |
| [An invert with `--parang` that 61a1122a had accepted kept the old north](queued-parang-keeps-the-old-north.md) | fixed |
| [A predict that the last release had accepted was not checked](queued-predict-of-the-last-release-misses-silently.md) | fixed |
| [A raylet could kill another program that had taken a dead worker's id](raylet-kills-a-reused-id.md) | fixed |
| [A source just outside a rectangle was neither cleaned nor subtracted](rectangle-keeps-a-source-outside.md) | fixed |
| [Refinements ignored --reference and --min-baselines](refinements-ignore-reference-and-min-baselines.md) | fixed |
| [An ionosphere passed for a flare, and dimmed sources in silence](refraction-passes-for-a-flare.md) | a stated limit remains |
| [A model that was refused half way kept its owner's quota](refused-model-holds-the-quota.md) | fixed |
| [A region that crosses the image's edge fails the run](region-across-the-edge.md) | fixed |
| [A regrouped copy forgot how its original was ingested](regrouped-copy-forgets-its-ingest.md) | fixed |
| [A self-calibration that gave its gains up still wrote their image](rejected-image-keeps-its-name.md) | fixed |
| [The mean of planes that cancel kept their rounding](remainders-of-planes-were-zero.md) | fixed |
| [An exported residual was not the run's](residual-is-not-the-runs.md) | fixed |
| [A clean that was submitted while a node restarted got a flat model, or was refused](restart-at-submission-flattens-a-clean.md) | fixed |
| [A restart at submission flattened a following clean](restart-at-submission-flattens-a-following-clean.md) | fixed |
| [A run that was planned late depended on which nodes were up](restart-at-the-seal-changes-a-following-run.md) | fixed |
| [A restore failed if etcd had a disk of its own](restore-fails-if-etcd-has-its-own-disk.md) | fixed |
| [A restored run that followed an ingest failed, if the ingest was open in the backup](restored-follower-fails-before-the-seal.md) | fixed |
| [A restored run said that the store had damaged its checkpoints](restored-run-blames-the-store.md) | fixed |
| [Two ways of restoring revived revoked tokens](restores-revive-tokens.md) | fixed |
| [A bright point hid a faint subtracted source from a mosaic's check](ripples-hide-a-source-from-a-mosaic.md) | a stated limit remains |
| [In a rolling upgrade, a node dropped an option, and the run completed with a wrong image](rolling-upgrade-drops-fields.md) | fixed |
| [Rounded gains err alike in all of a baseline's samples](rounded-gains-err-alike-along-a-row.md) | fixed |
| [Regions in a file of settings moved with the phase centre](saved-regions-move-with-the-centre.md) | fixed |
| [A scrub or a backup upgraded the catalog, which its own release then refused](scrub-and-copy-upgrade.md) | fixed |
| [A self-calibration against a useless model failed in its last step](selfcal-divides-by-zero.md) | fixed |
| [A command replaced the H5parm that its own export needed](selfcal-overwrites-the-h5parm-that-it-needs.md) | fixed |
| [The printed settings of a dynamic spectrum or a regrouping could not be used](settings-do-not-repeat-a-dynspec.md) | fixed |
| [A settings file carried a list's drawing to data that it did not suit](settings-reuse-a-drawn-list.md) | fixed |
| [Printed settings turned a self-calibration's thresholds back on](settings-turn-thresholds-back-on.md) | fixed |
| [Four silent nodes at the head of the list stopped a client, although others answered](silent-nodes-stop-a-client.md) | fixed |
| [A slack of a quarter refused runs that fit](slack-refuses-runs-that-fit.md) | fixed |
| [A clean that diverged slowly gave its worst image](slow-divergence-is-kept.md) | fixed |
| [Cleaning followed the noise down](small-image-is-cleaned-below-its-noise.md) | fixed |
| [With four copies or more, small objects were acknowledged on three](small-objects-on-three-copies.md) | fixed |
| [A deeply cleaned cube held every gridder, and another user's tiny run did not start](small-run-waits-for-planes.md) | fixed |
| [Cleaned snapshots drew a variable source at a constant flux](snapshots-restore-a-constant-outside-source.md) | fixed |
| [A solve judged its model by channels that were not selected](solve-judges-a-model-by-unselected-channels.md) | fixed |
| [A sparse H5parm reached 12 days past its last solution](sparse-h5parm-reaches-beyond-its-end.md) | fixed |
| [Aligning uneven channels smeared a line](spectral-frame-smears-uneven-channels.md) | fixed |
| [A steady jet on a line of antennas was taken to vary, and good gains were given up](steady-jet-is-taken-to-vary.md) | fixed |
| [Thinning dropped whole dumps of a large array](thinning-drops-whole-dumps.md) | fixed |
| [A flood of fences could fill a nearly full etcd](flood-of-fences.md) | fixed |
| [A column in TiledCellStMan is called damaged](tiled-cells-are-called-damaged.md) | fixed |
| [Times in TAI were labelled UTC](times-in-tai-are-labelled-utc.md) | fixed |
| [With an erasure code, one unfinished write kept a site from healing](torn-coded-write-leaves-site-unhealthy.md) | fixed |
| [A transmitter's interference passes for sky, and is put back for the final clean](transmitter-passes-for-sky.md) | a stated limit remains |
| [After an orderly shutdown, two empty disks left sealed data unreadable](two-empty-disks-after-a-shutdown-strand-data.md) | fixed |
| [An undecided transmitter cost a run its gains and a true flare, with a false warning](undecided-transmitter-costs-the-gains.md) | fixed |
| [A monitor with a damaged database crashed for ever](unreadable-monitor-is-never-refilled.md) | fixed |
| [An image's error was estimated from only a third of its channels](unscored-channels-hide-an-images-error.md) | fixed |
| [Another window changed how a model was aligned](unselected-window-changes-an-aligned-model.md) | fixed |
| [Uploads that were sent at once passed their owner's quota](uploads-at-once-pass-the-quota.md) | fixed |
| [The viewer misnumbered a rectangle's pixels, and rounded fine positions](viewer-misplaces-pixels.md) | fixed |
| [The viewer's chart named the wrong pixel of a rectangle](viewer-names-the-squares-pixel.md) | fixed |
| [CASA's virtual model hid the column that a predict wrote](virtual-model-hides-the-column.md) | fixed |
| [Visibilities could be written under a reserved name](visibilities-under-a-reserved-name.md) | fixed |
| [A waiting run's orphans stopped another run for as long as it waited](waiting-runs-orphans-stop-another.md) | fixed |
| [A job with `--weights-from SIGMA` reused an ingest by `WEIGHT`](weights-from-sigma-reuses-the-other-ingest.md) | fixed |
| [Multiscale cleaning diverged in fields of 30 degrees](wide-field-gaussians.md) | fixed |
| [A wider clean with another run's gains did not list its brightest source](wider-clean-lacks-its-brightest-source.md) | fixed |
| [A run withheld its progress, and said that it had lost none](withheld-progress-with-none-lost.md) | fixed |

## Found since 513317c5

| bug | state |
|---|---|
| [Something killed a new head during the full suite](a-stray-kill-fails-a-test.md) | partly fixed |
| [Averaged files were said to overlap, and their gains were refused with advice that failed](averaged-data-are-refused.md) | a stated limit remains |
| [etcd answered a commit of comparisons alone from stale state](comparisons-alone-may-be-stale.md) | fixed |
| [An automatic mask and threshold never ended in a crowded field](crowded-clean-never-ends.md) | fixed |
| [Self-calibration diverged on a steady, crowded sky](crowded-sky-diverges.md) | a stated limit remains |
| [An H5parm amplified a dead antenna's noise, and its weights stayed](dead-antenna-keeps-its-weights.md) | fixed |
| [A shifted run failed on an east-west array whose sub-bands were pushed in turn](east-west-chunks-fail-a-shifted-run.md) | fixed |
| [A finished table of gains had other bytes on a node with another processor](gains-differ-between-processors.md) | fixed |
| [`ingest --gains` crashed if it used several processes](h5parm-crashes-a-parallel-ingest.md) | fixed |
| [An H5parm's direction was chosen in silence, and could be the wrong one](h5parm-direction-is-guessed.md) | fixed |
| [A plane's header over HTTP did not say that it had no data](header-over-http-lacks-its-notes.md) | fixed |
| [An ingest read every row's labels for each window](ingest-reads-every-row-for-each-window.md) | fixed |
| [Large puts to S3 carried a header that their requests do not define](large-s3-puts-carry-an-undefined-header.md) | fixed |
| [The fix for crowded skies cost the true run its spectrum](overlaps-cost-the-true-run-its-spectrum.md) | fixed |
| [A source list's Q, U and V were dropped in silence](polarised-list-is-predicted-unpolarised.md) | fixed |
| [A change of C++ mixed two methods in one run, and a changed comment restarted it](rules-miss-native-code.md) | fixed |
| [Sisco columns could not be replaced, and were decompressed again and again](sisco-columns.md) | a stated limit remains |
| [Spectral indices are too flat](spectral-indices-too-flat.md) | a stated limit remains |
| [Unlike processors lost rows of a shifted run, and served uninitialised memory](unlike-processors-lose-rows-of-a-shifted-run.md) | fixed |
| [The journey's meter subtracted traffic that a busy site had not sent](meter-subtracts-probes-that-were-not-sent.md) | fixed |
| [A paused fork server outlived its worker](paused-fork-server-outlives-its-worker.md) | fixed |
| [Small arrays ended with more error than the release gave them](small-arrays-take-short-steps.md) | partly fixed |
| [A test asked Ceph's monitors once, while they might be electing a leader](test-asks-monitors-during-an-election.md) | fixed |
| [A test gave the API half a second to notice 64 closed connections](test-races-the-return-of-upload-room.md) | fixed |
| [A repair swung the sky to and fro](a-repair-swings-the-sky.md) | fixed |
| [A test of a silent head raced the leader's patience](a-test-races-the-leaders-patience.md) | fixed |
| [A slow trend hid a faint flare](a-trend-hides-a-flare.md) | fixed |
| [A deep multiscale clean erred more on extended sources than the release](multiscale-left-noise-under-gaussians.md) | fixed |
| [Work that a busy pool was offered kept its arrays](offers-keep-their-arrays.md) | fixed |
| [One sick node shielded another that could not write](one-sick-node-shields-another.md) | fixed |
| [Marks that rivals left passed for a restore](rivals-marks-pass-for-a-restore.md) | fixed |
| [An adopted pass wrote lost facets again while it was still checking its room](an-adopted-pass-outruns-its-check.md) | fixed |
| [The trap at a checkpoint's commit never sprang](a-trap-that-never-sprang.md) | fixed |
| [A cube counts fewer samples off the grid than a plain invert](a-cube-counts-fewer-off-the-grid.md) | fixed |
| [A late comparison passed the limit on reads](a-late-comparison-passes-the-limit-on-reads.md) | fixed |
| [A direction with no solutions took away all of an H5parm's gains](a-dead-direction-takes-away-all-gains.md) | fixed |
| [The catalogue's Gaussians were too wide for sources that share an island](catalogue-widens-neighbours.md) | fixed |
| [One probe in a null slowed a run thirty times](one-probe-in-a-null-slowed-a-run-thirty-times.md) | fixed |
| [A bright point half-way between two pixels was restored with ripples](ripples-around-a-point-between-two-pixels.md) | fixed |
| [Two new tests could fail by chance](two-tests-could-fail-by-chance.md) | fixed |

## Found since 6f4d27a4

| bug | state |
|---|---|
| [A dead antenna is kept beside a bright source](a-bright-source-hides-a-dead-antenna.md) | partly fixed |
| [A sound night from a more compact array is brightened as it joins a field](a-compact-night-is-brightened.md) | fixed |
| [Beside a flagged window, a clean fitted flat spectra](a-flagged-window-flattens-spectra.md) | fixed |
| [One flagged window spoilt a clean's residual and its predict](a-flagged-window-spoils-the-residual.md) | fixed |
| [Beside a flagged window, a narrow one leaves false lines in very deep data](a-narrow-window-keeps-false-lines.md) | fixed |
| [Adding a night changed the deep field's fluxes and spectra](a-night-moves-the-deep-flux-scale.md) | fixed |
| [A node that answered pings, but could not work, stopped every run](a-node-that-cannot-work-looks-healthy.md) | fixed |
| [An ingest ended in five seconds if a proxy answered 404 while its node restarted](a-proxys-404-ends-an-ingest.md) | fixed |
| [An S3 gateway that answers a bare 404 stops runs, although another is sound](a-proxys-404-stops-runs.md) | fixed |
| [A self-calibration that is submitted while a node restarts gets no screens](a-restart-costs-a-run-its-screens.md) | fixed |
| [A run was blamed for workers that the cluster had retired](a-run-is-blamed-for-retirements.md) | fixed |
| [A run that planned slowly could never be submitted](a-run-that-plans-slowly-cannot-be-submitted.md) | fixed |
| [A worker with a slow link cut off callers that were reading](a-slow-uplink-cuts-off-callers.md) | fixed |
| [A download whose reader had stopped was never closed](a-stalled-download-is-never-closed.md) | fixed |
| [A commit that was too large for a site's own etcd passed for an outage](a-stock-etcd-is-called-out-of-reach.md) | fixed |
| [Another account could stop the commands of a user who runs no service](a-stranger-stops-commands.md) | fixed |
| [With a wrong model and true errors, a dimmed image is called good](a-wrong-model-hides-true-errors.md) | fixed |
| [A right image was said to have fluxes 95% too low](a-wrong-model-passes-for-errors-of-gain.md) | fixed |
| [Adding a night deleted a maser](adding-a-night-deletes-a-line.md) | fixed |
| [Under `ulimit -v`, a command with no service never ended](address-limit-hangs-a-command.md) | fixed |
| [The read that makes a residual exact passed `--max-reads`](an-exact-residual-passes-max-reads.md) | fixed |
| [An ingest on a slow link kept it full, and stored almost nothing](an-ingest-on-a-slow-link-never-ends.md) | fixed |
| [An installed wheel could not ingest](an-installed-wheel-never-ingests.md) | fixed |
| [Another program's H5parm was trusted](another-programs-h5parm-is-trusted.md) | fixed |
| [Beyond 128 spectral windows, a bandpass's bins ignore their edges](bins-cross-the-edges-of-many-windows.md) | fixed |
| [`--bits` rounds far above the noise beside several bright sources](bits-drown-a-field-with-bright-sources.md) | partly fixed |
| [`--bits` rounded a continuum to zero beside a maser](bits-erase-the-continuum-beside-a-maser.md) | fixed |
| [With no service, a cancelled regrouping's name stayed taken](cancelled-copy-keeps-its-name.md) | fixed |
| [A sender of a changed file added chunks before it found the change](changed-file-fills-a-shards-gaps.md) | fixed |
| [With no service, a command failed if its standard error was closed](closed-stderr-stops-a-command.md) | fixed |
| [`--compare-with` refused or misread catalogues that the release read](compare-with-loses-catalogues.md) | fixed |
| [`--compare-with` took the wrong frequency, or matched nothing](compare-with-takes-the-wrong-frequency.md) | fixed |
| [`copy --from` wrote a deleted observation back into the store, for good](copy-from-brings-back-a-deleted-observation.md) | fixed |
| [One damaged object of outliers' shares fails a run, and a scrub does not see it](damaged-shares-fail-a-run.md) | open |
| [A bad card in a UVFITS file gives a traceback](damaged-uvfits-header-gives-a-traceback.md) | fixed |
| [A dead antenna drowned an image, by most routes](dead-antenna-drowns-an-image.md) | partly fixed |
| [With few channels, the gains jumped to aliases of their delays, and lost the sky](delays-jump-to-their-aliases.md) | fixed |
| [Deltas kept the error of a source that had faded](deltas-keep-the-error-of-a-faded-source.md) | fixed |
| [An earlier client wrote raw data as corrected, and deleted a night's gains](earlier-client-misreads-a-run.md) | fixed |
| [A refracted source at the edge was split, and one part was restored a pixel away](edge-source-is-restored-apart.md) | fixed |
| [An empty `--gains` or `--add-to` was dropped in silence](empty-option-is-dropped.md) | fixed |
| [A large export gave its name to another export's draft](export-publishes-anothers-draft.md) | fixed |
| [Exported data kept the rounding of a peeled source](export-rounds-a-peeled-source.md) | fixed |
| [Our facets gave WSClean twice a flux, the wrong gains, or no image](facets-for-wsclean.md) | fixed |
| [A field's number takes another field of an MSv4](field-number-takes-another-field-of-an-msv4.md) | fixed |
| [With no service, nothing could be deleted once the home's disk was full](full-disk-cannot-be-freed.md) | fixed |
| [Gains were applied without the H5parm beneath them](gains-forget-the-h5parm-beneath-them.md) | fixed |
| [The gains of too small a sample dimmed every flux](gains-of-a-sample-dim-the-sky.md) | fixed |
| [Building the index filled a nearly full etcd, so that nothing could be deleted](index-fills-a-nearly-full-catalog.md) | fixed |
| [An MSv4 whose conversion was interrupted is imaged as whole](interrupted-conversion-is-imaged-as-whole.md) | fixed |
| [An interrupted export wrote into another of the user's files](interrupted-export-overwrites-a-file.md) | fixed |
| [Over 512 antennas could fail to start from the true model](large-array-cannot-start-from-a-model.md) | fixed |
| [A self-calibration of very large chunks killed its gridders for memory](large-chunks-pass-the-gridders-cap.md) | fixed |
| [A large H5parm lost its channels](large-h5parm-loses-channels.md) | fixed |
| [Large Zarr chunks take a sender past its memory](large-zarr-chunks-pass-the-senders-memory.md) | open |
| [An MSv4's own account of its arrays is ignored](msv4-layout-is-assumed.md) | fixed |
| [The memory that a refusal named was not enough](named-memory-is-not-enough.md) | partly fixed |
| [Nights disagreed on a source outside the model](nights-disagree-on-a-source-outside.md) | fixed |
| [`delete --older-than` deleted an observation that a remaining run had read](older-than-deletes-what-a-run-read.md) | fixed |
| [One sample of 1e30 hung a clean](one-wild-sample-hangs-a-clean.md) | fixed |
| [With no service, a job could not mend its file's damaged chunk](own-service-cannot-mend-a-file.md) | fixed |
| [Paging gives a run twice if it ends between two pages](paging-gives-a-run-twice.md) | open |
| [A predict with gains added the sources of another model](predict-adds-another-models-sources.md) | fixed |
| [A replaced machine that comes back keeps evicting its successor](replaced-machine-evicts-its-successor.md) | fixed |
| [`site restore` wrote the present format's records into an earlier catalog](restore-mixes-two-formats.md) | fixed |
| [Behind an ionosphere, images that met every aim were called poor](rings-make-a-sound-image-poor.md) | partly fixed |
| [Large objects on S3 lost their encryption, failed, or were sent again whole](s3-had-a-second-client.md) | fixed |
| [A rough screen was applied 14% from its direct sum](screen-errs-by-over-2-percent.md) | fixed |
| [Senders that started together refused each other until half gave up](senders-that-start-together-give-up.md) | fixed |
| [Two machines that shared a home overwrote each other's commits](shared-home-loses-commits.md) | fixed |
| [A step was committed with outliers' shares that only a stale mount had](shares-in-a-copy-are-committed.md) | fixed |
| [Outliers' shares passed a run's room and its owner's quota](shares-pass-a-runs-room.md) | partly fixed |
| [Short memory dropped the kernel against aliases](short-memory-lets-aliases-in.md) | fixed |
| [With every link slow, a run destroyed its own work](slow-links-everywhere-stop-a-run.md) | partly fixed |
| [A run with no ionosphere was told that it had lost 45% of its peaks](smeared-warning-without-an-ionosphere.md) | fixed |
| [Sound antennas with small gains were dropped as dead](sound-antennas-are-dropped-as-dead.md) | fixed |
| [With no service, a run whose command had ended was shown at work](stopped-run-is-shown-at-work.md) | fixed |
| [Parts of the recipe for deep fields were dropped or refused](the-recipe-for-deep-fields-is-refused.md) | fixed |
| [A large array gave up its true gains, and called the dimmed image good](true-gains-given-up.md) | fixed |
| [True gains of 70 degrees passed for divergence](true-gains-pass-for-divergence.md) | fixed |
| [A truncated chunk of an MSv4 is imaged as garbage, or crashes the command](truncated-msv4-chunk-is-imaged.md) | fixed |
| [A UVFITS file that has lost its last table is imaged at RA 0, Dec 0](truncated-uvfits-is-put-at-ra-0.md) | fixed |
| [Absurd numbers were accepted, and failed later or gave a traceback](unusable-numbers-are-accepted.md) | fixed |
| [One user's unfinished uploads can fill etcd through the index](uploads-grow-the-index.md) | open |
| [The verdict counted the wrong samples](verdict-miscounts-the-samples.md) | fixed |
| [WSClean miscounts pixels on some borders, and refuses facets beyond its image](wsclean-and-the-borders-of-facets.md) | open |
| [A faded source in a given model moved the whole sky onto itself](a-faded-source-moves-the-sky.md) | partly fixed |
| [A sound night whose short baselines saw halos was dimmed as it joined a field](a-night-that-sees-halos-is-dimmed.md) | fixed |
| [`--bits 10` gave 20 bits to plain noise with scattered flags](bits-store-plain-noise-at-20-bits.md) | partly fixed |
| [A bright point at an edge was restored with the ringing of its model](edge-point-rings-when-restored.md) | partly fixed |
| [The fit of diffuse sources subtracted a round's first points twice](the-diffuse-fit-saw-points-twice.md) | fixed |
| [A model whose fainter sources were a pixel out lost its sound gains](a-model-a-pixel-out-loses-its-gains.md) | fixed |
| [A night on the wrong scale keeps it, if its sources have halos that the field resolves out](halos-hide-a-wrong-scale.md) | open |
| [Behind a strong screen, the short schedule leaves more beside some bright points](the-short-schedule-leaves-more-beside-close-points.md) | open |
