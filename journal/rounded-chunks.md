# Rounding samples at ingest

**Problem.** The store's disks bound a day's work, and a sample takes 12 bytes there, nearly all of whose digits are noise. Some sites accept rounding, as LOFAR does.

## The form

Each row of a chunk has one step, and each visibility is scaled by the root of its weight first, so that all of a row have the same noise. A weight is a share of its row's largest, in 8 bits. `state/chunks/rounding.py` has the layout.

| choice | why |
|---|---|
| the sender rounds | what is accepted is then what is stored, and the link carries a third too. A resumed ingest makes the same bytes |
| shares are floats with a short mantissa, and not logarithms | no logarithm or power is taken, so every processor gives the same bits, as the exact sums of weights demand |
| a share below 1/60,000 is flagged | a prototype raised it to the least code, which would give a wild sample of no weight a large say |
| even steps up to the row's largest value | a compander would round bright data worse. One loud sample coarsens only its own row |
| no dither | the noise is larger than a step wherever the rounding is harmless |

For 800 rows of 256 channels of noise, with weights over four decades:

| bits | bytes a sample, from 12.14 | the error's rms over the noise |
|---|---|---|
| 8 | 3.17 | 0.0074 |
| 10 | 3.67 | 0.0018 |
| 12 | 4.17 | 0.00046 |
| 16 | 5.17 | 0.00003 |

Rounding took 21 ns a sample and widening 11, on a crowded core and into fresh memory. Every pass pays the second, so its loop is the next thing to improve. No whole pass was timed with rounded data.

## A self-calibration

`dishes` with 90 antennas and 1.5e6 visibilities, with Briggs weights, from one Measurement Set for each sky. These are single seeds.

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
