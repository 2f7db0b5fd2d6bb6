# Condensing short tracks

*Condensing was replaced by [gridding along rays](rays.md) in df8f5ee.*

## The problem

Gridding costs 60 to 100 ns a sample, and neighbouring channels of a short baseline land on almost
the same cell. Along a row, the phase at any pixel is a smooth function of frequency, so a row's
channels can be replaced by fewer, through one real matrix, at about 2 ns a visibility.

## Options

Nodes needed for 256 channels at an error of 4.4e-8, by the track's length in cells of 1/field.
The gain is the largest sum of magnitudes in a row of the matrix. It bounds how far the gridder's
own error can be magnified on the way back.

| length | Chebyshev nodes | chosen channels | gain, pivoted QR | gain, after swaps | time to build |
|---|---|---|---|---|---|
| 0.44 | 8 | 8 | 4.0 | 2.1 | 2 ms |
| 1 | 11 | 9 | 4.8 | 2.2 | 2 ms |
| 4 | 19 | 15 | 5.0 | 2.8 | 2 ms |
| 16 | 45 | 32 | 12.0 | 4.0 | 3 ms |
| 64 | 131 | 85 | 16.1 | 5.6 | 9 ms |
| 144 | 265 | 166 | 21.1 | 11.3 | 12 ms |

Polynomials need pi/2 nodes for each cell of track, where the band limit needs one. An
interpolative decomposition gets near that limit, works for any spacing of channels, and picks
nodes that are real channels, so they never leave the chunk's footprint or the grid. Swapping nodes
to maximise their volume halves the gain for a few milliseconds.

## Chosen

The interpolative decomposition, for rows that keep at most 80% of their channels. Rows are graded
by the square root of their length, so that about 40 matrices serve every evenly spaced window.
With it and without it, on a few units of each preset, alternately, on a very busy machine:

| | samples left | core-seconds without | with |
|---|---|---|---|
| `standin` | 36% | 21.7 | 15.0 |
| `cored` | 40% | 3.4 | 2.7 |
| `wide` | 91% | 13.8 | 13.0 |

These units were spread evenly over the plans' order, and so over-represent sparse regions, where
the towers cost more than the samples. `benchmarks/single_core.py` shows the dense case.

## What it costs

Accuracy. Predicting one source in a corner, the worst of millions of samples errs about twice as
much as without condensing (3.6e-7 against 1.7e-7). The kernels' share of the error was cut to pay
for that: see `accuracy-budget.md`.

## Wrong guess

That long baselines would gain nothing. `standin`'s longest have about 1.3 channels for each cell
of track, but most baselines are far shorter than the longest.
