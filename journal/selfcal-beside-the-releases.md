# Self-calibration beside the two releases

Each case is one default self-calibration in one process, with the same seed at 111f88ec, 61a1122a and 10b3ad35.
Simulated skies give their error in sigmas. Real sets give their residual over that of 61a1122a, with Briggs weights of 0, which the guide's skies have too, except `dishes`.

| case | 111f88ec | 61a1122a | 10b3ad35 |
|---|---|---|---|
| geometric mean of 60 new skies of [the trial of harm](no-harm-trial.md), from seeds 930000 to 930059 | 2.93 | 1.50 | 1.46 |
| their mean reads | 14.9 | 14.0 | 14.4 |
| `stations`, seed 401 | 1.027 | 1.026 | 1.026 |
| `galaxy`, seed 402 | 1.038 | 1.043 | 1.042 |
| `faint`, seed 403 | 0.999 | 0.999 | 0.999 |
| `dishes`, seed 404 | 1.015 | 1.013 | 1.013 |
| `m87` | 1.007 | 1.000 | 1.015 |
| `hd142b9` | 0.990 | 1.000 | 1.000 |
| `uvceti` | 1.008 | 1.000 | 1.000 |
| `lwa` | 1.000 | 1.000 | 1.000 |
| seed 820145 | 103 | 15.2 | 15.2 |
| seed 33033 | 30.9 | 2.26 | 2.25 |
| seed 909241 | 4.57 | 4.52 | 4.52 |
| seed 909196 | 3.64 | 3.4 | 3.17 |
| seed 909226 | 8.2 | 3.66 | 3.67 |
| seed 871081 | 18.3 | 4.91 | 4.62 |

The residual of `m87` is 1 to 2% higher than either release's. It keeps its gains, as at 111f88ec, where 61a1122a gave them up.
These are all the random skies that are over 2% worse than at either release.

| seed | 111f88ec | 61a1122a | 10b3ad35 |
|---|---|---|---|
| 930007 | 1.540 | 2.931 | 1.584 |
| 930008 | 1.539 | 1.578 | 1.576 |

The guide's two other skies were not compared for lack of time.

## Which of those differences are chance

Each case was run again after a79b4ca8, as it is and with three changes of its visibilities by one part in a million.

| case | those four runs | beside | verdict |
|---|---|---|---|
| `m87`, in mJy/beam | 0.909 to 0.918 | 0.914 in all four at 61a1122a | chance |
| 930007 | 1.39 to 1.88, with a mean of 1.52 | 1.54 at 111f88ec | chance |
| 930008 | 1.577 in all | 1.539 at 111f88ec | It is not rounding. But five draws of the noise give 1.55 to 1.68, against 1.54 to 1.60, and each version wins some |
| `hd142b9` | the same to five digits | 1% lower at 111f88ec | It is not rounding. The cause came before 61a1122a, and was not traced |

## After the light curves

The random skies and the real sets were run again in all three versions. The guide's skies were run only in the last, and are held against the releases' figures above. `faint` was run one commit earlier.

| case | 111f88ec | 61a1122a | 581b5c04 |
|---|---|---|---|
| geometric mean of seeds 5000 to 5059 of the trial of harm | 2.92 | 1.57 | 1.56 |
| their mean reads | 15.1 | 14.3 | 14.6 |
| `stations`, seed 401 | 1.027 | 1.026 | 1.026 |
| `galaxy`, seed 402 | 1.038 | 1.043 | 1.039 |
| `faint`, seed 403 | 0.999 | 0.999 | 0.999 |
| `dishes`, seed 404 | 1.015 | 1.013 | 1.013 |
| `m87`, its residual in mJy/beam | 0.920 | 0.914 | 0.918 |
| `hd142b9` | 5.457 | 5.512 | 5.512 |
| `uvceti` | 316.7 | 314.1 | 310.4 |
| `lwa`, over that of 61a1122a | 1.000 | 1.000 | 1.000 |

These are all the cases that are over 0.2% worse than at either release.

| case | 111f88ec | 61a1122a | 581b5c04 | verdict |
|---|---|---|---|---|
| 5017 | 7.58 | 2.85 | 3.34 | Chance. Four other draws of the noise give 2.63 to 2.92, against 2.63 to 2.96 at 61a1122a |
| 5047 | 1.127 | 1.121 | 1.217 | Cleaning alone now comes within 10% of the noise, so the run does not go on for errors of 1 degree. Four other draws give 1.10 to 1.22, against 1.16 to 1.28 |
| 5038 | 0.985 | 1.034 | 1.022 | It keeps no gains, as at 61a1122a. Not traced |
| 5023 | 1.337 | 1.403 | 1.374 | It is better than at 61a1122a. Not traced |
| 5000, 5015, 5029 and 5050 | | | | Under 1% worse. Not traced |
| `m87` | 0.920 | 0.914 | 0.918 | Within the 0.909 to 0.918 that rounding gave above |
| `hd142b9` | 5.457 | 5.512 | 5.512 | As above |

Outside that range of seeds, 871081 went from 4.60 to 7.91 sigmas with these last fixes, where 61a1122a has 4.91. Two other draws give 8.3 both before and after them, and 10.6 and 8.4 at 61a1122a.
The guide's two other skies, 405 and 408, were again not compared.
