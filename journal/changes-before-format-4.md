# Every change up to 111f88ec

This was the changelog. [The present one](../CHANGELOG.md) keeps only what a user must know or do to upgrade.

## The last round

This version only fixes bugs. [The journal](bugs/README.md) has a page for each.

- In self-calibration, neither the bandpass nor a source's own gains follow a line or a flare. Errors of phase that dim a source for a while, or that lie in a few channels, are still corrected. A run whose last solve sees one is compared with cleaning alone, which can take the reads of a clean more. A refinement has the new statistic `varying_sources`.
- A self-calibration's final uniform or Briggs weights no longer count samples that its gains have flagged. That takes another density and PSF, and can take one more read. Its workflow has the new field `renews_density`.
- Self-calibration no longer fits false delays to a dump that a flare has made mostly outliers, which could erase the flare. Its final clean begins again if the cycles ended far above the residual of cleaning alone.
- Self-calibration's final clean also begins again beside a line or a flare, and after thinned cycles without clear errors. A run that stops above the noise is compared with cleaning alone even if its errors are clear, which takes up to 13 more reads. The workflow has the new field `is_strict`, and runs that were already begun keep their rules.
- A branch gives up gains that had not settled in its parent, and one with no cycles no longer erases a line or a flare, which can take one more read. A self-calibration's workflow has the new fields `inherited_solves`, `inherits_doubt` and `inherited_noise`.
- A self-calibration that 30df955 had taken to its clean without gains or its final clean can begin again after an upgrade, where it used to fail, unless it was thinned. Let such runs finish first, to save their work. A run's agenda has the new field `abandoned`.
- The sources that get gains of their own, by brightness or in a region, no longer depend on the facets. They can differ from those that earlier versions chose.
- A solve rejects no outliers below its `--min-uv`, in its residual image or in an export. Its workflow and its last step have the new field `min_uv`.
- `solve --refine` keeps nearly all the flags of loud dead antennas, and takes back more of those of antennas whose delays wrap. A refinement has the new statistic `delayed_fraction`, and its step the new field `has_delays`.
- A branch no longer copies a PSF that was made with gains. A model that was last cleaned on thinned data is averaged over the band by the weights of all the data, in one more step. A self-calibration's workflow has the new field `reweighs_model`.
- `selfcal obs.ms --from RUN` works after that run's gains have been exported to the set.
- Members and monitors that are added to a site join its cluster, even with `--bootstrap`. `site status` fails if the voters are not those in the site's file. A launcher's record and testimony have the new field `founders`.
- A restored catalog is never replaced by the old one, as it was after a change of owner or on a slow clock. Root may run `site restore`. A launcher's record has the new field `is_restored`.
- A restore that was given up no longer replaces a later one that is in use, whatever the clocks say, and a member that missed a restore joins without the restorer. On a site that has been restored before, a restore on an empty disk waits until you repeat it, if a disk of the earlier catalog is left. Members keep a replaced catalog as `etcd/replaced-TIME`, until you remove it. A launcher's record has the new fields `origin`, `follows` and `successor`, and its testimony has `standing`.
- Restoring the catalog revokes every user's tokens, so that no removed user or revoked token comes back. Issue new ones with the cluster's token.
- `drain --force` works if a run's plan cannot be read.
- With SeaweedFS, `site status` and `site repair` ask every copy for every object, so they take longer, and no longer pass over read-only volumes. A repair removes a copy only if enough others are whole, which it checks by reading them. `python -m skyfacet.site.seaweed repair` needs a gateway's address and `--copies`.
- `site repair --drop-lost-volumes` gives up SeaweedFS's volumes that no server has, as after its folders are restored. Until now `site status` then failed for good.
- After a start, a SeaweedFS master makes no volume until every volume server has answered, and its launcher needs `--volumes`. The keys of new needles are made from the time, so deleting an object that a restored disk lacks no longer deletes a newer one.
- With SeaweedFS, `site prepare` removes the buckets' settings, the identities and the rules for paths that Skyfacet did not make. Run it after replacing the S3 key.
- The catalog comes back from a power cut during or just after the replacement of a member. A member's launcher adds one entry to etcd's log at each start.
- A monitor that was dropped joins again with the folder that it has.
- OSDs do not start under several monitors that were rolled back together.
- `site keys` refuses another authority's key, and `site restore` names the admins that it brings back.
- After a restore, a regrouped copy that lacks chunks is discarded if its source is whole.
- `scrub` refuses an old copy of the store, and checks the plans of a run's later steps. A partial outage of Ceph is blamed on no object.
- `delete --older-than` keeps a run whose gains or model a remaining run used.
- All the fields that one export writes to a set change in one step.
- An H5parm has flagged gains at the dumps that its run did not solve on. Export earlier ones again.
- A set from `chgcentre -shiftback` is refused.
- A source list's spectrum is of Stokes I alone, as in DP3. A model of Q lists its spectra in the new column `SpectralIndexQ`, and likewise U and V, which DP3 refuses where it used to misread them.
- A sample that is midway between two solutions of an H5parm, as after averaging, takes the one that DP3 does, also if times are rounded or have gaps.
- The last dump of an interval no longer lies within rounding of the next interval's gains in an H5parm, where DP3 could take those. Export earlier ones again. New ones have the attribute `skyfacet_has_margins`.
- Flags overrule the cycles that a self-calibration's settings file lists, and `--cycle` no longer discards them.
- A write to an MSv4 is noticed behind symbolic links too. Its UVW are not turned from B1950 if they say that they are in J2000, and a baseline between two antennas of one name is refused.
- An MSv4's pointings are read also if they were interpolated to its dumps.
- An MSv4 that has lost a chunk of its fields' or antennas' names is refused.
- A write to an MSv4 or an H5parm during an ingest is noticed before its data are sent, so that another sender cannot seal a mixture.
- `DATA` keeps its original weights and flags after the corrected column of an earlier version's export has been reset, as by CASA's `clearcal`, or removed. Such a set is refused if its weights are newer than the export, but still look scaled by gains.
- A selection of an exported set, or a table that joins such sets, is read with the original weights. A deep copy of some rows is refused if nothing shows whose its weights are.
- After an export of one column, the set's older data columns keep their original weights and flags, and an export of one of those no longer scales the weights twice. An export reads each of them once, and its record has the new field `older`.
- If a job names several files, `--spw` and `--interval` count within each, and no longer leave out all but the first. Such files may be ingested again, as several observations.
- A field keeps its original weights in the columns that an export of another field writes or moves aside. A column's record has the new field `written`.
- A corrected column is refused once an export to another column has taken back its flags. A notebook's `to_ms` prints what the command does. An export's record has the new field `outdated`.
- The guide's commands for restoring a set's weights work where its `WEIGHT_SPECTRUM` was empty.
- The gains of a run that is not complete are exported only with `--product`.
- If a series of images is written, an earlier image under the name given to `-o` is moved aside or named.
- A job says so if an MSv4 also has corrected data.
- Uncorrected data are refused if their set has lost the `SKYFACET_*` columns, and kept an export's scaled weights. `WEIGHT_SPECTRUM` has the new keyword `SKYFACET_EXPORT`.
- A residual without gains puts back the weights and flags that an earlier export of gains replaced.
- An export's flags are still taken back after a program has written a column that shares its files with `DATA`, as WSClean's `MODEL_DATA` can.
- Gains of several observations are refused for one's channels at another's times. A solve's setup has the new field `coverage`.
- A chain of gains no longer depends on its model's scale, and its directions may hold the whole model. A gain that would overflow gets flag 3, in earlier tables too. A solve's steps have the new field and statistic `scale`.
- Refining another run's gains first measures the model's scale, which takes one more read, or up to three. `selfcal --model` takes only the first gains from a model that is over five times too bright. A solve's workflow has the new field `measures_scale`, and its steps the statistic `brightness`.
- Gains that are refined in longer intervals than their own, as by a later cycle's `seconds`, start from their mean, and no longer keep the first one's.
- A chain's sources outside the image keep the right flux and spectrum when it is refined against a fainter model, or with another choice of `normalise`. A solve's steps have the new field `only_measures`.
- Refining keeps an antenna's flags for as long as it shows no signal, also with `--no-normalise`. Dead antennas no longer lower the median against which either kind of solve finds weak ones.
- Channels that a solve trimmed from a window get no gains where another window overlaps them. A solve's setup has the new field `trimmed_windows`, and an H5parm may have `skyfacet_trimmed_windows`.
- A thinned self-calibration's `dirty` is of all the data, which takes one more read, and is not made under a limit of less than 7 reads. The sample's is `thin-dirty`. Up to 1e11 visibilities there is no default limit on reads, and a small array's few dumps are thinned only by 3.
- A branch from a run that is not complete also cleans without gains, unless its parent's `--model` bears them out. Gains are given up if they do not settle beside several sources outside the image. A self-calibration's workflow has new fields, so upgrade every node together.
- The new command `skyfacet copy` backs up a store while it is used, and mends or restores it. Never use `rados export` and `rados import`, which the runbook used to advise. A lost SeaweedFS is restored into a bucket of a new name.
- Gains are not exported to a set that numbers its antennas otherwise. A source list that could be drawn only up to `--max-uv` is refused beyond it, and a model has the new field `max_uv`. Stimela recipes turn multiscale off by `no-multiscale: true`. Run `scrub --trust-store` after every restore of a store.
- Cleaning, self-calibration and solves read their starting model at submission, and take a finer kernel if the baselines resolve it out. A restoring beam is no longer cut off at 256 pixels.
- A user's token holds while no cluster is up. `delete --older-than` keeps a model while a run that used it remains. `skyfacet verify` looks for a predict's observation too.
- Launchers keep each other's counts by address, so the list of members may change its order. Do not change it in the same restart as this upgrade.
- Briggs weights are right however small they come out, and a density has the new field `scale`. Several sources far outside the image no longer inflate the thermal noise if they are bright and there are 8 channels, or faint and there are 24.
- A pushed chunk is refused if a row's time is not among the declared dumps.
- A rectangle's model is written as the whole square if its starting model reached beyond the rectangle.
- A mark that lands in a copy of a folder store, because the mount changes at that moment, is no longer named.
- What root writes to a folder store now belongs to the store's owner, `site prepare` of SeaweedFS may be repeated, and `delete --older-than` keeps a branch's parent.
- A predict or a regrouping asks for all its results before it ends. A regrouping makes again any that the store has lost, and a predict fails. `scrub` and `copy` now check the chunks of a regrouping that is going.
- A residual takes a kernel that suffices whichever short baselines are left out, which is slower for a model with no compact flux. A clean or a self-calibration whose first cycle diverges has a model. An export compares the antennas and times of every chunk.
- An OSD of which the monitors have never heard no longer replaces its disk. It does not start, and says why.
- The sample's image in a thinned self-calibration of an earlier version is now `thin-dirty` too, so such a run has no `dirty`.
- Gains no longer depend on the scale of tiny or huge weights. A solve's settings have the new field `weight_scale`.
- With a very wide beam, the catalogue and the spectral indices include its far wings. An MSv4's pointings may be polynomials.
- A mean of sub-bands states its model's error, and a clean writes its PSF's middle again if the store has lost it.
- Restoring with a very wide beam keeps within the memory that is planned.
- A worker that Ray can no longer look up, after a paused leader has woken, is replaced. It used to kill each new coordinator.
- A plan counts the memory of the largest chunk that it cuts into parts. A pushed chunk of millions of rows can need gridders of 1 GB or more, and is slower on small ones.
- A seal is refused if the store has lost a chunk, and `verify` reads a run's plans too.
- An export refuses a set that shares its files with a copy by hard links.
- A client may be used after a fork. It used to return the answers to other processes' requests.
- A job on a file sends again what the store has lost of it, and a frozen fork server is replaced.
- A sealed observation has a `digest` of all its chunks, so that a run never takes edited data for its own. A solve or a predict no longer answers for a product that it lacks.
- An export flags no outliers beyond its run's `--min-uv` and `--max-uv`. Export again to take back those that it did.
- A patch's line in a source list is no source, even if it has a type and a flux.
- An image's `SPECSYS` is the frame of its data's frequencies, if this version ingested them. A pointing has the new field `spectral_frame`.
- A node's sockets are now in `skyfacet-run` in its scratch folder, so that a user's own `run` is safe. The earlier `run` may be removed. Only Skyfacet's own logs are trimmed.
- A branch makes its own dirty image if its `--outliers` differ from its parent's, and its own PSF too if it asks for a finer accuracy.
- A chain's directions follow `--centre`, and are subtracted only from their own Stokes parameter. They are refused for another field, and refined only on the same pixels. A chain has the new fields `centre` and `stokes`.
- A bad row that has few neighbours is found under a bright sky too, and whatever the size of the gains. That adds up to 12 microseconds for each row of such a chunk, whenever it is read. Steps have the new field `by_sizes`.
- An OSD has shorter disk queues where other programs hold the machine's slots for asynchronous I/O, so that it can still start.
- A run refuses ICRS data together with J2000 data if its pixels are under 0.32 arcseconds. Files of the two frames must be ingested apart.
- A spectral window that a solve left out gets none of its gains, even where it overlaps another. A solve's setup has the new fields `unsolved_windows` and `unchecked`. Gains that 30df955 solved on chosen windows of an observation that has been deleted serve only windows with the same numbers and channels.
- A source list that cannot be drawn or fitted to 1e-6 is refused, and so is one with an unknown column. A predict's pixels suit flagged baselines too, which can need a much larger image.
- A predict whose model the baselines resolve out takes a finer kernel, and an image that is far fainter than a source outside it is made again with one, which can be eight times as slow. Manifests have the new field `accuracy`.
- An MFS image whose sub-bands cancel is made by one more pass over the data, for which submitting makes one more plan. A predict of a resolved model takes a finer kernel if the chunks' bounds allow a shorter baseline than it has found.
- An invert of many samples uses a finer grid along u and v, which is estimated to take up to a fifth longer. Submitting an invert plans twice, and submitting a predict or `--subtract` reads the model.
- A model's spectrum may be a polynomial in the logarithm of frequency, or constant in each of up to 64 sub-bands. Planes are no longer smoothed, and more than 64 that lie on no polynomial are refused. `terms` has the new fields `logarithmic` and `edges`, so upgrade every node before using them.
- Data are shifted to meet a model or another observation whose centre is a fraction of a pixel away. `--subtract` and `selfcal --model` refuse such a model without `--centre`. A dirty image that is not square cannot be a model.
- A model's header that rounds the phase centre to 12 digits or more means that centre. A listed Gaussian with `OrientationIsAbsolute` is foreshortened by the projection. Cleaning that begins from a model of steps or logarithmic terms always makes one more residual.
- Outliers and the thermal noise no longer depend on the gridders' memory or number. Samples are compared within fixed neighbourhoods of a chunk, which makes that step 1.5 to 2 times as slow, and 12 times at 32,768 pixels. A gridder of about 600 MB may be asked for a little more memory. It is up to 50 times as slow for chunks in time order, which keep some bad rows in a large image of a bright sky. Reading a chunk that is cut into parts takes about 1 microsecond more for each row. An export of an earlier run flags by the rule of 079fca2, for which steps and `last-pass` have the new field `by_parts`.
- Refined gains no longer depend on the cluster. A plan keeps the sub-bands of the same rows together, and has the new field `bundles`. A gridder may need up to 80 MiB more, or 170 MiB with 32 sub-bands.
- The faint end of a listed spectrum is right by its own flux, or the list is refused. `terms` has the new fields `index` and `curvature`, so upgrade every node and client together. Predictions of steep spectra pack less well.
- The catalogue shares the flux of bright sources whose wings overlap by a fit, which takes up to a second for each group.
- The catalogue lists sources apart from diffuse emission that lies behind them, with fluxes and peaks that leave it out.
- A UVFITS file with a table of flags is refused, and so is an MSv4 that lacks a chunk of unflagged samples, or whose `FLAG` has an empty folder.
- A set that an earlier version exported to is judged row by row, and is refused if it does not show which rows have been rewritten since.
- A run is refused if one of its windows was interpolated from another, for which submitting reads some chunks of windows that overlap. An average is recognised in what earlier versions ingested, and a few dumps from among the rest are no longer taken for one.
- An MSv4's `pointing_xds` gives the centre of its beam, or shows that it has none. The fingerprint of such a set changes if its antennas pointed away from its phase centre.
- `--to-ms` looks in the 256 nearest folders for a joined set that it would break.
- Every object is read back before it is named, and written again if it is wrong. Ingests, predicts and regroupings therefore read each byte that they write, and both copies of a checkpoint are read.
- A command that shows a proxy's headers, such as `Via` or `X-Forwarded-For`, gets 412 unless it carries a fence. Plain HTTP clients behind such a proxy must send it again with the fence in that answer.
- A SeaweedFS volume server that cannot write an index ends once its disk has room, so that the index is rebuilt, and does not start unless that succeeds.
- An OSD that lost its power reads its logs before it starts, also with copies, and one that is ahead of another comes up first. With a code, running OSDs that cannot go on without it restart once, to have their logs read. Upgrade every storage machine, or it waits for them.
- A run names an object that keeps failing while the store serves others. On Ceph, `scrub` names such an object too, its chunks can be sent again, and a bad copy beside an unfound object is passed over.
- A repeated put leaves a sound object alone on Ceph and S3, where puts now carry `If-None-Match`, also in parts. Bytes that change in a writer's memory during a put replace nothing, for which they are hashed once or twice more.
- Repeating an ingest rebuilds a lost or damaged chunk table, from a spare copy or from its chunks. The spare takes as much room again as the table, and repeating the ingest of an older observation adds it.
- After a restore of the catalog, a run that needs what it has since deleted fails instead of waiting, and a finished regrouping keeps its copy.
- A store that a backup has replaced is refused. Each start of a node leaves one empty object under `identity/`.
- The id of a regrouped copy can no longer be forged. A copy cannot be abandoned while its run is in the queue.
- No process imports from the working folder, and an export unpickles nothing that others can replace.
- No other user can take an API's port, and a local cluster's clients send nothing to a stranger's. A page must sign in again after `skyfacet up` restarts.
- `SKYFACET_HOME` and a node's scratch folder are closed to other users, and refused if they are not the user's own.
- More than 1,024 facets, frequencies below a millihertz, and JSON bodies with over 131,072 objects and fields are refused. Control characters are replaced when they arrive.
- `scrub` also checks senders' declarations and runs that are not complete, and counts an unreadable record as damage. `verify` of a regrouping reads its copy.
- In a directory store, a file with a bad sector is a damaged object: it is named, passed over and can be mended.
- Repeating an ingest of files mends its lost or damaged chunks, declarations and contents, also after sealing. So a resumed ingest has the store read the chunks that it skips, and a needless repeat reads everything before it says that the name is used.
- The coordinator rewrites one owner's run records at no more than 1 MiB a second, so pausing a run with a very large record can take longer. Checkpoints that wait are committed together.
- The receipts of predicts and regroupings count against their owner's share of the catalog, through the new field `receipts` of a run. A self-calibration reserves three times as much of a quota until it ends.
- A run waits for objects on which a folder store hangs, and does not fail. A node that fails only large writes is set aside, after probes that are as large.
- The plan for a streamed simulation counts the generator's memory, which is about 200 MiB of each gridder for `karoo`.
- After Ctrl-C, a command that serves its own API waits at most 5 s for that to stop.
- A run that waits for a lost chunk resumes within seconds of its being sent again. It waits even if its work has also met other errors.
- A new catalog refuses a store that belongs to another. Nodes refuse a store that is older than their catalog, until `skyfacet scrub --trust-store` accepts it. The leader writes one empty object and one commit every 5 s for this.
- A run skips checkpoints that would leave a directory or Ceph store no room for its result, and warns. A command that has been refused for 10 s prints the service's reason.
- Sealing a regrouped copy continues after an outage or a change of leader, at the cost of one commit for each 4,096 chunks.
- Flagged channels, and flagged rows with wild coordinates, no longer fail or refuse a run.
- The catalog carries a format number. A home of 748e812 is refused at once, and left unchanged. `skyfacet site convert` copies it into the present format.
- A folder store checks each object before it gives it its key, so that a slow and spoilt put cannot replace a sound object. That costs one more read, from the page cache.
- Every write to S3 carries a SHA-256 checksum, which the server must accept. On Ceph and S3, an object that looks wrong is replaced only after a trial write of the same bytes.
- Observations without contents cannot be imaged together if they share a chunk, or if one is a regrouped copy of the other.
- The API rests between batches of a flood of connections, so that the requests which it has go on. A large backlog is accepted more slowly.
- The page shows a run in sub-bands, and one whose observation has been deleted. Both answered 500.
- Strangers can no longer exhaust an API, its page or a node's relay. A slow transfer may be ended to make room for a user who holds nothing.
- A regrouping's receipts leave the catalog when it ends.
- `progress` is null while work that the store lost is being redone. After the catalog is restored from a backup, each run in the queue says so.
- Uniform weights are right at any scale, and imaging weights below 1e-30 are refused. A refusal for memory asks for enough for the whole run.
- A leader that has had no healthy coordinator for 30 s gives way, not counting up to three minutes in which its processes are starting. Five ways for a run to wait for ever are gone.
- An error of the leader's machine no longer fails a run: another leader tries the step. A run that causes such an error costs one change of leader.
- A round of minor cycles that passes its 30 minutes is tried on other nodes, so a run that is too slow everywhere fails after two hours, and not after half an hour.
- A command from another machine commits only after that machine has acknowledged a byte of the answer, so none happens late because a partition lost its close. That costs a round trip and the client's delay of its acknowledgement. Requests wait 0.1 to 2 s for a command of their user that another has held up, and a command in HTTP/1.0 that is held up nine times gets 503. A user whose command was committing when the catalog stopped taking writes gets 503 for reads until it takes them again.
- The leader reads old checkpoints again, at up to 20 MB/s, so a paused run's progress stops counting those that are damaged.
- No copy of a folder store can take data, however recent it is. Each write to a folder is followed by an empty object and a commit, which writers of one process share, and the coordinator looks for every object that a worker wrote. A node whose folder is newly mounted takes no writes for up to 10 s, or 20 s if it is alone.
- A node that spoils only large writes is set aside. A worker that dies while it is starting is replaced in seconds, and not after a minute.
- An OSD whose launcher was killed or lost its power stays down until the others have every placement group, or until all that were up with it are back. A power cut together with a lost storage machine therefore needs an empty replacement, `--trust-disk` or one command of the runbook. Its record and the monitors' keys have new entries.
- With an erasure code, OSDs that lost their power compare their logs, and one that was rolled back is replaced. Each first reads its logs, which took 2 to 4 s for up to 29,000 entries, and a busy OSD has ten times as many or more.
- OSDs stop, and do not start, under a lone monitor whose disk was rolled back. Each writes its count to a lone monitor twice.
- A monitor that starts with new keys first replaces every secret on its disk, so a thief's keys and tickets stop working at once. It does not start if Ceph's format is not that of version 16. Monitors no longer restart every 15 s until `site prepare`. A monitor that was started with the wrong keys gets its secrets back with the right ones.
- An object with no sound copy on a site's Ceph counts as damaged, and the index pool has a list of such stripes. On S3, a scrub names an object that keeps failing while others work, and sending it again mends it.
- The tests keep the temporary files only of those that failed.
- A node on which work fails that succeeds on others is set aside, and `skyfacet nodes` says why (`set_aside` in its JSON). If it leads, it gives way.
- A run fails, and a checkpoint is discarded, only once a second node agrees. If the only other node is down, that can take ten minutes.
- A node that finds the store unavailable is probed, by writing and deleting an object under `probes/`. The leader lists that folder once an hour, and deletes what was left behind.
- A hung store, outside kills of a cleaning process and errors in routine calls to a worker no longer fail runs. Such a worker is replaced.
- Every self-calibration is held against cleaning alone, by the restored brightness of its sources. Runs without clear errors read the data more often, thinned ones too, and no limit on reads cuts the comparison short.
- Self-calibration gives up gains that move the sky, or that replace its sources by what may be one from outside the image. Phase errors of over 67 degrees, or less on a sparse array, need `--model` unless the antennas' delays rule out a far shift.
- A self-calibration that keeps no gains rejects and flags nothing. One that keeps them first checks that its outliers are no line or flare, which costs a read.
- A `--model` no longer excuses any gains: the image must bear it out. A run whose model is one source also cleans without gains, and with random phases that source must have over half the data's flux.
- A bright flare's dump takes its neighbours' gains, and is no longer flagged. Beside a line or a flare, slight errors are corrected only if that halves the residual.
- Gains for slight errors are given up if their residual is lower only after more rounds than cleaning alone had.
- After a clean without gains, self-calibration's final clean begins again from the dirty image, which costs about four reads.
- Self-calibration's solves have the image's uv limits and taper, and it honours `--no-multiscale` and each cycle's `multiscale`, `afresh` and `negative`.
- Multiscale cleaning of joined sub-bands no longer takes sidelobes for diffuse sources.
- A file that exists wins over an observation of the same name.
- A run's status lists its `observations` with their ids, pointings and dishes. Exports go by those, and never by a name that has been used again.
- Observations that are cleaned together get their images, and a corrected one if they share a beam. `--to-ms` corrects every field that the run read.
- `--to-ms` refuses a part of a multi-MS or of another joined set, and a set of which one field no longer matches the run. It notices your programs on the same machine that use no locks, by reading `/proc`, which took 0.2 s each time on a very busy machine.
- The side files of a replaced run are moved to a folder such as `skyfacet-earlier-1`, and take their room until you delete it.
- `export --to-ms` refuses a `--product` that the run does not have.
- `--to-ms` works on Dysco sets, and a set can be opened whenever an export is killed. It is refused for a set that is open elsewhere, that `msconcat` joined, that is kept in one file, or whose disk lacks room or symbolic links.
- Flags, weights and rows that another program writes after an export are read as they stand, and are never undone. The export's own flags then stay too. Opening an exported set costs one more reading of its weights and flags.
- `--to-ms` leaves one superseded copy of each replaced column in the set, and all superseded flags, so a program that has it open unseen loses nothing. A replaced column keeps its description, so a set from `msconcat` opens once all its parts have had the export.
- Corrected data come with the columns `SKYFACET_PREVIOUS_FLAG` and `SKYFACET_ROW_CHECKSUM`. Rows of the ingested column that are rewritten later get the weights as they stand, and the others their originals. Finding them reads that column once more, if its files have new times.
- `--to-ms` keeps another program's data column, other than `MODEL_DATA`, as `SKYFACET_ORIGINAL_*`. `export --column` is gone: use `--to-column`.
- An ingest records its column. Writing corrected data first downloads the observation, to compare it with the set. A set with other times or another phase centre is refused.
- What is peeled from Stokes Q, U or V is written to that parameter, and no longer to I.
- A replaced `MODEL_DATA` that shares its storage manager, as WSClean's does, stays in the set under a temporary name.
- A command that got no answer can no longer take effect after a later one. Each command costs one more commit, and the clients first ask `POST /fences`, which costs a round trip and another commit. They need nodes of this version.
- A read also fences off the user's commands whose connections are closed. Each GET costs one more read of the catalog, and the first after a command costs a commit.
- Regular checkpoints rewrite a run's record by at most 1 MiB a second, so a run of about a thousand facets may be saved less often than it asks. Predicts and regroupings wait while etcd is over fifteen sixteenths full.
- A request whose connection is closed is dropped, so a seal that outlasts its client's timeout starts again.
- A request that is under way when its token is revoked, or its user is demoted, commits nothing.
- A user who is no admin may write 48 MiB to the catalog at once, and as much in ten minutes, and then gets 429. That slows an ingest of more than about 100,000 tiny chunks.
- The last eighth of etcd's quota is kept for admins and the cluster. If etcd fills all the same, the nodes discard its history, defragment it and disarm its alarm.
- `delete --older-than` no longer trusts any one clock, and an observation's `created` is now the time of its sealing.
- In a list of URLs, one without a scheme is `https` if another is. A list that mixes `https` and `http` is refused.
- The estimate of the thermal noise leaves out interference, and no pause or fault changes it or `rejected_fraction`. Checkpoints hold its sums. A pass that resumes from an older checkpoint gives neither figure.
- Bursts of interference are rejected on redundant baselines too, and so are long ones that begin or end suddenly. Bright sources far outside the image no longer count as thermal noise, unless there are several and the channels are few.
- A command that would write over one of its inputs, or over UVFITS, is refused before the run. An H5parm's regions go to `NAME.h5.reg` if `NAME.reg` is not as Skyfacet wrote it.
- Writing over a run's image removes the files that Skyfacet wrote beside it for that run. Other files with such names are left, and named.
- Windows that were not solved on are flagged by `--to-ms` and in an H5parm. Antennas of one name are matched to an H5parm's in order.
- A job ingests a file again if the file's change time has moved (as after a copy, and once after this upgrade), if other solutions of an H5parm are chosen, or if its columns are kept in other tables.
- Shards of one ingest must see the same version of the same files. An ingest that was begun before this change must be finished without `--shard`.
- Files of one observation, and observations of one run, are refused if they share a sample. An ingest of several files reads their times and antennas once more to check.
- An etcd member, a Ceph monitor or an OSD starts only from a disk that is proved to be current. An old disk is set aside, and deleted once its successor has caught up.
- An etcd member or a monitor now waits, when `serve` starts, until the launchers of the others answer. So a power cut or a restart while one machine of three is lost stops the site until that machine is replaced, or `--trust-disk` is given. `--bootstrap` waits for every member too.
- SECURITY.md's steps for leaked keys now replace every key of Ceph, including the administrator's: `site prepare` revokes all the old ones. `site keys` makes the administrator's keys only together with a new `ca.pem`, and otherwise refuses to go on without them.
- `site serve` refuses another machine's name, and a second start on one machine. `site backup --from-disk` refuses a disk that is known to be old, unless it is given `--trust-disk`.
- While etcd or the monitors have no quorum, the most advanced majority starts first and the rest follow it, a few seconds later. A launcher that restarts while the others run without a quorum waits for them, or for `--trust-disk`.
- After leaked keys, `site prepare` also removes every setting made with `ceph config set`, and works while a monitor is away. A monitor's keyring has one more user, with the monitors' key.
- A replaced monitor may have a new address, and an empty etcd member of five rejoins while another is away. etcd no longer refuses an `etcdctl member` command that would cost it its quorum.
- A monitor's launcher listens on Ceph's `port` + 20, with the site's certificate. Each OSD writes a count to the monitors once a second, or less often beyond 20 OSDs. Starting or stopping `serve` takes a second or two longer.
- An averaged copy of a file or an observation is refused as a repeat, and so is a shifted one. A small shifted copy whose every sample is the original's is left out of a run instead, with a warning. `Contents` and `Coverage` have the new field `interval`.
- An H5parm flags an unsolved window that lies inside a solved one, and lists such windows in `skyfacet_unsolved_windows`.
- A set whose field has lost its pointing gets it from `POINTING`, or gets no beam if it is known to have pointed elsewhere. `pyerfa`, which astropy needs, is now a direct dependency.
- An MSv4 that lacks a chunk of `FLAG` is refused, if its writer stored every chunk. So is one that lacks a partition which its consolidated metadata list.
- The primary beam is centred on the antennas' pointing, and averaged by the imaging weights even with a flat model. A shifted, mixed or ICRS file gets a new fingerprint. Every invert now sums its weights by channel.
- A corrected image is blank where a beam cube gives no beam. A cube with turned or exchanged axes is refused.
- `meerkat:L` and `meerkat:UHF` name MeerKAT's receiver. If it is in doubt, or the dishes or pointings differ, no corrected image is written by default.
- A model with a spectrum is restored in one band by the imaging weights.
- Images, catalogues and regions of ICRS data say that they are in ICRS.
- A Measurement Set whose phase centre moves is refused, and a name that is not UTF-8 is read as Latin-1.
- Nothing is put into Ceph while its monitors have no quorum, so writes may pause during an election. A full store refuses small objects too.
- Reads from Ceph go to the primary copy, and no longer to the one on the reader's machine, so more of them cross the network.
- `skyfacet site status` asks every server itself and takes a few seconds longer. With SeaweedFS it lists every object, and fails until lost copies are repaired. `site repair` fails if a volume has no copy left.
- A fence of an OSD is lifted as soon as another OSD is silent or objects wait. A `noup` flag that was set by hand is lifted like a fence.
- Ceph's manager keeps a launcher beside it, so that it ends with `serve`.
- A location in a chunk table that was misread once is read again, and a chunk that is sent again always mends its row.
- An API asks another node before it reports damage, and answers 503 if it alone misreads. For that, the nodes should be able to reach each other's API at the URLs that `GET /nodes` lists. Such a question cannot be replayed, and its answer is signed.
- On S3, ingesting again mends a part of a chunk table that keeps failing, from its spare copy.

## The second round

**Imaging**

- Jobs take files: `skyfacet invert obs.ms` and `skyfacet selfcal obs.ms` ingest them once.
- Rows in time order are sorted by ingest itself, from many files and many senders at once. `skyfacet regroup` sorts what an archive has pushed.
- A row's channels are gridded along a ray, which is much faster when there are many channels.
- Models have a spectrum. Cleaning joins sub-bands, and writes sub-band images, a spectral index map and a source list with spectra.
- `--centre` images any direction, and `--height` makes an image that is not square.
- Images, spectral indices and catalogues can be corrected for the primary beam. An array of dipoles gets no beam unless you give one.
- Suggested sizes suit VLBI and all-sky arrays, and the memory that there is.

**Calibration**

- Gains are a chain of fast phases, amplitudes and delays, and a slow bandpass.
- The brightest sources get gains of their own, also when they lie outside the image.
- Unflagged interference is rejected as the data stream.
- Self-calibration leaves data that are already calibrated as they are.

**Files**

- Out: corrected and residual visibilities into a Measurement Set, and gains as H5parm with their DS9 regions.
- In: UVFITS, B1950 coordinates, H5parm gains, and a model as a source list, a cube or WSClean's sub-band files.
- FITS headers have OBJECT. `skyfacet cabs` writes cabs for Stimela.

**Running a cluster**

- `skyfacet site` sets up and runs a site from a wheel. It replaces `python -m deploy.site`.
- Ceph is the recommended store, and mends itself. Each node caches chunks on its own disk.
- Predicted visibilities are packed to 2 or 3 bytes each for a remote store, and for a local disk that falls behind.
- Nodes with far more memory for facets take most of them, which a site of hundreds of small machines needs.
- Every port demands a credential, and no user can stop the others. The catalog can be backed up and restored.
- Facets and work in progress outlive the leader, and a lost facet is rebuilt from the gridders' logs.
- Machines that are far larger than the rest take the facets, and the coordinator of 500 nodes needs half a core.
- The page lists observations, downloads images, and shows the true uv coverage and each cycle's picture, noise and gains.

**Faults that lost data or gave wrong answers**

- An ingest that met a locked Measurement Set discarded its acknowledged chunks.
- Restarting etcd on one machine while another was lost could destroy the catalog.
- One run with an infinite statistic could stop every coordinator.
- A node with the wrong store could fail runs for good.
- An export could flag other outliers than its run had rejected, or none if the run had found nothing to clean.
- [The journal](wrong-answers.md) has those that concerned real observations.

## The first round

Distributed invert and predict within 1e-6, weights, cleaning and self-calibration of flat-spectrum skies, a queue for 40 users,
the web page, and the clients.
