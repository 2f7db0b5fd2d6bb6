# Models in another frame than the data

## The problem

A cube in LSRK has a model in LSRK, and so has any that CASA makes. Given back for topocentric data, it was evaluated at the stored frequencies, and so
[took a line from the wrong channels](bugs/model-cube-in-lsrk-is-read-as-topocentric.md).

## The options

Only the last was built. The others' figures are arithmetic, for a line whose sigma is two channels.

| way | worst error | why not |
|---|---|---|
| refuse any other frame | | A run's own model could not be subtracted from its own data. |
| shift the planes once, in the client | 30% of the peak for each channel of drift | A night drifts by up to 0.9 km/s, and nights by 60. An upload would also suit only one observation. |
| shift each row, and take the nearest plane | 15% | A channel lies across two planes. |
| **shift each row, and take each plane's share of the channel** | 6% | |

The last is the adjoint of how [a cube is aligned](spectral-frames.md), and uses the same function. Its error is that of smoothing twice, once into the planes and once out of them.
For a line with a sigma of three channels, the tests hold what is left to 4% of the peak. A model whose planes are the true sky has no such error, and agrees with casacore's shifts to their 2 m/s.

The upload states only its planes' span, step and frame. Each run adds the tracks of its own data, so one upload serves any observation.
A clean that goes on from such a model converts it to a polynomial at the middle of the first night, and then measures its residual afresh, as it does for any steps.

## What has no frame

WSClean writes `TOPOCENT` whatever its data had, so its word is ignored. A source list, or a run's polynomial, is a continuum in the data's frame: at an index of -0.7, the greatest shift changes it by 1.2e-4.

A topocentric model cannot be shifted to LSRK data, since it does not say at which times it held. Refusing them all would refuse harmless sub-bands of a continuum.
So planes that are 50 times further apart than the greatest shift, which is 0.85% of their frequency, are taken as they are when they cannot be shifted.
