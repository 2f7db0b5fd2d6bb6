# A sound night whose short baselines saw halos was dimmed as it joined a field

State: fixed. It was in no release.

Found by: an independent tester.

**How it showed.** Twelve points each had a halo of their own flux, which a field with `--min-uv` resolved out. `--add-to` said falsely that a night with all its baselines had 1.118 times the field's fluxes. The deep fluxes were 0.952 of the true ones.

**Cause.** It is the third false rescaling, after [a shallow field's](a-night-moves-the-deep-flux-scale.md) and [a compact night's](a-compact-night-is-brightened.md). Each time the two runs saw every source differently in the same way, and the scatter among sources cannot show such an error. Here one beam matched their longest baselines but not their shortest, and only the field was asked whether a source is a point.

**Fix.** That error is now measured. A change of scale is the same under any beam, so each source's ratio is taken again under a beam twice as wide. Three times its change, beyond the noise, is added to that source's error, so a source that the runs see differently loses its vote. Three times the voters' mean change is added to what the common ratio must exceed.

The factor follows from a Gaussian halo that one run lacks altogether. It biases the ratio by 0.5 times the change if it is three beams wide, by under 2 times at one beam, and by 3 times at about 0.7 of a beam. Both runs see most of a narrower one, if they share any baselines.

**Trial.** 303 drawn pairs of cleans had twelve points. Most had halos of 3 to 24 pixels and 0.2 to 3 times their flux. One run lacked up to 45% of the range of baselines from below, a third of the others lacked the longer half, and a quarter of the fields were shallow. About half had independently drawn layouts. The night's measured peaks were multiplied by each factor. The rule was not changed after the draws.

| sky | true factor | rescaled before | worst error | rescaled now | worst error |
|---|---|---|---|---|---|
| 85 of points | 1 | 0 | | 0 | |
| | 1.05 | 73 | 1% | 65 | 1% |
| | 1.3 | 81 | 2% | 81 | 2% |
| 218 with halos | 1 | 80 | a factor of 2.2 | 0 | |
| | 1.05 | 136 | 2.2 | 43 | 3% |
| | 1.3 | 147 | 2.2 | 81 | 8% |
| | 0.7 | 143 | 2.2 | 90 | 7% |

No rescaling now left a night further from the truth than it was.

**Not built.** Convolving each run's image with the other's PSF compares just the baselines that they share, and would tie more nights. It needs both on one grid, and regions many beams wide.

**Test.** `tests/uses/test_nights.py::test_a_field_without_short_baselines_rescales_a_night_only_by_its_points`.

**Cost.** Admitting the job convolves each source's region twice, which was not timed. If fewer than three sources look alike to both runs, a night keeps its own scale even if that is wrong, as in 6f4d27a4.
