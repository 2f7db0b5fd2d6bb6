# A trial of self-calibration on random arrays and skies

**The problem.** Self-calibration had been tried on the product's simulator and on four real sets. An independent review found six ways in
which it harmed good data, on skies that neither had. [Each has its page](bugs/README.md).

**The trial.** `python -m benchmarks.no_harm FIRST STOP` makes one case for each seed (`tests/support/random_skies.py`): an east-west, Y-shaped or compact
array of 5 to 64 antennas, with errors of 0 to 30 degrees, thinned in a quarter of the cases. Each has up to two of these: a bright source on the edge or far outside,
a line, a flare, diffuse emission, interference, a uv limit or a taper. The service's own workflow and operations run in one process, in a few seconds a case.

A case has come to harm if, against the true sky, it is worse than cleaning alone by 5% in the rms error of the image, by 5% of the sources' summed peaks,
or by a tenth of a beam in position. Cleaning alone has the settings of the run's final clean, or with `--plain` those of `invert --niter`.
The wing of a source beyond the edge is left out of the error, since a run may rightly subtract it. That was decided after the first four rows below.

| seeds | code | harmed | what it led to |
|---|---|---|---|
| 0 to 119 | before any fix | 26 | the worst had fluxes 630% off, and another a sky moved by 6.75 beams |
| 0 to 119 | the first fixes | 7 | all were flares. A halved residual no longer excuses any loss of flux |
| 200 to 319 | | 3 | all had a source on the edge. Random phases and large shifts are refused |
| 400 to 519 | | 1 | nothing |
| 1000 to 1119 | | 2 | nothing |
| 2000 to 2099, `--plain` | | 6 | nothing |
| 3000 to 3119 | | 1 | five antennas doubled the error. Sources may not double unless the residual halves |
| 4000 to 4119 | `079fca2` | 2 | |
| 6000 to 6199 | `079fca2` | 6 | with the misses before, [the fixes for flares](bugs/outliers-erase-sources.md) and [for the edge](bugs/edge-source-moves-the-sky.md). Two of these 200 were then missed |
| 9000 to 9199 | | 5 | two were mended: gains that have followed a source outside are not kept, and slight amplitudes excuse no loss |
| 10000 to 10119 | | 5 | one was mended: data with much interference keep their model |
| 11000 to 11099 | `1b89120` | 2 | an independent review compared the residuals [at the same depth](bugs/more-rounds-pass-for-gains.md) |
| 12000 to 12099 | `1b89120`, and with most of that review's repairs | 2, and 1 | |

**Every miss that remains.** Cleaning alone has the first figure of each pair. No row of the table above was run with all the present rules.
A star marks a case that `079fca2` did not harm. [Their page](bugs/lower-residual-worse-image.md) says what changed for each, and why that change stays.

| seed | array and sky | error, in sigmas | fluxes | position, in beams |
|---|---|---|---|---|
| 12089\* | 6 east-west, 30 degrees, a source far outside | 81.8, **101** | 32%, **80%** | 0.20, 0.02 |
| 11052\* | 22 east-west, a source far outside | 22.0, 19.5 | 22%, **31%** | 0.05, 0.04 |
| 11090\* | 14 east-west, 15 degrees, a flare, thinned | 54.6, **65.4** | 20%, **29%** | 0.11, 0.15 |
| 10102 | 20 east-west, 15 degrees, diffuse emission | 11.5, **12.9** | 9%, 4% | 0.02, 0.03 |
| 9161 | 47 in a Y, 4 dumps, 15 degrees, a source far outside | 498, **666** | 39%, **52%** | 0.18, **0.30** |
| 6179 | 55 east-west, 4 dumps, thinned | 3.0, **4.4** | 1%, 1% | 0.00, 0.00 |

Seed 10102 is in the tests as an expected failure. With `079fca2`, seed 9161 had an error of 676 and fluxes 74% off.
The earlier misses 404, 1006, 1052, 4031, 4036, 6163, 9114, 9131, 10021, 10062, 10076 and 12004 were mended. The six with `--plain` were not run again.

With these fixes the five skies of the guide that have no star kept their errors, fluxes and reads. Cases like 406, 407 and 409 kept their errors, within one read.

**The skies of the guide**, in one process, before the fixes and after. `stations`, `galaxy`, `faint`, and cases like the rows of seeds 406 and 407 had the same
error to 0.01, and took one more read, or 0.06 more if thinned. Seed 404 went from 14 reads and an error of 1.62 to 12 and 1.01, by way of
[a bug that the image of the outliers showed](bugs/wild-gains-of-a-faint-direction.md).

**An independent review** held the fixes against `30df955`. It found [two](bugs/large-phase-errors-left-uncorrected.md) [regressions](bugs/slight-errors-stay-in-the-model.md), and these figures are from after their repair.

- Of 60 new cases with errors of 30 to 90 degrees, 57 had the same error as before, within 10%. One that had been ruined now keeps no gains. Two were worse:
  32 antennas with 75 degrees and a band of 1% went from 1.9 to 3.6 sigmas, and a faint sky with 90 degrees gave up gains that had left its fluxes 24% off.
- None of seeds 5000 to 5079 came to harm. That was before thinned runs with large but doubtful phases went back to cleaning alone first.
  Of 5100 to 5139, run after it, one did, as it had before the review: five antennas with a source on the edge moved 0.31 beams, and cleaning alone 0.20.
- The settings of the guide's rows 405 and 409 were not recorded in full, so cases like them were run. That like 409 had an error of 1.00 before and after, in 9.4 reads where it took 4.2.
  That like 405 had 0.99 before and after, but its diffuse flux went from 9.5% too low to 13.4%, which misses the aim. It has [a page of its own](bugs/thinned-run-loses-diffuse-flux.md).

**Tried and dropped.** Making the model afresh after slight errors were found doubled its flux on seven and nine antennas. Raising `_MIN_RESPONSE` to 0.5 removed the
halo that slow errors leave on such arrays in one case of eight. That halo held up to 42% of the true flux, until [the final clean began again](bugs/invented-diffuse-source.md).
