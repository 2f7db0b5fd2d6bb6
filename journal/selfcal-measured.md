# Self-calibration on the simulator's skies, on real data and beside a peer

[The trial](no-harm-trial.md) has the random skies. These are runs of `benchmarks.selfcal`'s skies with default settings. The error is the rms against the true sky,
over the thermal noise. The worst artefact is in sigmas, and the position in beams. The other columns are errors of flux.

## With the continued PSF

Each row is one run in one process, after [that change](cut-psf-and-edges.md). Seeds 402, 403 and 408 ran before its lopsided kernels.

| sky | seed | reads | error | artefact | bright | faint | diffuse | position |
|---|---|---|---|---|---|---|---|---|
| `dishes` | 404 | 13 | 1.01 | 5 | 1.3% | -0.3% | 0.2% | 0.03 |
| `stations` | 401 | 12 | 1.01 | 5 | 1.3% | 0.6% | 1.5% | 0.02 |
| `stations` | 408 | 13 | 1.01 | 15 | -1.7% | -1.7% | -2.1% | 0.05 |
| `galaxy` | 402 | 12 | 1.04 | 18 | 0.6% | 7.7% | 0.5% | 0.01 |
| `faint` | 403 | 7 | 1.00 | 5 | | -0.3% | -1.1% | |
| `dishes` with 2,048 channels | 405 | 9.64 | 0.98 | 13 | 0.6% | 3.5% | -6.0% | 0.02 |

Five of them read once or twice more than in the next table. Seeds 404 and 401 did so just before that change too. Neither this nor the faint fluxes of `galaxy` was traced.

By `benchmarks.real_selfcal`, the residual over that of plain cleaning is 1.000 for `lwa`, 0.878 for `uvceti` and 0.956 for `m87`.
For `hd142b9` it had risen from the release's 0.864 to 1.000, which the test of harm allows. Its outliers add up to 8.6 mJy, and were held against the noise of Stokes V, 1.8, though the data scatter by 4.7. So they passed for a flare, and the gains were given up. They are now held against that scatter, and it has 0.863. The other three ran before that fix.

## With the survey

Each row is one run in one process, with the self-calibration of `661dfef7`. Where the code before [the survey](sky-survey.md) gave another error or artefact, that is in brackets.

| sky | seed | weights | reads | error | artefact | bright | faint | diffuse | position |
|---|---|---|---|---|---|---|---|---|---|
| `dishes` | 404 | natural | 11 | 1.01 (1.02) | 5 | 1.3% | -0.4% | -0.7% | 0.03 |
| `stations` | 401 | natural | 10 | 1.01 (1.02) | 5 | 1.4% | 0.8% | -3.1% | 0.02 |
| `stations` | 408 | Briggs 0.5 | 11 | 1.01 | 12 | -1.7% | -2.0% | -9.5% | 0.05 |
| `galaxy` | 402 | Briggs 0 | 11 | 1.04 | 16 (19) | 0.3% | 5.4% | 0.6% | 0.01 |
| `faint`, which is left as it is | 403 | Briggs 0 | 7 | 1.00 | 5 | | 0.0% | -3.3% | |
| `dishes` with 512 pixels, 40 antennas, 8 dumps and 2,048 channels | 405 | Briggs 0 | 7.98 | 0.99 | 12 | 0.6% | 5.4% | -3.9% | 0.02 |

The faint fluxes of `galaxy` had been 4.6% too high.

| real set | residual, beside that before the survey | model's flux |
|---|---|---|
| `lwa` | the same, in three reads where it took two | the same |
| `hd142b9` | 1.3% lower | 0.5% more |
| `m87` | 1.3% lower | within 0.5% |
| `uvceti` | 1.1% lower | 2.0% more |

The real sets were run at `128026ae`. The six skies then gave the same figures as above. All but `faint` took one more pass, for the phases of their outliers.

## Earlier measurements

Nothing was tuned on these seeds, though 404 showed a bug. Each row is one run. Those without a star were in the guide at `111f88ec`, and ran in one process,
and the others are of earlier code, which did not spend a pass on the outliers.

| sky | seed | weights | reads | error | artefact | bright | faint | diffuse | position |
|---|---|---|---|---|---|---|---|---|---|
| `dishes` | 404 | natural | 12 | 1.01 | 5 | 1.4% | -0.1% | -0.4% | 0.03 |
| `stations` | 401 | natural | 10 | 1.02 | 5 | 1.4% | 0.8% | -3.1% | 0.02 |
| `stations` | 408 | Briggs 0.5 | 10 | 1.01 | 22 | -1.7% | -2.2% | -8.7% | 0.05 |
| `galaxy` | 402 | Briggs 0 | 10 | 1.03 | 18 | 0.5% | 5.0% | 0.9% | 0.01 |
| `faint`, which is left as it is | 403 | Briggs 0 | 7 | 1.00 | 5 | | 0.0% | -3.3% | |
| 27 dishes with a dense core, 2 windows, 6 scans\* | 407 | natural | 12 | 1.02 | 5 | 0.4% | 1.3% | 0.7% | 0.03 |
| no drifts or delays, but pointing errors and a turning beam\* | 409 | Briggs 0 | 14 | 1.10 | 17 | -0.2% | -4.6% | 1.4% | 0.01 |
| 2,048 channels, 16 dumps | 406 | Briggs 0 | 5.81 | 1.02 | 9 | 0.2% | -3.5% | 2.3% | 0.05 |
| 16,000 channels, 48 dishes, 10 dumps | 405 | Briggs 0 | 7 | 0.99 | 9 | 0.4% | -2.0% | -4.8% | 0.02 |

The last four rows are `dishes` at 512 pixels, with 60 or 100 faint sources. Those of seeds 405 and 407 have a dynamic range of 20,000.

**Beside WSClean and QuartiCal**, on `dishes` with Briggs 0, in turn on the same four cores of a shared machine, at `ab25b3d`.
`benchmarks/peer_selfcal.py` has their recipe. They image twice the width, to subtract the sources outside, solve for no
directions, and are told which antenna is dead.

| seed | | seconds | error | artefact | bright | diffuse |
|---|---|---|---|---|---|---|
| 201, on which we tuned | Skyfacet | 56 | 1.01 | 16 | 0.7% | -5% |
| | WSClean and QuartiCal | 493 | 0.98 | 57 | 2.1% | -29% |
| 611 | Skyfacet | 65 | 1.02 | 17 | 1.2% | -1% |
| | WSClean and QuartiCal | 501 | 0.99 | 21 | 2.8% | -20% |
| 612 | Skyfacet | 58 | 1.01 | 8 | 0.2% | -5% |
| | WSClean and QuartiCal | 487 | 0.96 | 9 | 1.4% | -26% |

They solve twice, the fewest times that reach their depth: after one solve and about 225 s, their error was 2.4 to 2.7.
Their noise is 3 to 5% lower. The likely cause is that a wider image has finer cells for Briggs's weights.

**On real data.** `make test` uses four calibrated observations from the VLBA, ALMA, the MWA and OVRO-LWA, if
`SKYFACET_REAL_DATA` names their folder. None may end with a residual 3% higher, or 5% less flux, than plain cleaning gives.
With 30 degrees of phase error added to the VLBA's, the residual must return to within 10% of the undamaged data's.

**On 32 separate machines, with power cuts.** One run of `dishes` (seed 501) had 2,000 antennas, 4,096 channels, 2 dumps and
16,384 pixels, with natural weights. Its 1.6e10 visibilities were generated as they streamed. The sky had 26 sources and a dynamic
range of 30,000. The band was 14% wide, so the model had 2 terms and 4 sub-bands. The machines were virtual, with 248 cores in all, and
also ran Ceph. Two workers and the leader each lost power for 20 seconds, during the thinned cycles.

| seconds | core-hours | reads, and of weights | peak of a gridder and of a facet worker | error | artefact | bright | faint | diffuse | position |
|---|---|---|---|---|---|---|---|---|---|
| 486 | 33 | 3.29 and 1.14 | 1.6 and 3.3 GB | 1.04 | 6 | 0.3% | -9.1% | 3.8% | 0.14 |

The run did not find the two sources outside the image, whose sidelobes so many antennas make faint.

**What 400 TB needs.** These are estimates by `plan --selfcal --nodes 500 --terabytes 400`, for 16 dumps of `karoo` at
65,536 pixels with Briggs weights. They have 6 sub-bands, 4.3 reads of the visibilities and 2 of the weights.

| each of 500 nodes | facets | memory of a gridder and of a facet worker | hours | with the data in the nodes' caches |
|---|---|---|---|---|
| 16 cores, 256 GiB | 64 | 11.9 and 49.9 GB | 27 | 22.5 |
| 8 cores, 128 GiB | 100 | 11.9 and 28.3 GB | 178 | 173 |

So a day needs the larger nodes, with room on their disks for the data. The smaller ones probably spend their time transforming
w-planes again. The estimate multiplies the cost of 16 dumps by 98, though denser data cost less for each visibility, and it
leaves out the minor cycles and the planning of the thinned passes. No run of this size has been made.
