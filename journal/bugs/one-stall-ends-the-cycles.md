# One stalled round ended the cycles far above the noise

State: fixed.

Found by: an independent review of [the light curves for more sources](gains-flatten-a-variable-source.md), with a simulator of its own.

**How it showed.** Four jets and halos on 32 to 36 antennas were 17 to 43% noisier than at 54157aa3. Three are steady, under an ionosphere, and the fourth has a variable core.

**Cause.** The light curves of the steady ones are under 0.3%, and are not the cause. But more of their sources now have gains of their own, which are still settling in the last cycle, and one step of those can undo what a round of cleaning gains.
A single round that lowered the residual by under 5% ended that cycle, however far above the noise it was. Which runs meet such a round is chance, and the earlier code met others.

**Fix.** While the residual is over 1.1 times the thermal noise, the last cycle needs two such rounds in a row to end (`Imager.was_gaining`). Thinned runs are as they were, since a cycle on all their data follows. The figures are the rms of the empty sky, in mJy/beam.

| sky of that review | 54157aa3 | before | now |
|---|---|---|---|
| `jetdde` 3 | 1.03 | 1.30 | 1.04 |
| `jetdde` 5 | 0.91 | 1.07 | 1.03 |
| `halopairdde` 9 | 0.81 | 1.16 | 1.03 |
| `halovar` 38, which keeps 0.94, 0.99 and 1.00 of its changes | 1.00 | 1.20 | 1.10 |
| `jetdde` 2 | 1.17 | 0.92 | 0.92 |
| `jetdde` 4 | 0.84 | 0.76 | 0.76 |
| `halopairdde` 2 | 1.28 | 1.15 | 1.13 |
| `halopairdde` 3 | 0.69 | 0.66 | 0.64 |

**Test.** `tests/workflows/test_refining.py::test_the_last_cycle_ends_above_the_noise_only_after_two_stalls`

**Cost.** A run that cannot reach the noise reads the data at least once more.

**A second cause: artefacts had gains of their own.** Twenty new jets and halos under an ionosphere showed the loss once, where a jet ended at 1.19 times the noise for the 1.06 of 61a1122a.
An artefact nine pixels from the core had counted as a point amid other emission. Its patch then took in the core's wings, had no net flux, and got gains of 18% and 9 degrees, which made every second round worse.
Such a point must now be the highest within 16 pixels. A fainter one still gets a direction [if it varies](gains-flatten-a-variable-source.md). That jet ends at 1.04, and the others that were run again did not change.
The test is `tests/science/test_variable_cores.py::test_an_artefact_beside_a_steady_jet_gets_no_gains`.

Fourteen more skies were then run once. None is over 0.5% noisier than at 61a1122a, and five are 4 to 76% quieter. Of the first twenty, one is still 4.6% noisier, although no point within its jet has gains of its own. That was not traced.

**What was not checked.** The review's simulator was not kept. So its three skies that were 10 to 28% noisier after the first fix were not run again, and it is not certain that this was their cause.

**Tried in vain**, on those three skies.

| tried | `jetdde` 3 and 5, `halopairdde` 9 | why it was not kept |
|---|---|---|
| A point amid other emission has only a light curve, and shares the common gains | 0.98, 0.90, 0.91 | Lone points with artefacts around them count as such too. `jetdde` 1 went from 0.95 to 1.36 by that alone, and the skies that had gained lost it again |
| New patches that overlap give each point to the nearest at once, and not a solve later | 1.04, 1.03, 1.07 | It gained nothing |
