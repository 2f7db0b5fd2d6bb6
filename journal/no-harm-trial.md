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
| 4000 to 4119 | the present | 2 | |

**Every miss that remains.** Cleaning alone has the first figure of each pair. Only the last row of the table above was run with the last rule.

| seed | array and sky | error, in sigmas | fluxes | position, in beams |
|---|---|---|---|---|
| 404 | 11 east-west, a flare | 23.5, **25.8** | 24%, 28% | 0.03, 0.04 |
| 1006 | 12 east-west, 15 degrees, a source on the edge | 10.1, 9.2 | 10%, 3% | 0.02, **0.18** |
| 1052 | 10 in a Y, 15 degrees, a flare and a source on the edge | 7.8, 2.9 | 13%, **18%** | 0.01, 0.04 |
| 4031 | 28 east-west, a source on the edge | 18.5, 8.6 | 15%, **30%** | 0.02, 0.04 |
| 4036 | 7 compact, a line and a flare | 11.5, 4.7 | 9%, **14%** | 0.01, 0.02 |
| 2026, plain | 8 east-west, a line | 18.4, 18.5 | 7%, **15%** | 0.01, 0.02 |
| 2051, plain | 21 east-west, a flare | 24.1, 11.3 | 11%, **27%** | 0.01, 0.00 |
| 2080, plain | 7 compact, a flare | 10.3, 6.2 | 6%, **13%** | 0.01, 0.00 |
| 2003, plain | 11 compact, interference and a source on the edge | 49.8, 49.4 | 44%, **53%** | 0.30, 0.25 |
| 2025, plain | 63 east-west, a flare and a source on the edge | 38.6, **40.8** | 112%, 112% | 0.07, 0.04 |
| 2077, plain | 60 east-west, a source far outside | 450, 442 | 223%, 211% | 1.20, **1.30** |

The last three kept no gains, and differ only as multiscale cleaning does from Hogbom's on an image that neither can clean. In the others no steady, smooth model
can describe the data, or a source is half in the image, and the gains take up part of what is left. A flare in one dump is much like an error of that dump's gains.
Seeds 1006 and 1052 are in the tests, as expected failures.

**The skies of the guide**, in one process, before the fixes and after. `stations`, `galaxy`, `faint`, and cases like the rows of seeds 406 and 407 had the same
error to 0.01, and took one more read, or 0.06 more if thinned. Seed 404 went from 14 reads and an error of 1.62 to 12 and 1.01, by way of
[a bug that the image of the outliers showed](bugs/wild-gains-of-a-faint-direction.md).

**An independent review** held the fixes against `30df955`. It found [two](bugs/large-phase-errors-left-uncorrected.md) [regressions](bugs/slight-errors-stay-in-the-model.md), and these figures are from after their repair.

- Of 60 new cases with errors of 30 to 90 degrees, 57 had the same error as before, within 10%. One that had been ruined now keeps no gains. Two were worse:
  32 antennas with 75 degrees and a band of 1% went from 1.9 to 3.6 sigmas, and a faint sky with 90 degrees gave up gains that had left its fluxes 24% off.
- None of seeds 5000 to 5079 came to harm. That was before thinned runs with large but doubtful phases went back to cleaning alone first.
  Of 5100 to 5139, run after it, one did, as it had before the review: five antennas with a source on the edge moved 0.31 beams, and cleaning alone 0.20.
- The settings of the guide's rows 405 and 409 were not recorded in full, so cases like them were run. That like 409 had an error of 1.00 before and after, in 9.4 reads where it took 4.2.
  That like 405 had 0.99 before and after, but its diffuse flux went from 9.5% too low to 13.4%, which misses the aim. The cause was not found, but it is not the new floor on Gaussians: without that, the figure is the same.

**Tried and dropped.** Making the model afresh after slight errors were found doubled its flux on seven and nine antennas. Raising `_MIN_RESPONSE` to 0.5 removed the
halo that slow errors leave on such arrays in one case of eight. That halo holds up to 42% of the true flux, although the image's error is below that of plain cleaning in all eight.
