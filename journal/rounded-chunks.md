# Rounding samples at ingest

**Problem.** The store's disks bound a day's work, and a sample takes 12 bytes there, nearly all of whose digits are noise. Some sites accept rounding, as LOFAR does.

## The form

Each row of a chunk has one step, and each visibility is scaled by the root of its weight first, so that all of a row have the same noise. A weight is a share of its row's largest, in 8 bits. `state/chunks/rounding.py` has the layout.

| choice | why |
|---|---|
| the sender rounds | what is accepted is then what is stored, and the link carries a third too. A resumed ingest makes the same bytes |
| shares are floats with a short mantissa, and not logarithms | no logarithm or power is taken, so every processor gives the same bits, as the exact sums of weights demand |
| a row with a share below 1/60,000 is kept whole | a prototype raised it to the least code, which would give a wild sample of no weight a large say. The first release flagged it, so one wild weight flagged its row |
| even steps up to the row's largest value | a compander would round bright data worse. One loud sample coarsens only its own row |
| no dither | a step is kept below the noise, which is then the dither |

For 800 rows of 256 channels of noise, with weights over four decades and the same bits in every row:

| bits | bytes a sample, from 12.14 | the error's rms over the noise |
|---|---|---|
| 8 | 3.17 | 0.0074 |
| 10 | 3.67 | 0.0018 |
| 12 | 4.17 | 0.00046 |
| 16 | 5.17 | 0.00003 |

Rounding took 21 ns a sample and widening 11, on a crowded core and into fresh memory. Every pass pays the second, so its loop is the next thing to improve. No whole pass was timed with rounded data.

## A row that needs more bits

[One bright channel erased the others](bugs/bits-erase-the-continuum-beside-a-maser.md), so a row's step must be held against its noise. Weights need not be calibrated, so the noise has to come from the samples.

Each sample is noise plus something. So is the misfit of three neighbours to a single fringe, a c - b b over b, from which a source that fills the band drops out at any rate of fringe. The least of all those in a row is seldom above the noise.
A row takes the fewest bits, and at least those asked for, with which its step is at most half of that. A step of half the noise adds 1% to it, and its bias is far below a float's rounding.

| option | why not |
|---|---|
| dither | it removes the bias, but a step of ten sigma still triples the noise |
| the median of a row's differences | a transmitter in over half of the channels passes for noise, and erases the rest |
| more bits for the whole chunk | one loud sample would cost thousands of rows their saving |
| a list of exact samples beside the row | it is smaller for one line, but a bright source that fills the band needs more bits as well, so there would be two mechanisms |

Those were reasoned about, and not built. The least of many is well below the noise, so the rule is cautious:

| samples | bits asked for | bytes a sample | the error's rms over the noise |
|---|---|---|---|
| noise, as above | 8 | 3.61 | 0.0031 |
| | 10 | 3.74 | 0.0017 |
| | 12 | 4.18 | 0.00045 |
| a line of 100 sigma in 200 channels | 10 | 4.64 | 0.0063 |
| of 5,000 sigma | 10 | 6.68 | 0.0064 |
| of 100,000 sigma | 10 | 12.18 | 0 |

At 10 bits, chunks of the real LWA and UV Ceti sets grew by 2% and 1%.

Several sources that are each far above a sample's noise, and whose fringes turn by radians from one channel to the next, look like noise in every channel. So the step is [also held against the whole chunk's noise, and against the weights](bugs/bits-drown-a-field-with-bright-sources.md). That page has what this adds to the figures above.

## A self-calibration

`dishes` with 90 antennas and 1.5e6 visibilities, with Briggs weights, from one Measurement Set for each sky. These are single seeds, with the same bits in every row.

| dynamic range | bits | error over the thermal noise | worst artefact, sigma | bright fluxes | difference from the unrounded image, over its rms |
|---|---|---|---|---|---|
| 1e4 | none | 1.01 | 5 | -0.7% | |
| | 10 | 1.01 | 5 | -0.7% | 0.009 |
| | 8 | 1.02 | 5 | -0.7% | 0.035 |
| 1e5 | none | 1.06 | 20 | -0.6% | |
| | 10 | 1.06 | 20 | -0.6% | 0.083 |
| | 8 | 1.09 | 20 | -0.6% | 0.26 |

In the second sky a single sample is about 80 times its noise. Ten bits then add 0.6% to the residual, and eight add 4%. With more samples, the same dynamic range has less signal in each. Real data were not tried.

## What it gives up

An export of corrected data first proves that a set holds the very samples that were ingested, and rounded ones cannot be matched so. It is refused. A regrouped copy keeps the rounded values, but in the plain layout.
