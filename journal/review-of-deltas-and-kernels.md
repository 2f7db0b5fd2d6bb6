# An independent review of deltas, coarse kernels, cleaning and screens

The reviewer wrote none of this code, and tried to get a wrong answer from 618a8ad18. The references were ducc at 1e-10, direct sums, and ed3e8ad10, which was meant to give the release's answers. All the skies were new.
No image missed 1e-6. Two results were worse than ed3e8ad10's, and one warning was false.

## Finds

**A few flags hid a flare.** An interval counted as loud if it kept under 0.95 of the usual samples, whether flags or rejection had taken them. The gains then took a faint flare on the brightest source, and nothing warned.
These are the errors of the flare's flux, with 7% of its intervals' samples flagged at random, and the survey's fit turned off as in a crowded sky.

| seed | ed3e8ad10 | 618a8ad18 | now |
|---|---|---|---|
| 8104 | 0.2% | -9.7% | 0.2% |
| 9201 | -0.6% | -23.6% | -0.6% |

Between 0.9 and 0.95, the interval's median residual must now be 1.04 times the usual too. It was 0.95 to 0.98 times that with flags, and 1.22 with the interference for which the limit had been moved.
On ten new draws and skies with loud interference beside a line or a flare, this changed no decision.

It is still wrong above a tenth. With 15% flagged, ed3e8ad10 loses 10% and 24% of those flares, and the rule there is unchanged. A count of the samples before rejection would settle it, but is another column of every solve's sums.
The flare of seed 9202 loses a quarter without any flags, and as much in ed3e8ad10 with them. [A slow trend hid it](bugs/a-trend-hides-a-flare.md).

**A repair could end above the noise.** The sky had five points, a source outside, and a Gaussian of 1 Jy and 20 pixels, on 260 antennas with `--max-reads 12`. Its repair raised the residual from 1.2 to 5 times the thermal noise, by giving back diffuse flux.
One round took most of that. The next was skipped, since a smooth residual has a low median deviation and no peak. A rise like that now always gets a second round, which costs a delta.

| | residual over thermal | the image's noise | its error | the Gaussian's model | reads |
|---|---|---|---|---|---|
| ed3e8ad10 | 0.98 | 1.00 | 1.62 | -1% | 7.0 |
| 618a8ad18, which warned | 1.41 | 1.23 | 1.78 | -10% | 5.1 |
| now | 0.88 | 1.05 | 1.68 | -8% | 5.1 |

This was seen on one sky, and mended on that one. On six more with a wide Gaussian, the image's error was at most 4.5% above ed3e8ad10's, and once half of it. The model's flux differed by -5.9% to +0.7% of the Gaussian's, and was over 2% lower on two.
So one read can leave less diffuse flux in the model than solving in every read does. That stays.

**A branch with `--no-screens` blamed its screens** for a high noise, since it kept its parent's figures. It now gives the usual warning. This was checked by hand, and has no test.

## What held

A residual's error is relative to the dirty image. "Exported" means that the reference imaged the run's own exported residual data.

| what was tried | result |
|---|---|
| five plain cleans of 5e6 visibilities, which mixed Briggs and uniform weights, a taper, a uv limit, a rectangle, four facets, `--centre`, `--continue`, multiscale and one to three terms | 2e-8 to 7e-8. One had sources in two corners, at a dynamic range of 1.3e5 |
| one with `--gains` and one with `--subtract`, each beside the product's own exact pass | 9e-9 and 4e-8 |
| three self-calibrations with stored shares: with Briggs weights; with two windows, a range of channels, `--centre`, a taper, a rectangle and `--max-reads 5`; and of two sets, with `--max-uv` and `--nmiter 1` | exported, 1e-8 to 4e-8 |
| a branch of one, exported after its parent was deleted | 4e-8 |
| a faint line, a bright line and a flare on 260 antennas with a limit on reads | errors within 4% of ed3e8ad10's, or lower, and the same warnings |
| 21 coarse residuals, each beside the exact pass | at most 1.5e-4 of the brightest source at a tolerance of 2e-3, and 1e-6 at 2e-4 |
| what is served | a thinned residual has `TOLERANC`. No PSF and no last image was coarse |
| 32 cleans of one band, with points, crowds and Gaussians, on four layouts | 27 had ed3e8ad10's error to three decimals. Three were within 1%, one multiscale clean was 10% worse, and another 34% better |
| a restored image beside a convolution in double precision | 3e-8 |
| nine steered cubes, on sparse, wide and extended fields | 4e-8 to 7e-8 in the plane that was checked, and an rms within 2.4% of that with `--exact-cycles` |
| four more with reckless gains, of which one diverged | the same warnings as with `--exact-cycles` |
| 600 listed sources with spectra, and a dynamic spectrum, on three windows | 5e-8 and 3e-8 |
| screens of 15 degrees, given to images of other scales, another centre, some channels and a cube | within 4e-8 Jy of the exported data's image, where the brightest source has 0.6 Jy |
| the same in snapshots | they differ by 0.03 Jy at one source. The sky had a variable one, which snapshots are meant to keep |
| its H5parm as `--gains` | refused |

**Memory.** By reading, no code refuses a unit or a facet for passing its plan. A worker is killed only at its cap, and a plan may use 92% of that. So a coarse layout's 3% fits, if the plan's own bound holds. No run was made at a tight cap.

## Not reached

- Faults during these runs, chunks that are cut into parts, and `--follow`.
- Screens together with deltas, and real data.
- The exported data were not compared with the stored shares independently, which `tests/coordinator/test_deltas.py` does.
- `predict --gains` does not exist yet.
