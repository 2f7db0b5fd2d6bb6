# Upgrading to 513317c5

This was the changelog of that release. Whoever comes from an earlier one must do these steps as well as those of [the next](upgrading-to-6f4d27a4.md).

## From 61a1122a

### Results to make again

61a1122a gave these wrongly, most of them with no warning. [The journal](bugs/README.md#found-since-61a1122a) has the size of each error.

| result | if |
|---|---|
| a predict or a subtraction | its model partly cancels, as in Q, U, V or a difference, and 1e-6 matters |
| any run that was given a model | that was a Skyfacet cube's model files, a cube in the LSRK or barycentric frame, or a dirty cube's id. Export such model files again first |
| an image or a mean of sub-bands | it is under a hundredth of its data, 1e-6 matters, and it had `--centre`, over four sub-bands or a clean of joined sub-bands |
| an image with `--gains`, or dynamic spectra with `--gains`, `--subtract` or `--centre` | it is nearly noiseless, is under a tenth of its data, and 1e-6 matters |
| a job whose settings named a source list's upload | its data had another band or longer baselines than the first job's |
| a job from printed settings | they had `--regions`, and the job had another centre. Print them again first |
| CASA's `gaincal` or `uvsub` after `predict --to-ms` | the field had a virtual model, which CASA prefers to the column |
| a deep clean or a self-calibration | it began from a source list |
| a clean with `--gains` | those gains subtract sources outside their image, and the clean had `--centre`, another Stokes parameter or a wider field |
| a self-calibration | its data had interference or a flare in bad weather, it had 64 antennas or more in chunks of whole dumps, one of its `--regions` crossed the image's edge, its image is a rectangle with a bright source just outside, or it is a branch of a run with a line or a flare |
| a self-calibration, and then any light curve, single night or absorption line that used its gains, or its data as corrected with `--no-peel` | the source is among the field's few dozen brightest, or is the core of a jet or a halo. The earlier gains still flatten it |
| snapshots with `--gains` and `--subtract` | they hold a source that those gains subtract as outside their image |
| a deep clean | `--auto-threshold` ended it after two or three major cycles, far above the thermal noise, or it has a very bright point and few antennas |
| a clean of a wide field | its residual is far above the thermal noise. It may have diverged slowly |
| a clean with `--threshold` | its residual's peak is well above that. It could end at three times it |
| an ingest with only Stokes I | it was Hanning-smoothed, and its thermal noise matters |
| a cube | it had `--fit-order` of 2 or more, `--common-beam`, or `--spectral-frame` on uneven channels |
| a cube or dynamic spectra after `--subtract` | `--line-channels` lay at an end of the band or beyond the other channels, or the subtracted self-calibration had large data and warned of faint lines |
| a mosaic | it joined cubes, dirty images, deep cleans, cleans with `--subtract`, runs whose `--gains` subtract a source in the overlap, runs that differ in `--parang` or in their continuum, or Q or U that rotates within the band or lies near a pole |
| fluxes that are corrected for the primary beam | they are negative, rotate or change sign within the band, lie where the beam is under 15% in a band of 30% or more, or used a picture of the beam about another centre |
| a catalogue's errors, or a map of the noise | the clean was deep. The map need only be exported again |
| a catalogue | it has faint or negative sources within a few beams of each other |
| Q and U with `--parang` | the run had `--centre`, or its set was shifted or spans weeks |
| `export --residual` | the run had `--subtract` or `--fit-order`, cleaned only some channels, or warned of faint lines |
| corrected data | a solve's `--outliers` had a model of another scale, or `--copy-to` came from a regrouped copy of an ingest with `--weights-from SIGMA` |
| an H5parm of refined gains | it was exported after its observation had been deleted |
| any job on a file | one job on it had `--weights-from SIGMA`, and another did not, or its `INTERVAL` column or its `FEED` or `ANTENNA` table was edited after an earlier job |
| an ingest | it was of CASA's UVFITS with both sidebands, its times are in TAI, it applied one night's H5parm to several, or it chose an MSv4's field by a name that ends in `_NUMBER` |
| a run that was going | nodes were upgraded one by one, or a node restarted as a followed ingest was sealed |

Run `skyfacet verify` on any run that completed after a restore of the store, since it may lack products. Check the `DATA` or other ingested column of any set to which a regrouped copy's predict was written with `--to-column`.
**`--copy-to` of a set that `msconcat` had joined in frequency overwrote the `WEIGHT` and `SIGMA` of its parts**, and the copy depended on them. Restore those columns from a backup, and copy again. Also repeat the `--copy-to` of a multi-MS, which CASA could not change.

### Sites

Back up the catalog, stop every node, and upgrade them all together: the new nodes wait until the old ones have stopped. Stored data become format 5 in place, and earlier releases then refuse them. Upgrade the service before its clients.
Then restart `site serve` on each storage machine in turn, since an earlier launcher still gives up its vote when its disk fills.

| change | what to do |
|---|---|
| Most unfinished runs [begin again](../docs/runbook.md#runs-that-begin-again), and now so do cubes, dynamic spectra, mosaics, and inverts with `--subtract`, `--parang`, `--centre`, `--taper`, or uniform or Briggs weights. That also happens in a rolling upgrade that changes the numerical code. | Let long ones finish first, to save their work. |
| No late disk is given up. So a site of five no longer returns unaided from a power cut that leaves a machine away. | Start that machine, or an empty one under its name, or vouch for the others as [the runbook](../docs/runbook.md) says. `site status` names it. |
| A voter whose disk is full keeps its seat, and counts as away. | Make room on it. |
| With four copies or more, or three spare parts or more, small objects now wait for as many copies as large ones. | Run `skyfacet site prepare site.toml` once. |
| On Ceph 19.2.6, 20.2.4 or later, the nodes' key is of a sounder kind. | [Replace that key](../docs/ceph.md#security), once every node has such a client. |
| `scrub --trust-store` revokes every user's tokens, and ends each restore of SQLite too. | Issue new tokens after it. |
| `site restore` keeps the catalog that it replaces as `etcd/replaced-TIME`. | Look for it there. |
| After a restore, a run's progress is null until it is complete. | Read the progress of its steps. |
| A leader starts no more gridders than its hard limit on open files allows, at seven files for each node and worker. | Raise that limit if its log says that cores stay idle. |
| On S3, room is kept for accepted work only if the store's capacity is known. | Add `capacity=SIZE` to the store's URL. |
| A run needs [room for its manifests and padding](../docs/queue.md) beside its results. One that outgrows its room or its owner's quota waits, and fails after ten minutes in which no other run was at work. An admin's work must fit too, and is refused unless it does with one major cycle, or for a cube with all its images and scratch. | Make room, or raise the quota. A failed run keeps its finished products. |
| When an API's places for planning or its memory for transfers are full, the youngest work makes way for a newcomer, with 429. | Clients of your own should try again. |
| A run is charged for all that it keeps, including its plans, a following cube's scratch and a cancelled run's drafts. The density of uniform or Briggs weights takes twice the room. | Delete cancelled runs, or raise the quota. |
| Uploads that are sent at once no longer pass a quota. Near its end they may get 503. | Clients of your own should try again. |
| A keyring or a file of secrets that is cut short is refused. | Copy it again. If you wrote it by hand, end its last line. |
| Before Linux 6.15, a node traces one idle thread of each worker, to tell kills from crashes. | Have a debugger leave that thread out. |

### Jobs

| change | what to do |
|---|---|
| A predict shows no progress and no chunk for about its first tenth, and may have a dropped step `coarse-predict`. | |
| A following run that can never fit is refused, and a run that is planned late waits for the nodes that accepted it. | Start those nodes, or submit it again. |
| A following run gives up its batches if an upload that its seal waits for needs their room. It keeps the room for its images from every other ingest, even one that is sent in step with its own, which then gets 503. | Make room, or cancel the run that the refusal names. |
| A product of a run that began again is read only as `earlier-NAME`. A cube's `MFS-` images are read only once it has ended. | Use the names that the run lists. |
| In large data, self-calibration takes one more read if some channels are loud, and four if they hold a line. | |
| A short source list whose signs differ is summed directly, which is slower for large data. | |
| A source list that cancels too far to be drawn to 1e-6, and cannot be summed, is refused. | Predict it in parts. |
| A source list's upload is refused for data beyond the band or the baselines that it was drawn for. | Give the list again. |
| Dynamic spectra with `--gains`, `--subtract` or `--centre` need two thirds more scratch and quota. | Raise a tight quota. |
| With `--line-channels` beyond the other channels, `--subtract RUN` takes the run's new product `extended`. | To subtract the polynomial, export the model and name the file. |
| With such lines, `--continue RUN` is refused if the spectral model that the run went back to has been deleted. | Clean from the start, or from that model. |
| A rotating source in Q or U is blank in `-pb.fits` where the beam hides a part of its band. | Read it from the sub-bands. |
| A shapeless source with deep valleys has several `blended` rows in the catalogue. | Add up their fluxes. |
| A cube that all but cancels may read its data twice. | |
| A clean whose residual grows slowly ends at its best major cycle, with a warning. | |
| A deep clean lists fewer faint sources, since its noise is no longer too low. | |
| `--primary-beam` is refused where it corrects nothing. So are `--line-channels` for `dynspec`, and `--product` and `--cube` for its export. | Leave them out, or give the beam to `export` or `mosaic`. |
| A branch with `--bands` or `refined=false` is refused if its parent subtracts sources outside. A branch obeys its own `--directions` and `--no-outside`. | Give `--no-outside`, or let it refine. |
| These were ignored, and are now refused: `--to-column` without `--to-ms`; `solve --no-normalise` without `--mode amplitude`; `--accuracy` and `--subgrids` for a mosaic or a regrouping; `facets` for a regrouping; a solve's options with `selfcal --cycles 0`; and `--directions` or `--regions` with only plain cycles. | Leave them out. |
| `--subtract` with `--gains` is refused if the model has a source that those gains subtract too, which left its negative. So is `--continue`. | Take that source out of the model, and make such images again. |
| Self-calibration has no default limit on reads. A `--max-reads` that would cost a safeguard is refused, and so is one for data that cannot be thinned. | Give the least that the message names, or leave it out. |
| Self-calibration leaves a source the change of amplitude that all the antennas share, in snapshots, dynamic spectra and jobs on some of its times. A turning beam's change stays too. | Correct light curves for the beam. |
| With 20 antennas or more, self-calibration gives a lone bright source gains of its own. Its neighbours may get light curves of their own, and then count as directions. | Raise `--directions` if you had set it tightly. |
| A self-calibration with a source that varies by over 5% cleans again from the start, which takes four to ten more reads. | |
| Self-calibration's bandpass no longer follows a narrow dip that all the antennas share in mid-band. | Flag such a fault, or remove it with a calibrator. |
| `--reference`, `--min-baselines` and a `--min-snr` above 3 hold for refinements too. | With under five antennas, take `min-baselines` out of files that `skyfacet settings` printed. |
| A mosaic refuses runs that do not show one sky, and 61a1122a's planes that have several channels and span over 0.3%. | Make those cubes again. |
| A mosaic of Q or U is refused if its runs' norths differ enough to cost 0.6% of the polarised flux. | Image them with `--parang` and one `--centre`. |
| A dirty cube is refused as a model, and so is a narrow model whose frame of frequencies cannot be matched to the data's. | Name a run that has cleaned, or give the file its `SPECSYS`. |
| Narrow planes of data in several frames need `--spectral-frame`, which refuses uneven channels. | Give it, and select evenly spaced channels. |
| A set whose `MEAS_FREQ_REF` is 0 or 64 has no frame, and cannot be aligned. | Set it to 5 if the data are topocentric. |
| A beam cube must be within 5% of 1 at the centre of each plane. | Divide it by that value. |
| `--parang` refuses a column that CASA has already turned, and a run's model that has another north. | Leave it out, or make the model about the same centre. |

### Files

| change | what to do |
|---|---|
| `--copy-to` writes 0 under its flags, and not NaN. A clean's residual is NaN in channels that it did not select. | |
| `--residual` refuses a run with `--fit-order`, and a cleaned cube. | Export the residual of the run that was subtracted. |
| `export --size` or `--products image` is refused for a cube that has no single mean. It wrote the first plane. | Name the planes, as in `--products t0000-image`. |
| Skyfacet's own H5parm holds for 12 hours beyond its solutions, or for a day along an unbroken track in one file. | Solve each night by itself. |
| A new `MODEL_DATA` has 1 Jy in the fields that were not predicted, as CASA assumes. | |
| An export to a set is refused for a regrouped copy of several files, or for an earlier release's copy whose original has been deleted. | Make the run on the original. |
| The H5parm of an earlier release's refined gains is refused once their observation has been deleted. | Ingest it again under its name. |
| UVFITS in galactic coordinates is refused, and so is one ingest of files with different clocks. | Convert the file, or ingest each by itself. |
| UVFITS with two sidebands whose widths have one sign is refused. | Ingest the Measurement Set. |
| Nothing replaces or moves the H5parm with which a run's data were ingested. | Give each round its own `-o`. |
| `MODEL_DATA` is refused for a field that has a virtual model of CASA's. | Run `delmod(otf=True)` first. |
| An export is refused if its run read that set twice, from two columns or with two H5parms. | Make a run of each ingest. |

## From 111f88ec

Do all of the above, and also what follows.

### Sites

| change | what to do |
|---|---|
| Skyfacet no longer runs SeaweedFS, and `site repair` is gone. `s3://` stores still work. | **Before upgrading**, copy the store with `skyfacet copy`, as [the runbook](../docs/runbook.md#leaving-seaweedfs) says. |
| A site of several machines needs three `members` and three `monitors`. | If it has fewer, add them before upgrading. |
| A new site of five machines or more needs five of each, and then [survives two bad disks](../docs/storage.md#restarting-and-replacing-a-member). | A site of three works as before. To gain this, [add two of each](../docs/storage.md#changing-the-number-of-members). |
| `site serve` runs only [etcd 3.4 to 3.7 and Ceph 16 to 20](../docs/storage.md#releases-of-etcd-and-ceph). | With etcd 3.5 or later, install `etcdutl` too. |
| A site of over 20 machines must name its racks. | Add `[racks]` to `site.toml` as you upgrade each machine. With one rack, list every machine in it. |
| The store's index has a fourth copy. | Run `skyfacet site prepare site.toml` once, which also applies the racks. On your own Ceph, give that pool `size` 4 and `min_size` 3. |
| Ceph acknowledges a write only when every copy has it. Without a spare machine or rack, writes and runs wait while one is away. | Have four for three copies, or seven for a 4+2 code. |
| Default memory follows the machine. Gridders may have up to 12 GiB, and on a node of over 32 GiB the facet worker gets less than before. | Give `--facet-memory` if a few large nodes must hold a very large image. |
| A node runs workers only if it has the leader's sources, Ray and Python. Later upgrades within one format [need not stop the site](../docs/runbook.md#within-one-stored-format). | Install the same version everywhere. `skyfacet nodes` names any node that differs. |
| An admin's upload or run gets 503 if it would take the room that queued runs need in the store. | Wait for those runs, or make room. |
| An S3 server that ignores `If-None-Match` is only read. | Upgrade it, or move the store with `skyfacet copy`. |
| `site restore` writes a `generation` into `site.toml`. | After a restore, copy that file to every machine. |
| A node answers 503 for a damaged object until another confirms it. | Let the nodes reach each other's API. |
| An unfinished clean, solve or self-calibration begins again under its own id, and keeps each finished product as `earlier-NAME`. | Let long ones finish first, to save their work. |

### Measurement Sets

| change | what to do |
|---|---|
| `--to-ms` writes one data column, and changes no flag or weight. Samples with no gain, and outliers, are NaN. | **For CASA, add `--write-flags`.** WSClean, DP3 and QuartiCal treat NaN as flagged. |
| `--residual` writes the share of each outlier that the run imaged. | `--no-flag-outliers` gives whole residuals. |
| Weights are scaled by the gains only in a new set. | Use `--copy-to NEW.ms`. |
| A set to which an earlier release wrote corrected data is refused. | Run `skyfacet restore-ms OBS.ms` once. |
| Files or observations that overlap in time, baseline and band are refused. | If they were measured separately, add `--independent` to `ingest` and to each job. |
| A file that repeats its own rows, as after concatenating overlapping parts, is refused. | Flag the repeats. |
| ASKAP's data as MSv4 or UVFITS are refused, since they lack the feed's offset. | Give the Measurement Set, or confirm the centre with `ingest --pointing`. |
| `--interval` counts dumps, and no longer distinct times, in averaged data. | Count again, or use `--time-range`. |
| A field is refused if its antennas used beams with different offsets, or if ASKAP's offset feeds have mounts that are not equatorial. | Split it into one set for each beam, with that beam's centre in `FIELD` and a `BEAM_OFFSET` of 0. |
| ASKAP's feed offsets and UVFITS's lower sidebands were misread. | Ingest those files again, under a new name. So too for data averaged in time that you will calibrate. |

### Jobs

| change | what to do |
|---|---|
| Cleaning refuses pointings that are over 2% of the beam apart. | Clean each by itself, or give `--pointing` if only the phase centres were moved. |
| So it does an observation whose pointings an earlier release found to differ, by any amount. | Ingest it again under a new name, or give `--pointing` if it is of one pointing. |
| An H5parm that lacks an unflagged antenna or a selected channel is refused. | Flag the antenna, or select the channels. |
| In a wide band, the primary beam's correction made faint sources at the rim [up to 31% too bright](bugs/faint-sources-at-the-rim.md), and their spectra too flat. | Export the corrected images and catalogues again. |
| A beam cube must have axes and values that are [recognised](../docs/formats.md). | Make again any corrected image whose cube had uneven or blank planes, reversed axes or Jones matrices. |
| More than four sub-bands are usually made together, in the steps `pieces`, `planes` and `means`. Their products keep their names, but are listed only once the run is complete. | To follow such a run plane by plane, ask for `GET /runs/ID/planes`, and not for its steps. |
| A run of over 50,000 chunks is accepted before it is planned, so the answer to its submission has no warnings. | Read them from a later status. |
| With `--niter`, `--subtract MODEL` now leaves the model out of the image for good. Stored requests are read as they were meant. | **To go on cleaning from a model, give `--continue MODEL`**: `continue_from` in Python and HTTP, and `continue` in a settings file. |
| In a clean of over 100,000 chunks or of 16,384 pixels or more, sub-bands [may differ in width](../docs/planning.md#passes-with-a-spectrum). | Read each image's frequency from its header. |
| A pass that would spend most of its time on the same w-planes is refused from two minutes on, and not from ten. | Give the facet workers the memory that the message asks for. |
| In an image of over 16,384 pixels, outliers and noise are judged in larger pieces of each chunk, so the smallest gridder that can clean it is larger. | If the run is refused, give the gridders the memory that the message names. |
| A self-calibration that thins its data deletes the images of a major cycle as soon as it cannot need them. Those of each cycle's end stay. | Read any others within one major cycle of their making. |
| A listed source with no flux is refused. | Write 0. |
| Self-calibration restores a line or a flare as a point, or as an unlisted strip if the data cannot place it, without its artefacts. Its model and residual no longer hold that source, so `--subtract` leaves it whole. | Read its mean flux from the image or the catalogue. For a strip, image just its times. |
| Self-calibration's gains no longer take a clear flare of a steady source. They took up to 97% of it. | Make light curves of such sources again. |
| On an east-west array or with few antennas, self-calibration keeps most faint flares out of its model, which took three quarters or more of each. | Make their light curves again. |
| A self-calibration that finds faint lines makes two more reads for the product `continuum`, which `--subtract RUN` then takes. Its model took up to a quarter of each line. | Make such cubes again. To subtract the model of all the channels, export it and name the file. |
| Self-calibration surveys the sky first, and subtracts bright sources outside the image. So it does with a bright point between the last two pixels, which is restored but is not in the model. It leaves out interference even if it keeps no gains, or beside a line or a flare. | `--no-outside` and `--outliers 0` turn those off. |
| Self-calibration, and `--multiscale` with `--auto-mask` on joined sub-bands, recover more of a faint diffuse source's flux. | Measure such fluxes again. |
| Cleaning joined sub-bands no longer stalls on few antennas, or invents a wide source beside a bright point near the edge. | Clean such images again. |
| With `--auto-mask` and `--auto-threshold`, a crowded field is no longer cleaned far below its noise. It ends sooner, with a higher and truer residual. | Measure the noise of such images again. |
| Outliers lose their weight gradually, so results differ slightly. A refinement no longer reports `delayed_fraction`. | |

### Plain HTTP

A command that changes an existing thing gets 428 without a fence. Ask `POST /fences?path=PATH` first, and send the answer in the header
`Skyfacet-Fence`. After a 412, send the command again with that answer's header. [The guide](../docs/http.md) has an example. The command, the Python
client and the page do this themselves. If a client was killed during a command, that command can still take effect after a later read, until its
fence expires, which takes two minutes, or more while leaders fail: take a new fence for the same path to stop it.

In a raw tile of a chain, a flagged gain need not be 1, so test its flag.

## From 30df955

Do all of the above, and also:

- Keep the order of `members` in `site.toml` until every machine has been upgraded.
- Back up a store with `skyfacet copy`, and never with `rados export`.
- Issue new tokens after any restore of the catalog, which revokes them all.
- Export H5parms again, since DP3 could take a neighbouring interval's gains from the earlier ones.
- Use `--to-column` in place of `export --column`, and `no-multiscale: true` in Stimela recipes.
- Finish without `--shard` any ingest that was begun before the upgrade.

## From 748e812

`skyfacet site convert` copies its home into the present format, and `skyfacet site` replaces `python -m deploy.site`.
