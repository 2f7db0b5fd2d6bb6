# A clean that diverged slowly gave its worst image

State: fixed.

Found by: the trials of [Gaussians in wide fields](wide-field-gaussians.md).

**How it showed.** One clean ended with a residual of 620 times the thermal noise, and no warning. Another ended at 164 times, and advised more major cycles.

**Cause.** A major cycle counted as diverged only if it doubled the peak. Ten that each raised it by less were all kept.

**Fix.** At its end, a plain clean goes back to the major cycle with the least rms, and warns, if it has 1.2 times that rms and a higher peak. A rise that stays within 1.2 times the thermal noise does not count.
It does not stop sooner, since a residual that rises can fall again. A cube's plane keeps that major cycle and its last three, in place of its last four. The second clean above now ends at 8.8 times the noise.
Self-calibration, which deletes its older images, keeps its own rules.

**Test.** `tests/workflows/test_cycles.py::test_a_clean_whose_residual_grows_slowly_ends_at_its_best_major_cycle` and `tests/cubes/test_planes.py::test_planes_that_reach_the_horizon_end_at_their_best_major_cycle`.

**Cost.** Such a run restores twice.

## The horizon

If the horizon crosses the field of a snapshot, the array is a line there. Its baselines crowd the uv plane, so a group of points is several times as bright as the central PSF says, and even points diverged.

Once a major cycle with fixed gains has raised the peak well above the noise, each later one in a wide field takes a shorter step wherever the baselines have shrunk: `Foreshortening.steps`.

| error in sigmas, in fields of 40 degrees with two dumps | seed 1 | 2 | 3 | 4 | 29, multiscale |
|---|---|---|---|---|---|
| before | 1.35 | 2.83 | 1.22 | 1.29 | 2.95 |
| a spike on the PSF of three times the height | 1.12 | 1.08 | 1.06 | 1.12 | not run |
| shorter steps from the start | 1.09 | 1.06 | 1.01 | 1.11 | 1.07 |
| **shorter steps after the peak has risen** | 1.10 | 1.05 | 1.16 | 1.11 | 1.07 |

The spike slowed the whole image, so that no major cycle gained over a fifth. Shorter steps from the start made two of nine sound cleans run out of major cycles, and cost five more reads on another. All nine are now unchanged.
Seed 3 no longer diverges, but runs out of major cycles and says so. The test is `test_points_do_not_diverge_in_a_snapshot_whose_field_holds_the_horizon`. A round's record has one more field.

## The threshold

A later review found a snapshot of 40 degrees that ended at three times its `--threshold`, with no warning. A clean ended once its minor cycles had reached the threshold, but they only estimate the residual. Narrow fields on sparse arrays ended at up to 2.6 times, too.

One more round now measures the true residual. If that has over 1.25 times the threshold, the clean goes on until a round finds less, and warns if `--nmiter` ends it first. An automatic mask or threshold allows the same higher peak as it does for that warning.
That round stores the model again, and reads no data unless the clean goes on. A clean without `--threshold` takes the very steps that it took before.
At first restoring did the measuring, which saved that round. But a clean that went on then stored an image for which it had no room reserved, and self-calibration was not covered.

| peak over threshold, and error in sigmas | before | now |
|---|---|---|
| 40 degrees, seed 2 | 1.70, 2.76 | 1.05, 2.17 |
| seed 3 | 2.82, 1.20 | 1.00, 1.07 |
| seed 15 | 2.49, 1.24 | 1.34, 1.19, with the warning |
| a narrow field with a bright source outside it | 2.25, 218 | 1.24, 221 |

The tests are `test_a_snapshot_is_cleaned_to_its_threshold_although_the_minor_cycles_misjudge_it`, and `test_a_clean_goes_on_until_the_true_residual_is_near_its_threshold` in `tests/workflows/test_cycles.py`.
