# Self-calibration beside the two releases

Each case is one default self-calibration in one process, with the same seed in each version.
Simulated skies give their error in sigmas, and real sets their residual in mJy/beam. The real sets and the guide's skies have Briggs weights of 0, except that sky 404 has natural weights and sky 408 has 0.5.

| case | 111f88ec | 61a1122a | d1677ffa |
|---|---|---|---|
| geometric mean of seeds 5000 to 5059 of [the trial of harm](no-harm-trial.md) | 2.92 | 1.57 | 1.56 |
| their mean reads | 15.1 | 14.3 | 14.6 |
| `stations`, seed 401 | 1.027 | 1.026 | 1.026 |
| `galaxy`, seed 402 | 1.038 | 1.043 | 1.042 |
| `faint`, seed 403 | 0.999 | 0.999 | 0.999 |
| `dishes`, seed 404 | 1.015 | 1.013 | 1.013 |
| `dishes` with 2,048 channels, seed 405 | not run | not run | 0.984 |
| `stations`, seed 408 | not run | not run | 1.006 |
| `m87` | 0.920 | 0.914 | 0.918 |
| `hd142b9` | 5.457 | 5.512 | 5.512 |
| `uvceti` | 316.7 | 314.1 | 310.4 |
| seed 909241 | 4.57 | 4.52 | 4.52 |

Skies 404, 405 and 408, `hd142b9` and `uvceti` were run at about 4b2b200f, before the last change to the bandpass. [Earlier runs](selfcal-measured.md) of 405 and 408 gave 0.98 and 1.01, and 405 now reads once more.
`lwa` keeps no gains. In none of the guide's skies or the real sets was a source taken to vary.

## The cases that are worse

These are the cases that are known to be over 0.2% worse than at either release. 111f88ec was not run again, so its rows are those that an earlier comparison found, at 581b5c04.

| case | 111f88ec | 61a1122a | d1677ffa | verdict |
|---|---|---|---|---|
| 5017 | 7.58 | 2.83 | 3.37 | Chance. At 581b5c04 it had 3.34, and four other draws of the noise gave 2.63 to 2.92, against 2.63 to 2.96 at 61a1122a |
| 5047 | 1.127 | 1.121 | 1.217 | Cleaning alone now comes within 10% of the noise, so the run does not go on for errors of 1 degree. Four other draws gave 1.10 to 1.22, against 1.16 to 1.28 |
| 5038 | 0.985 | 1.034 | 1.022 | It keeps no gains, as at 61a1122a. Not traced |
| 5023 | 1.337 | 1.403 | 1.374 | It is better than at 61a1122a. Not traced |
| 5000, 5007, 5015, 5029 and 5050 | | | | Under 1% worse. Not traced |
| `galaxy` | 1.038 | 1.043 | 1.042 | It had 1.039 at 581b5c04. Not traced |
| `m87` | 0.920 | 0.914 | 0.918 | Chance. Changing its visibilities by one part in a million gave 0.909 to 0.918. It keeps its gains, as at 111f88ec, where 61a1122a gave them up |
| `hd142b9` | 5.457 | 5.512 | 5.512 | It is not rounding. The cause came before 61a1122a, and was not traced |
| [one of 34 jets and halos](bugs/one-stall-ends-the-cycles.md) under an ionosphere | not run | 1.215 | 1.271 | Not traced |

## Cases that were last compared at 10b3ad35

| case | 111f88ec | 61a1122a | 10b3ad35 |
|---|---|---|---|
| geometric mean of seeds 930000 to 930059 | 2.93 | 1.50 | 1.46 |
| their mean reads | 14.9 | 14.0 | 14.4 |
| seed 930007 | 1.540 | 2.931 | 1.584 |
| seed 930008 | 1.539 | 1.578 | 1.576 |
| seed 820145 | 103 | 15.2 | 15.2 |
| seed 33033 | 30.9 | 2.26 | 2.25 |
| seed 909196 | 3.64 | 3.4 | 3.17 |
| seed 909226 | 8.2 | 3.66 | 3.67 |
| seed 871081 | 18.3 | 4.91 | 4.62 |

Of those 60 skies, only 930007 and 930008 were over 2% worse than at either release. Rounding alone moves the first between 1.39 and 1.88. Five draws of the second's noise give 1.55 to 1.68, against 1.54 to 1.60, and each version wins some.
Seed 871081 had risen to 7.91 at 581b5c04. Two other draws gave 8.3 both before and after that, and 10.6 and 8.4 at 61a1122a.
