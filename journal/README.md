# The journal

One file for each decision: the problem and how we knew, the options with their numbers, the choice,
and what we guessed wrong.

| | |
|---|---|
| **Bugs** | [one page each](bugs/README.md) |
| **Since 6f4d27a4** | [our own HTTP server](own-http-server.md), [deadlines](deadlines.md), [slow links everywhere](slow-links-everywhere.md), [gains that undo dimming](dimming.md), [the errors of a clean](errors-of-a-clean.md), [what gains state](what-gains-state.md), [the promises at format 7](promises-at-format-7.md), [open reports](open-reports.md), [upgrading to 6f4d27a4](upgrading-to-6f4d27a4.md) |
| **Speed, since 6f4d27a4** | [one schedule](one-schedule.md), [the screens' squares](squares-eight-at-a-time.md), [gains on each node](gains-on-each-node.md), [dealt sums](dealt-sums.md), [a generated table](generated-table.md), [planning on several cores](planning-on-several-cores.md), [starved hosts](starved-hosts.md), [the finishing of passes](finishing-passes.md), [cheaper rounds](cheaper-rounds.md); and what they gave [on real machines](the-short-schedule-on-real-machines.md), [in the true run](the-true-run.md), and [to the promises](promises-after-the-speed-work.md) |
| **Since 513317c5** | [the new packages and format 6](format-6.md), [five seams](seams.md), [the native build](native-build.md), [the suite's schedule](suite-schedule.md), [one page of limits](limits.md), [a review of the fixes](review-of-wrong-answers.md), [a review of format 6](review-of-format-6.md), [what the rehearsal left out](true-pass.md), [the standing benchmarks](standing-benchmarks.md), [upgrading to 513317c5](upgrading-to-513317c5.md) |
| **Speed, since 513317c5** | [calls over streams](streams.md), [one read and then deltas](deltas.md), [a wider sample in place of repairs](wider-sample.md), [coarse kernels](coarse-kernels.md), [one store for a model's terms](one-store.md), [directions by a carrier](carrier.md), [finishing a step](finishing-steps.md), [a predict's fixed seconds](predicts-fixed-seconds.md), [writing columns](writing-columns.md), [what an upload costs](checking-uploads.md), [the way out](exports.md), [rounded chunks](rounded-chunks.md), [fast minor cycles](fast-minor-cycles.md), [steered planes](steered-planes.md), [beside other programs](beside-others.md), [screens](screens.md), [a review of streams and writes](review-of-streams-and-writes.md), [one of deltas and kernels](review-of-deltas-and-kernels.md), [the promises with streams](promises-with-streams.md), [fewer bytes between machines](fewer-bytes.md), [thin lattices](thin-lattices.md), [idle cores](idle-cores.md), [faint fluxes](faint-fluxes.md), [one grid for a small plane](one-grid.md), [screens on vast images](screens-on-long-rays.md), [an index of history](history.md), [a slow leader](slow-leader.md), [a review of the index and uploads](review-of-the-index-and-uploads.md), [one of packing and lattices](review-of-packing-and-lattices.md), [one of bands and new features](review-of-bands-and-new-features.md), [one of shared reads and packed tiles](review-of-shared-reads-and-packed-tiles.md), [the promises with the index](promises-with-the-index.md), [with shared reads](promises-with-shared-reads.md), [the figures beside the release](speed-since-513317c5.md) |
| **Where the time goes** | [a self-calibration on 64 machines](where-the-time-goes.md), [whole commands on 32 cores](whole-commands-on-32-cores.md), [a gridder](gridders-limits.md); and what followed: [fewer passes](fewer-passes.md), [packed tiles and quicker finishing](packed-tiles.md), [a sparse model as a list](listed-components.md), [shared reads](shared-reads.md), [even ends of passes](even-ends.md), [a band for each facet](shifted-bands.md), [twelve taps](twelve-taps.md) |
| **Since 61a1122a** | [format 5](format-5.md), [a run's description](run-description.md), [checked predicts](checked-predicts.md), [one admission](one-admission.md), [the site's quorum](quorum-of-the-site.md), [mixed disks](mixed-disks.md), [one account of the room](one-account.md), [late campaigns](late-campaigns.md), [self-calibration beside the releases](selfcal-beside-the-releases.md), [models in a frame](models-in-a-frame.md), [sources that gains subtract](sources-that-gains-subtract.md), [changing skies](changing-skies.md), [what the fixes cost](cost-of-the-fixes.md) |
| **The transform** | [padding and window](padding-and-window.md), [precision](precision.md), [the error budget](accuracy-budget.md), [w-planes](w-planes.md) |
| **Its speed** | [the baseline](baseline.md), [rows in single precision](rows.md), [towers](towers.md), [sparse towers and crowded tiles](sparse-towers.md), [the kernel's width](kernel-width.md), [condensing](condensing.md), [gridding along rays](rays.md), [the inner loops, and a ninth tap](inner-loops.md), [a lattice that is never stored](swept-lattice.md), [units](units.md), [units in polar terms](polar-units.md), [every run behind the figures of 111f88ec](figures-at-111f88ec.md), [whole runs against it](against-111f88ec.md), [beside the releases, ducc0 and WSClean](beside-the-releases.md), [removed benchmarks](removed-benchmarks.md) |
| **A pass** | [a lean service](lean-service.md), [the fixed seconds of a short pass](short-passes.md), [superseded figures](superseded-figures.md), [pull against push](pull-against-push.md), [the exchange alone](exchange.md), [what a predict waits for](predict-waits.md), [packing its results](packed-predictions.md), [packing for a local disk](packing-for-a-disk.md), [the last profiles](last-profiles.md), [stragglers and suspects](stragglers-and-suspects.md), [replay](replay.md), [admission](admission.md), [forty users](sharing.md), [a hostile user](hostile-user.md), [keeping finished facets](finished-facets.md), [one table of failures](one-table-of-failures.md) |
| **Imaging** | [cubes](cubes.md), [mosaics](mosaics.md), [polarisation](polarisation.md), [lines and flares in cubes](line-science.md), [flares of steady sources](flaring-sources.md), [nights in one frame](spectral-frames.md), [a pixel's spectrum](pixel-spectra.md), [runs of several steps](steps.md), [operations and workflows](operations-and-workflows.md), [weights, the beam and residuals](weighting.md), [cleaning](cleaning.md), [a sky with a spectrum](spectra.md), [joined minor cycles](joined-cleaning.md), [crowded fields](crowded-fields.md), [diffuse flux](diffuse-flux.md), [model and residual in the workers](resident-tiles.md), [cleaning that repeats](repeatable-cleaning.md), [direct sums](direct-sums.md), [a verdict on every image](verdict.md), [adding a night to a deep image](deep-fields.md) |
| **Calibration** | [solving for gains](gains.md), [a chain of gains, outliers and directions](gain-chain.md), [the cycles of self-calibration](selfcal.md), [a recipe for real skies](recipe.md), [doing no harm to real data](do-no-harm.md), [a trial of random cases](no-harm-trial.md), [how much it reads](passes.md), [extended skies](balanced-solves.md), [centring the sky](centring.md), [steady errors and the sky's place](steady-errors.md), [points between pixels](between-pixels.md), [points on the edge](points-on-the-edge.md), [a readable self-calibration](readable-selfcal.md), [the survey of the sky](sky-survey.md), [its known misses](known-misses.md), [gradual outliers](gradual-outliers.md), [one sweep over a chunk](one-sweep.md), [sky among the outliers](sky-among-outliers.md), [the flux of lines and flares](flux-of-lines-and-flares.md), [restoring lines and flares](restored-transients.md), [flares on strips](flares-on-strips.md), [faint flares on east-west arrays](flares-on-ridges.md), [flares on few antennas](flares-on-few-antennas.md), [where the PSF and the box end](cut-psf-and-edges.md), [tight limits on reads](tight-limits.md), [the schedule of a large array](schedule.md), [the noise at ingest](noise-at-ingest.md), [halos behind a screen](halos.md), [all the directions of an H5parm](regions.md), [realistic skies and a peer](selfcal-measured.md) |
| **Real data** | [wrong answers that exited 0](wrong-answers.md) |
| **Nodes** | [starting Ray](starting-ray.md), [failover](failover.md), [losing a node in seconds](quick-failover.md), [slow machines and repeated faults](slow-and-repeated-faults.md), [timing links](timing-links.md), [a node that has just come back](returning-nodes.md), [losing a machine at 65,536 pixels](losing-large-facets.md), [the last trials of recovery](last-recovery-trials.md), [commands without a service](commands-without-a-service.md), [the API under load](api-back-pressure.md), [status calls and fixed seconds](status-latency.md), [required fences](required-fences.md), [responses to faults](responses-to-faults.md) |
| **Ways in** | [the viewer's pyramid](viewer-pyramid.md), [cut-outs and the client for notebooks](notebooks.md), [units, suggestions, settings and the site](options.md), [a new user's walk](new-user.md), [from a file to an image in one command](one-command.md) |
| **Operators** | [draining, metrics, and the recipes that were run](operators.md) |
| **Security** | [locking every port](security.md) |
| **Tests** | [a short check, and a shorter suite](test-loop.md) |
| **Words** | [docstrings and names that a stranger can read](plain-words.md), [the earlier changelog](changes-before-format-4.md) |
| **Storage** | [catalogs](catalog-backends.md), [restarting and restoring etcd](etcd-restarts.md), [chunks](chunk-storage.md), [the stored form](stored-form.md), [regrouping](regrouping.md), [SeaweedFS](seaweedfs.md), [Ceph](ceph.md), [the nodes' caches, and small receipts](chunk-cache.md), [racks](racks.md), [five voters](five-voters.md), [releases of etcd and Ceph](server-releases.md), [whole writes](whole-writes.md), [generations of restores](generations.md), [format 4](format-4.md), [room and intents](room-and-intents.md), [one commit for an upload](one-commit-an-upload.md), [compact weights](compact-weights.md) |
| **Data in and out** | [reading Measurement Sets](measurement-set-blocks.md), [gathering rows](gathering-rows.md), [many senders](many-senders.md), [ingest requests](ingest-requests.md), [ingest on many cores](ingest-on-many-cores.md), [times, antennas and MSv4](rows-times-and-antennas.md), [selections and sub-bands](selection.md), [writing MODEL_DATA](model-column-swap.md), [corrected data, weights and flags](corrected-data.md), [killing exports](export-trial.md), [H5parms, source lists and UVFITS](other-programs.md), [shifting the phase centre, and rectangles](phase-shift.md), [the simulator](simulator-speed.md), [input in time order](time-order.md), [`karoo`'s chunks before that](karoo-chunks.md), [exports of one column](one-column-exports.md), [cut-outs and the catalogue's errors](delivery.md), [overlapping data](overlapping-data.md), [ordinary files](ordinary-files.md), [dumps](dumps.md), [full links](full-links.md), [following an ingest](following.md) |
| **At scale** | [the large runs on true input](large-runs.md), [from 4 to 64 machines](four-to-sixty-four-machines.md), [why a predict on five machines was slow](writing-to-a-busy-store.md), [those before it](scaling-before-time-order.md), [65,536 pixels, 64 nodes and 500](scaling.md), [reading from S3](reading-from-s3.md), [slow checkpoints](slow-checkpoints.md), [the coordinator's load](coordinator-load.md), [completing runs on 500 machines](five-hundred-machines.md), [the tail of their passes](tail-on-500-machines.md), [memory after facets move](memory-after-moves.md), [accepting the true run](accepting-the-true-run.md), [units of one sub-band](units-of-one-sub-band.md), [planning on workers](planning-on-workers.md), [pacing the coordinator](pacing.md), [the rehearsal](rehearsal.md), [shards](shards.md), [faults in the true run, and upgrades](uptime.md), [a self-calibration on 32 machines](selfcal-on-32-machines.md), [what it keeps, and its progress](what-a-run-keeps.md), [a thousand nodes](a-thousand-nodes.md), [the streams on separate machines](streams-on-separate-machines.md), [a day on them](a-day-on-separate-machines.md), [a run behind a screen](selfcal-behind-a-screen-on-32-machines.md) |
| **Faults** | [campaigns](fault-campaigns.md), [separate machines](separate-machines.md), [what faults cost](recovery-and-overload.md), [the audit](audit.md), [the promises, checked again](promises-audit.md), [earlier audits](earlier-audits.md), [one driver for real faults](one-fault-driver.md), [campaigns in the simulation](simulation-campaigns.md), [a review of the fault tests](review-of-the-fault-tests.md), [tests that were replaced](replaced-tests.md), [loose ends](loose-ends.md), [bad records and wrong stores](bad-records-and-wrong-stores.md), [what may be deleted](what-may-be-deleted.md) |
