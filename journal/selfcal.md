# The cycles of self-calibration

The defaults must take unseen data, with gain errors of 30 degrees and 10%, down to the thermal noise in few
passes. Ideas were tried first in a throwaway script of one process, with ducc0 for the passes and our own minor
cycles and solver. Figures are the whole residual's rms over the thermal noise, and are from that script unless
they are said to be the service's. The final measurements are in [a page of their own](selfcal-measured.md).

## Wrong components must leave

I began with the obvious: keep one model, allow negative components, and let each residual correct it. With
drifting gains that reached 1.0. With constant gains and few antennas it crawled, by a tenth or less a major
cycle. A blur that all sources share is nearly the same as lower amplitudes on the outer antennas, so the model
and the gains hand the error back and forth. On 20 antennas with constant gains, two seeds, a peak of 30,000 sigma:

| before the deep cycle | passes | residual |
|---|---|---|
| two major cycles on the same model | 16 | 3.4, 7.1 |
| the same, dropping components under 0.3 of a neighbour | 20 | 2.8, 5.8 |
| the same, collapsing compact islands to points | 20 | 2.2, 4.9; and 11.5 on a cored array |
| three restarts from a new dirty image, as scripts do | 25 | 1.1, 2.7 |
| afresh within the minor cycles, 4 times | 26 | 1.8, 4.1 |
| afresh, 8 times | 29 | 1.2, 2.4 |

The last two rows allow a longer deep cycle, so they are not cheaper than restarts here. But making the model afresh
costs no pass and loses no depth, so easy data do not pay for it: 27 antennas with drifting gains took 15 passes
that way, and 23 with restarts. Restarts also left a cored array at 1.3 and 2.4, against 1.0 and 1.1.

Two wrong guesses. I blamed corner sources that the gains had shifted off the image, but moving them inwards made it
no better. Then I blamed Hogbom's slowness, and added 20 steps of conjugate gradients on the mask: 3.3 against 3.2,
and a wide field diverged by a factor of 1e8.

## Fused, or a pass for the solve

A fused pass images with the gains before its own. The model then takes up an error that the next gains also
correct, and the noise swings. That matters at both ends:

- **The first solve has its own pass.** Fused, the second model is made from uncalibrated data.
- **The middle cycle is fused.** It takes as many major cycles as its peak needs to fall, whatever the gains do.
- **The deep cycle is not.** I had it fused until I tried sources between pixels, where it has real work to do.
  After 10 passes of that cycle, on six data sets, fused left 2.42, 1.86, 2.10, 1.37, 1.82 and 2.02, and separate
  2.28, 1.47, 1.77, 1.38, 1.41 and 1.69. The price is a few passes on data that were finished already.

The service, on six data sets of 27 antennas with sources on pixels (`benchmarks.selfcal --orders`):

| | passes | in all | residual |
|---|---|---|---|
| never fused | 34, 29, 29, 19, 34, 25 | 170 | 1.00 to 1.03 |
| always fused | 26, 26, 17, 22, 27, 23 | 141 | 1.00 to 1.11 |
| the default: only the middle cycle | 27, 23, 21, 17, 34, 25 | 147 | 1.00 to 1.12 |

Fusing saves a sixth of the passes, not the half that I expected, because it needs more major cycles. On these skies,
always fusing is as good as the default. Real sources lie between pixels, and that decided it.

## Wide fields diverged

On `wide` (30 degrees, w as large as u) the deep cycle came near the noise and then blew up: 65 and 137 times it. The
service's check caught that, and went back to 2.3 and 3.9. The PSF in a corner is not the central one, and pairs of
opposite components that the central PSF hardly sees grow with each major cycle.

| remedy | `wide`, two seeds | 20 antennas, 2 degrees |
|---|---|---|
| none | 65, 137 | 2.1, 4.5 |
| `--mgain 0.6` | 1.17, 1.20 | 3.3, 7.6 |
| a spike of 0.03 on the PSF | 1.12, 181 | 2.2, 5.0 |
| of 0.1 | 1.12, 1.10 | 2.2, 5.5 |
| of 0.3 | 1.09, 1.14 | 2.5, 6.3 |

A spike slows narrow fields, which do not need it. So it is a quarter of the field's width in radians, for any
cleaning that allows negative components.

The spike also sets how deep a round may go, as far sidelobes do: to a fifth of the peak at 30 degrees. With `mgain=0.95`
and no such floor, one wide field of three diverged, spike and all.

## Multiscale diverged

It ended above 3 times the noise in 9 of 18 small runs, on points too, and in 3 with the true gains, so calibration was not the cause. The
model's total flux swung, so I blamed the widest scales. The cause was radler's convolutions, which pad by a tenth, so
that the wings of a smoothed PSF wrap round.

| on five kinds of data, three seeds each | runs above 1.5 times the noise | radler's bytes for each pixel |
|---|---|---|
| as it was | 9 | 127 |
| only scales whose smoothed PSF has far sidelobes under 0.15 | 5 | |
| padding by 1.5 | 1 | 203 |
| **by 2** (a4f61b0) | 0 | 235 |

A box of 1,536 pixels took 46 s in place of 27, on a busy machine. Leaving out scales as well gained nothing.

## Doing no harm

On faint sources with no gain errors, the service's first solve flagged 80 to 87%. Longer intervals cured that, but the
amplitudes were then 20% of pure noise, and the residual was 1.08 and 1.11 against 1.00 and 1.02 with no gains.
Gains help only if their true scatter exceeds their noise, so a table is now applied only if its variance is more than
twice what its signal to noise explains.

## When to stop

Cleaning alone has diverged when its peak doubles. New gains can rightly do that, since they give back the flux that
decorrelation hid, so cycles are judged by their noise. Runs that recovered swung by up to 2, and the limit is 3.
A run that stops completes, with a warning: failing it would deny the user the restored image of the good cycles.

A branch copies what it inherits. Counting references to the parent's tiles would save the copy, but deleting a
run would no longer be deleting a folder.

## What is missed

Two faults of these cycles were mended later: they [harmed extended skies](balanced-solves.md), and they
[stalled with few antennas](centring.md), where the blur that is blamed above was mostly a shift. What remains is in
[a page of their own](selfcal-measured.md).

- **Passes.** A run took 17 to 38. [Large data are now thinned](passes.md), and small ones still take many.
- **Multiscale fits the noise.** On a small `demo` with no gain errors, its automatic mask came to hold 49 to 72% of the
  image, and all of that is cleaned to 1 sigma. In the script, three seeds ended at 0.64 to 0.82 times the thermal noise. Stopping
  at 3 sigma left 2.2 to 2.4, so the default stays. A mask for each scale, as WSClean has, was not tried.
