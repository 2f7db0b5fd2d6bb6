# The slow mode was a shift of the sky

With 20 to 32 antennas, and gains that are constant or sources between pixels, self-calibration stalled at 1.4 to 4
times the noise. We had put that down to a blur, which the model and the amplitudes hand back and forth, and I
meant to extrapolate the iteration. Figures are the residual over the thermal noise, from a throwaway script with ducc0
for the passes. The service's are in [a page of their own](selfcal-measured.md).

## How I knew

The stalled runs had flux errors of up to 25% at the sources' true pixels, and of under 1% once one shift was fitted to
them all. The residual rose with that shift. A gradient of phase across the array moves the sky, and random errors hold
some gradient, so the first model is out of place, and every solve then agrees with it. Only the bandwidth tells a
gradient from a shift: with a band of 32%, an iteration removes about 0.32^2 / 12 of it, or under 1%.

So I cheated, and used the true gains to take the gradient out of each solve, and nothing else. That removed the stall:

| three seeds each | as it was | the gradient removed by cheating | by the slopes |
|---|---|---|---|
| 20 antennas, constant gains, a beam of 7 pixels | 1.13, 2.50, 2.01 | 0.98, 1.02, 0.99 | 0.98, 1.02, 0.99 |
| 27, constant, between pixels | 1.90, 1.27, 3.06 | 1.09, 1.10, 1.11 | 1.08, 1.11, 1.12 |
| 24, six independent dumps, between pixels | 1.49, 1.50, 1.19 | 1.13, 1.12, 1.18 | 1.16, 1.13, 1.14 |
| 32, constant, between pixels, Briggs, a band of 10% | 2.77, 1.91, 1.96 | 1.04, 1.08, 1.06 | 1.02, 1.08, 1.02 |
| 40, slow, between pixels | 2.48, 1.18, 2.06 | 1.16, 1.22, 1.16 | 1.12, 1.24, 1.19 |

Positions went from as much as 0.7 pixels wrong to 0.02 or less. The first row took 20 to 22 passes in place of 33 to
36. The others took up to 14 more than before, because they no longer stall. Extrapolation was never tried: two
numbers can be measured outright.

## Measuring it

A shift leaves a slope of phase across the band, in proportion to the baseline. Three designs were run:

| | 20 antennas, constant | 24, a band of 5% | extended, 27 antennas |
|---|---|---|---|
| a slope for each row, which needs no gains; applied in the next pass | 1.00, 1.03, 0.99 | 6.54, 1.50, 1.07 | 1.39, 0.99, 1.25 |
| the same, within blocks of two channels | 1.60, 15, 11 | | 29, 1.33, 2e7 |
| across the whole band, and applied to the same pass's gains | 0.98, 1.02, 0.99 | 1.04, 1.11, 1.03 | 1.04, 1.02, 1.02 |

The first two need no more memory, and I wanted them to work. But a chunk holds only a block of the band, where the
model's errors swamp the slope, and a late correction swings. So the third was built (44168c6): five more sums for each
baseline. The shards add up one small fit, and the shift is applied as tiles are read, just as the flux scale is. No
shard waits for another. The sums take 64 bytes in place of 24, so it is not done above 512 antennas.

## Doing no harm

An antenna's own delay is a slope too. The fit therefore finds every antenna's slope, and is used only if one shift
explains enough of them. With errors of 5 and 20 degrees across the band, five seeds each, and on clean data of a narrow band:

| the share that must be explained | runs with delays that were moved | the worst position, pixels | 24 antennas, a band of 5% |
|---|---|---|---|
| never centred | | 0.50 | 0.99, 0.99, 1.01 |
| none | 8 of 10 | 1.26 | 1.00, 2.14, 1.43 |
| a quarter | 2 | 0.62 | 0.99, 0.99, 1.01 |
| **a half** | 0 | 0.50 | 0.99, 0.99, 1.01 |

The first solve overshot by 70%, since gains of phase alone do not say how much brighter the data are than the model.
The slopes are now divided by that.

## What is left

One channel has no slope, and a band of 2% has too little, so there the sky stays up to 0.8 pixels out of place.

With the stall gone I tried again to save passes in the deep cycle. In 60 random cases `mgain=0.95` took 25.1 passes
against 27.8, but one diverged, and so did one of three wide fields. At 0.9, in the deep cycle or in all, it saved 3 to
7%. On 40 antennas, fusing it left 1.4 to 1.6 where separate passes left 1.1 to 1.2. A mask that grows by 3 pixels in place of 2
diverged in 4 of 65, and a threshold of 0.3 sigma in 5 of 30. None of those was kept.
