# Halos around bright sources, behind a screen

**The problem.** A run that was thinned as vast data are ended at 1.37 times the noise behind a screen of 9.5 degrees, and read its data four times. Its residual was at the noise, so the excess was in the model, as a halo around each bright source.

**The cause** is a race. A fused pass gives one residual to both cleaning and the solve. A round takes all of an error that its mask lets it fit, and a solve takes 0.7 of it. Where both can fit the same error, they swing to a share of 1 / 1.7 for the model, and then nothing moves, since the residual is flat.
The last cycle cleans to one sigma from its first round, and screens are first applied in its fourth.

## Options

Each cell is one run in one process. It has the noise over the thermal noise, the false sources, and the passes over any data.

| | A: 400 antennas, 40 bright sources, thinned | B: 520 and 60, thinned | C: 150 antennas at 20 degrees |
|---|---|---|---|
| before | 1.05, 8, 18 | 1.07, 22, 21 | 1.26, 10, 37 |
| cleaning to 6 sigmas until the screens settle | 1.03, 4, 18 | | |
| a model made afresh in some rounds | 0.98, 5, 18, but a residual of 0.72 | | 1.79, 90, 36 |
| forgetting all below 20 sigmas, once | 1.01, 1, 18 | | |
| beginning again on the thin sample | 1.05, 2, 21 | 1.04, 8, 22 | |
| forgetting, and then a mask at 25 sigmas, as soon as screens are suspected | | 1.03, 6, 19 | 1.14, 9, 34 |
| **the same, once they are found** | | 1.03, 3, 19 | 1.17, 8, 38 |
| that, with a final clean that does not begin again | | | 1.16, 11, 31, and twice the worst artefact |

We wait until screens are found, so that a run without any does just what it did. A threshold alone does little, because a halo's peaks are 13 to 40 times the residual's rms.
In a crowded field 20 sigmas were above most of the sources, and the model forgot them all. So the level is at most 3% of the brightest peak.
