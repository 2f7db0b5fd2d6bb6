# Q and U in the sky's frame

**The problem.** Q and U were imaged in the feeds' frame. On a simulated track over which the feeds turn by 150 degrees, a source's polarised flux was wrong by up to 93%, and the cleaned cubes had 20 times the thermal noise.
[The guide](../docs/polarisation.md#how-good-it-is) has today's figures.

## Where to turn them

| option | for | against |
|---|---|---|
| at ingest (not built) | one read of each, and no pairing of chunks | a wrong choice costs a new ingest, and gains for each feed could never be applied afterwards |
| in a cube's planes, from pieces of both (not built) | one read of each | only cubes would have it, and a model is subtracted before that |
| **in the view, as a chunk is read** | every pass has it unchanged, with its proof that each chunk counts once | Q and U are each read twice |

The partner is a member of the view that gives no chunks of its own, so it is kept from deletion, awaited by `--follow` and named in the provenance like any input.
Ingest cuts all parameters alike, but several senders may be numbered in another order in each. So the view holds offsets, and compares the coordinates of every pair that it opens.
Nothing was profiled.

## Signs

The tests' skies are made with a Jones matrix for each antenna. That could share a wrong convention with the product, so CASA's calibrater corrected them for the parallactic angle, with a receptor angle of 0.4 radians.
Against the same sky with fixed feeds, the cross hands' error fell from 150% to 0.86% for linear feeds, and from 144% to 0.67% for circular ones. That is about a quarter of a degree, whose cause was not looked for.
No real set with a known angle was at hand.

## What is refused

Three of the four real sets would have misled a reader that trusted them:

- The MWA's calls its mounts alt-azimuth. Arrays that are fixed to the ground are therefore known by name.
- ALMA's has its positions mirrored, to 68 degrees east. A first guard, that the field be above the horizon, would miss that for a site nearer to Greenwich. So ingest now works out some rows' UVW from the positions and times. That set fails, and passes once its positions are put right.
- The VLBA's has no one angle. Calibration may also have absorbed the differences between its antennas, which no file records.

## An independent review

Dirty images matched a direct sum to 2e-7 for two observations with different feeds, for two files, with half the baselines reversed, and with a time for each row. The review found three faults:

- A model's frame was checked only on the observation that it came from. But a file that is named with and without `--parang` makes two observations, as does regrouping. Any run's model is now checked. Comparing the files was not tried, since a model outlives its observation.
- Only the median antenna had to be near the site, so an array with one dish on another continent was turned by one angle. All must now be within 150 km.
- Of 174 sets with odd tables, 24 that 111f88ec reads gave an error or a NumPy warning, from `POSITION`, `MOUNT`, `RECEPTOR_ANGLE` or `BEAM_OFFSET`. What cannot be read there now counts as unknown.

## Gains for each feed: not built

With gains g exp(±d) for the two feeds, the difference of the parallel hands gains (d_p + d_q*) I, which is linear in d. The sources' own polarisation is in that difference too.
A NumPy trial solved each dump of 28 antennas against a perfect model of I, with the polarised flux of the K brightest points left free in each channel. Sources were 5 to 20% polarised, and d was 4% rms. These are the errors left in d, on two skies of each kind:

| sky | K = 0 | 8 | 32 |
|---|---|---|---|
| 30 points | 0.28 to 0.37% | 0.07 to 0.09% | 0.02% |
| one extended source of 200 points, each with its own angle | 1.2 to 1.3% | 1.2 to 1.3% | 1.1% |

So this cheap solve suits fields of points, but would silently write an extended source's polarisation into the gains.
A safe one probably needs cleaned models of Q and U, with their Faraday spectra, turned back to the feeds' frame. That was not tried.

## The beam of a rotating Q or U, in detail

With Faraday rotation, Q and U change sign within the band, so no one divisor corrects them. Where a pixel of Q, U or V departs from a power law by over 6 times the noise,
that departure is divided by the beam in each [sub-band](../docs/cleaning.md), and its mean is added. `flux_pb` and mosaics have it too. Near the rim, such a pixel is noisier than its neighbours.

- The pixel is blank if sub-bands in which the beam is under 2% could change it by 5% and by 3 times its noise. In a band of 60%, that begins where the mean beam is about 12%.
- Rotation within one sub-band cannot be seen, nor any in an image or a plane that has no sub-bands. If the angle turns by a radian in one, give more `--sub-bands`, or make a mosaic of a cube.

## The figures that left the guide

`python -m benchmarks.polarisation` sees eight points through each antenna's own Jones matrix, with no gain errors, and cleans eight planes of Q, U and V. These are the worst figures of four skies on which nothing was tuned, with 16 antennas and both kinds of feed:

| | with `--parang` | one of them without |
|---|---|---|
| noise over the thermal | 1.00 | 20 |
| polarisation of unpolarised sources | 0.06% | 0.7% |
| error in an angle | 0.4 degrees | 90 degrees |
| error in a rotation measure | 0.06 rad/m² | 52 rad/m² |
| error in a polarised flux | 0.12% | 93% |

`python -m benchmarks.polarisation --wsclean` times both programs in turn, here on two cores. WSClean is given data that need no turning.

| samples of each parameter | pixels | Skyfacet, after an ingest of under 2 s | WSClean |
|---|---|---|---|
| 23,000 | 128 | 10.7 to 12.1 s | 6.3 to 7.0 s |
| 1.1 million | 512 | 30 to 40 s | 90 and 98 s |
