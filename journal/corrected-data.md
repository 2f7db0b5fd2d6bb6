# Writing corrected data without losing the original weights and flags

This design's changes to weights and flags have been [removed](one-column-exports.md). Commit 111f88ec has them.

Self-calibration found gains, but no other program could use the data that they correct. Writing a column is easy,
and [MODEL_DATA](model-column-swap.md) shows how to do it safely. The hard part is that a Measurement Set has one
`WEIGHT_SPECTRUM` and one `FLAG` for all its data columns. Dividing by a gain changes a sample's noise, and a sample with
no gain must be flagged, so both have to change. The set may be somebody's only copy.

Two of the decisions below have since been reversed: [later flags and weights](bugs/user-flags-taken-back.md) are now noticed by
checksums, and [the ingested column](bugs/ingested-column-overwritten.md) is recorded.

| option | a second export | after a crash | the originals |
|---|---|---|---|
| scale the weights in place, as DP3's `updateweights` does | scales them twice | some rows are scaled | lost |
| recompute them from `SIGMA`, as CASA does | is right | some rows are scaled | lost, unless `SIGMA_SPECTRUM` holds them; our simulator, for one, writes none |
| keep the factors, and divide by them next time | is right to rounding | as chosen | drift in the last digit |
| **rename the originals, and write new columns** | **is right** | **all or nothing** | **untouched** |

Renaming copies nothing, and it never deletes a column from the storage manager that it may share with `TIME` and `UVW`.
Casacore keeps all its columns' names in one file, so six renames reach the disk in one step. Tests send SIGKILL at five points,
with and without an earlier export, and Ctrl-C after each rename. They then check every sample of data, weight and flag.

**Flags need more than a copy.** My first design started each export from the saved flags. A user who ran a flagger on the
corrected data and then exported again would have lost that work. So a third column records just the flags that we added,
and only those are taken back. Weights that another program changes after an export are still replaced. I considered refusing in that case,
by a checksum, but such weights can be computed again, and the refusal would have had no good remedy.

**Ingest must undo it.** After an export, `DATA` sits beside weights that suit another column. A second self-calibration of `DATA`
would have started without the samples that the first had failed on. So a corrected column carries a keyword, and
ingest reads the originals for any column that lacks it. The tests demand the same fingerprint before and after.

**Which column was ingested?** The observation does not say. Recording its name would be wrong as soon as somebody
rewrote that column. The export instead compares one stored chunk with each complex column. That also finds the field,
and it refuses a set whose data have changed.

**The corrections come from the imager's own code.** The export passes a chunk of ones through `GainTable.correct` to get the factors,
and a chunk of zeros to get what peeling subtracts. So the two cannot drift apart as the chain of gains grows.
Evaluating every antenna's gains for each batch of rows would have taken 256 MB a batch at 2,000 antennas and 16,000 channels.

**Found on real data.** On all four real observations, which are calibrated already, self-calibration rightly kept no gains.
`selfcal --to-ms` then ended with "this run has no gains", after all its work. It now writes the column with gains of 1, and says so.

| check | error |
|---|---|
| our data and weights, against DP3's `applycal` of our H5parm; the flags are equal | under 1e-6 |
| WSClean's image of our column against our own: M87, HD 142527, UV Ceti | 4.7e-7, 4.8e-7, 4.4e-7 |

An export of 1.6e7 visibilities in four correlations took 3.4 to 3.9 s on a busy machine, start-up included, and 5.9 s for a residual.

**Outliers.** Self-calibration rejects interference as it images, so a column that still had it unflagged would give other programs
a worse image than ours. No pass records its outliers, and storing a bit for each sample in every pass would cost all runs for the sake of a few.
The export instead predicts the model, downloads the chunks, and runs the same function on them.

While adding that I found that a chain of gains extrapolates to channels outside its band, which a pass never asks of it but
an export does. Those channels are now flagged.

**The same function was not enough.** A sample is judged by its row and by neighbouring rows, so the choice depends on how the data
were cut up. The export looked at whole chunks, while the run had looked at its selection, and at each part of a chunk that its plan had cut.
We had written this down as a limit, guessing that it changed little. With a low threshold and cut chunks, WSClean's image of our residual
column differed from our own residual by 14%.

| option | |
|---|---|
| judge whole chunks in the run too | a gridder has the model only for its own part |
| store each pass's choice | a bit for each sample, in every pass of every run |
| **ask the service for the last pass's parts, and cut likewise** | one small request; the same comparison gives 1.8e-5 |

Random combinations of options on 42 small and odd observations then found one more. The export had taken a predicted 0 to mean "off the grid",
so a run that found nothing to clean had no outliers flagged at all. The same request now gives the grid, and says whether the pass had a model.

**A refusal that gave wrong advice.** Writing that test, a run was told to give each gridder 549 MiB instead of 400. With 600 it was told 694, and with
700, 771. Larger gridders made the planner cut larger parts, which again did not fit. An observation of up to 2,000 chunks is now cut finer if its plan
does not fit, and at last as finely as for the smallest gridder, so the figure in a refusal is enough. A larger one is still planned only once, since each try may take minutes.
