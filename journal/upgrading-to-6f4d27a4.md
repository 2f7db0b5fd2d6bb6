# Upgrading to 6f4d27a4

This was the changelog of that release. Whoever comes from an earlier one must do these steps as well as those of [the present one](../CHANGELOG.md).

## From 513317c5

### Results to make again

513317c5 gave these wrongly, most of them with no warning. [The journal](bugs/README.md#found-since-513317c5) has the size of each error.

| result | if |
|---|---|
| a self-calibration | its field is crowded, or its array has a core or many very short baselines, and it warned of its noise, gave up its gains or diverged. Or it reported a flare beside a bright source, behind an ionosphere |
| a self-calibration, and any light curve or export that used its gains | the core of a jet or a halo varies |
| the residual, `noise` and `dynamic_range` of a deep clean | its field is crowded. They were up to 30 times too good, but the restored image is sound |
| a self-calibration | its data were thinned, its band is narrow and its errors were slight. It could be worse than plain cleaning |
| a self-calibration | a faint flare lies on a bright source. It could be missed, or be a tenth off |
| a restored image | its beam is under 3.2 pixels wide. A very bright point between two pixels could have ripples of 0.4% of its peak |
| a catalogue's `major`, `minor` and fitted errors | sources share an island. Points were listed as 1.41 beams wide |
| spectral indices | always: they were too flat by about 0.1. The new map is 20 to 40% coarser |
| a cube with `--fit-order` | an unnamed line touches an end of the band |
| a cube's `off_grid` | it has flagged rows, which were not counted. Its images are right |
| any job with another program's H5parm | that has several directions and none was named, or has unflagged amplitudes near 0 |
| a `MODEL_DATA` from a source list | the list has Q, U or V, which were left out |
| a cube or dynamic spectra with `--centre`, or chunks that were read from such a predict before it failed | the cluster's processors were unlike |
| a plane's model that was fetched with `fits-header` | it lacks its borders, or the note that it had no data |

### Jobs

| change | what to do |
|---|---|
| Another program's H5parm of several directions no longer means the nearest one. `invert` and `predict` [apply them all](../docs/formats.md#all-its-directions), and an ingest refuses it. | For one direction, give `--gains g.h5:FIELD`. If an earlier, sharded ingest named none, finish it without `--shard`. |
| An H5parm's amplitudes scale the weights, as with DP3's `updateweights`. | For the old images, or to resume an earlier ingest, give `ingest --no-scale-weights`. |
| A predict of a source list with Q, U or V is refused. | Give `--stokes I`. |
| `--auto-mask` and `--auto-threshold` stop at the image's noise, which the statistic `noise` now gives. | For the residual's own, read `residual_noise`. |
| `GET /runs/ID/last-pass` gives one object, `rejection`, in place of five fields. | Upgrade clients, since an earlier one stops with "outliers: field required" when it exports such a run's data. |
| `skyfacet runs` has the column `verdict`, after `state`. A clean also writes `NAME-quality.json`, and prints its verdict last. | In scripts, use `--json`. |
| In large runs, a residual that only steers later cleaning or solving may be less exact. Its `tolerance` and `TOLERANC` say by how much. Every final image is still within 1e-6, but a large cleaned plane may have a slightly different model. | For exact cycles throughout, give `--exact-cycles`. |
| Large cleans go on by [deltas](../docs/cleaning.md#deltas), which read no visibilities. Outliers are then judged once, by the product `outliers-model`. | The same. |
| With 256 antennas or more, self-calibration usually solves only on a sample, and reads all the data once. Only that sample is searched for faint lines and flares. | The same. |
| With 82 antennas or more, self-calibration solves a screen for each antenna if the bright sources show one. It is a part of the gains, and is applied to within 2% of its effect. | To do without, give `--no-screens`. |

You may also notice these changes:

- Self-calibration warns if sources have lost over 3% of their peaks, if the model has absorbed errors, or if sources leave no sky in which to measure the noise. A solve with directions takes more memory, and a faint flare costs about five more reads.
- `--multiscale` on one band uses Clark's method if the far sidelobes are under 2%. It is much faster, and its model differs a little.
- A run that has no read left under `--max-reads` to compare its gains with cleaning alone warns that they are unproven, and no longer passes the limit.
- Lists of runs and observations are streamed, so they have no `Content-Length`. A waiting run's `place` is given only for the first 200.
- A predict's `exchanged_bytes` leaves out a sparse model, so it may be 0.
- A command with no service starts no Ray or Redis. Its log is `logs/commands.log` in the home.

### New

- A cleaned image has [a verdict](../docs/quality.md), which `--strict` turns into an exit code. `--compare-with` checks it against a catalogue, and every warning has a stable code.
- `invert --gains` may be given for each observation, and `--add-to` [adds nights to a deep image](../docs/deep-fields.md). `selfcal --gains` takes H5parms.
- `ingest --bits N` rounds samples before they are accepted. Ten bits store a third of the bytes.
- An export of a GiB or more goes on after a cut.
- Lists of up to 4,096 sources are summed directly, where that is cheaper than drawing them.
- `predict --gains` gives a model the errors that a run or an H5parm corrects.
- A status has `waiting`, which says why, and `seconds_left`. Lists come in pages from `/pages/runs` and `/pages/observations`. The queue holds 5,000 runs.
- Any simulated preset takes `ionosphere` and `ionosphere_scale`.
- Large runs make fewer passes, and send and store fewer bytes. [The performance page](../docs/performance.md) has their times.

### Sites

Back up the catalog, stop every node, and upgrade them all together. Stored data become format 6 in place, and earlier releases then refuse them.
Upgrade the service before its clients. Most unfinished runs [begin again](../docs/runbook.md#runs-that-begin-again), so let long ones finish first.
The leader then indexes the catalog, which took 96 s for 50,000 runs. A throttled leader now gives way, and each standby keeps a spare process of about 100 MiB.

Run `make install` again, since the native modules have moved and botocore and pyOpenSSL are now needed.
Workers call each other through one more port of each node, `--port-base` plus 6, which is within the documented range. OSDs use tcmalloc if it is installed. On S3, give the bucket a rule that aborts incomplete multipart uploads.

## From an earlier release

Do all of the above, and also [the steps up to 513317c5](upgrading-to-513317c5.md). They list results to make again, and some must be taken **before** upgrading.
