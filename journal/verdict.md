# A verdict on every cleaned image

**Problem.** Of 20 fields that ran unattended, two at 15 to 20 times the noise ended `complete`, and four poor ones gave no warning. A pipeline could only match the wording of the warnings that it did get.

## Where the figures come from

| option | |
|---|---|
| a last step that measures the image | not built: it would read 17 GB of tiles again at 65,536 pixels, and every step costs seconds on a large cluster |
| the client measures what it downloads | not built: the list of runs and the page would have no verdict |
| **the steps that hold the data count on the way, and the status applies the rules** | a run of an earlier release gets a verdict too, from the figures that it has |

Restoring counts each box's troughs and keeps its brightest sources' sizes. On one core, a box of 1,024 pixels took 0.36 ms, or 11 ms if a twentieth of its pixels were below the level.
The 4,096 boxes of the true image therefore take 1.5 core-seconds, shared among the facets, and send 2.4 MB, which the coordinator joins in 24 ms. No whole run of that size was timed.
The share of flagged samples comes from the rows that the estimate of the noise already takes, so it is approximate.

The verdict is not stored. A later release with better rules may therefore judge an old run differently.

## Codes for warnings

Matching sentences to codes in the reader would have touched no other file, and would have given old runs their codes. But nothing would notice a new or reworded warning.
So a warning is a string that carries its code, and the type checker refuses one without. Tests and programs that compare wording did not change. An earlier release's warning is `uncoded`, and makes its image doubtful.

## The trial

`python -m benchmarks.verdicts SEED` draws random arrays of 5 to 64 antennas and their skies. Every second one gets one of eleven faults, such as errors of single baselines, an ionosphere, random phases, interference, a shallow clean or a shift.
The truth sorts the results, since self-calibration repairs some faults and some ordinary fields go wrong.
A field is sound within 1.3 times the noise, 5% in flux and 0.1 beams. It is spoilt beyond 2 times, 15% or 0.3 beams. It draws fields until it has 20 of each.
Fields with a wrong flux scale or position, and a sixth of all, were given their true sky as a reference.

| seeds | rules | spoilt: poor, doubtful, good | sound: good, doubtful, poor | between: good, doubtful, poor |
|---|---|---|---|---|
| from 100 | as first written | 20, 8, 0 | 22, 3, 0 | 2, 7, 0 |
| from 5000 | the same | 26, 8, **1** | 26, 1, 0 | 2, 2, 0 |
| from 9000 | with `few_antennas` | 21, 7, 0 | 31, 1, 0 | 4, 1, 1 |

**The miss** was seed 5041: six antennas behind an ionosphere, with fluxes 19% wrong at 1.03 times the noise. The gains of so few antennas are free to fit a third of the data, so the image shows nothing. That led to the rule `few_antennas`.

At 512 pixels and the suggested scale, self-calibrations of four real sets were doubtful (VLBA and MWA, at 1.5 and 1.8 times the noise) or poor (ALMA at 2.1, and the all-sky LWA at 86). A survey whose images never reach the thermal noise will want its own limits on the figures.

## What it cannot see

- A wrong flux scale or position, without a reference. A shift is measured in the beam's mean width, which is lenient across a long beam: seed 5059 passed with fluxes 13% low at the true places.
- Noise that is too high but white. It passes for thermal.
- A flare's strip at 14 and 45 times the noise was only doubtful, by its warning, since the residual lacks it.
- Peak over total flux found little, apart from [a bug in the catalogue](bugs/catalogue-widens-neighbours.md), which was mended after these trials. Cleaning restores a smeared point as a point with a faint halo, so the warning `smeared` usually comes first. Extended sources lower it too, so it never makes an image poor.
- The planes of a cube are not judged, and a clean with `--subtract` runs as a cube of one plane. Most of a line cube's planes have nothing to clean, and so no pass that measures their thermal noise.
