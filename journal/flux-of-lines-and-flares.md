# The flux of lines and flares

**The problem.** In [a trial of 80 skies with a line or a flare](sky-among-outliers.md#the-trial), the source's pixel had under 80% of its mean flux in 21 self-calibrated images. The suspicion was that gains absorb faint flares.

**The check.** Each of the 21 was held against two cleans with the settings of its own final clean. One had the same data, and the other had no errors of gain and no interference.

| seed | array | source | self-calibrated | cleaned alone | cleaned without errors |
|---|---|---|---|---|---|
| 910202 | east-west, 32 | flare, interference | 0.37 | 0.59 | 0.36 |
| 910210 | east-west, 48 | resolved flare | 0.26 | 0.26 | 0.28 |
| 910214 | east-west, 26 | flare, interference | 0.47 | -1.96 | 0.44 |
| 910226 | east-west, 5 | flare, interference | 0.22 | 0.21 | 0.62 |
| 910238 | Y, 30 | flare, interference | 0.71 | 0.76 | 0.71 |
| 910244 | east-west, 49 | flare, interference | 0.46 | 0.25 | 0.47 |
| 910246 | east-west, 12 | flare | 0.69 | 0.70 | 0.68 |
| 910252 | east-west, 49 | flare | 0.49 | 0.49 | 0.49 |
| 910256 | east-west, 8 | flare, interference | 0.56 | 0.27 | 0.57 |
| 910268 | Y, 7 | flare, interference | 0.67 | -0.57 | 0.91 |
| 910274 | compact, 10 | flare, interference | 0.73 | 0.34 | 0.74 |
| 910292 | east-west, 61 | flare, interference | -0.02 | 0.16 | -0.07 |
| 910295 | Y, 59 | resolved line, interference | 0.73 | 1.01 | 0.99 |
| 910298 | east-west, 36 | flare, interference | 0.22 | 0.51 | 0.24 |
| 910300 | east-west, 47 | resolved flare | 0.30 | 0.30 | 0.36 |
| 910301 | east-west, 6 | line, interference | 0.66 | 1.34 | 0.67 |
| 910304 | Y, 17 | flare, interference | 0.78 | 2.00 | 1.51 |
| 910306 | east-west, 7 | flare | 0.77 | 0.77 | 0.76 |
| 910312 | east-west, 11 | flare | 0.69 | 0.69 | 0.71 |
| 910316 | east-west, 10 | flare, interference | 0.74 | 2.25 | 0.77 |
| 910319 | east-west, 5 | line, interference | 0.73 | 0.77 | 0.81 |

**In 17 of them the guess was wrong.** They are within 0.08 of the clean of perfect data. Of the 16 flares on east-west arrays 14 are in the table, and of the 24 on other arrays only 4.
One dump of an east-west array sees a ridge. Cleaning knows only the PSF of all the data, so it builds that ridge from points, and the restoring beam lacks the PSF's wings, which had added up along it.
Four of those flares were then imaged with no other source and no errors (910202, 910244, 910252 and 910256). The dirty image had 0.99 to 1.04 of the flux, and the restored one 0.39 to 0.59. That is now a stated limit.
910292's flare is missing from the clean of perfect data too. Why it loses all was not traced.

The other four:

| seed | cause |
|---|---|
| 910295 | [A bug, now fixed](bugs/interference-vouches-for-false-gains.md). It keeps 0.99. |
| 910268 | Bursts cover 25% of the samples of the flare's dump, and are rightly rejected. It keeps 0.91 without them, and 0.67 with them even if the gains have no errors. |
| 910226 | A flare of 43 Jy in one dump of five antennas, with errors of 30 degrees. Cleaning alone keeps no more. Since [a flare's dump keeps its gains](known-misses.md#seed-820061) it keeps 0.33, where the true gains keep 0.58. The error of its image is 28.7 sigmas, against 31.2 with those, and 33.9 by cleaning alone. |
| 910304 | It has no reference, since a source on the edge spoils the clean without errors, whose error is 143 sigmas against 7.7. |

**Done [later](restored-transients.md).** Restoring the survey's lines and flares as points, with their mean flux, would give the right peak and no artefacts. The image would then no longer be the model plus the residual of the data.
