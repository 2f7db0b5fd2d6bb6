# A recipe that reaches the noise on real skies

**The problem.** Self-calibration worked on our own simulator, whose skies were flat and on pixel centres. On two
independent simulators it ended 3 to 15 times above the noise, and took ten reads of the data. [A chain of
gains](gain-chain.md) and a model with a spectrum gave us the parts. This entry is about how they are put together.

Unless it says otherwise, a figure is from one run of `dishes` at 512 pixels with Briggs 0, and is in units of the thermal noise.

## A simulator that can disagree with us

The new skies are summed directly: curved power laws, times an Airy beam, through one screen of waves. A geometric
progression along the channels, as the old skies use, cannot hold 1/f phases. A product of each antenna's factors is
fast only for whole dumps, and a chunk is a few rows of many dumps. Sines and cosines in single precision, about the
middle of each block, cost 2 ns for each source and sample, and need no native code.

The judge (`tests/support/true_sky.py`) sees only a restored image. Its own tests show that it fails a wrong flux, a
shift, too much noise and too little.

## What limited the image, in the order found

| what we saw | cause | change | after |
|---|---|---|---|
| rings of 225 around bright points; their peak went 609, 130, 377, 118 in successive rounds | Lanczos's kernel errs by 1% on the longest baselines, and a model made afresh could not use it at all | a kernel of 15 taps, designed by least squares for the PSF's own spectrum, from the second round on | 1.29 became 1.09, in fewer rounds |
| a peak of 50 that changed its sign in every pass; on thinned data the residual stuck at 15 to 45 | the gains and the cleaning both removed the same error, and whole Newton steps also swing on sparse data | steps of 0.7 | 3.7 became 1.11 on 16,000 channels |
| a cross of 45 around the brightest point, in the restored image but not the residual | a beam of 2.4 pixels sees scales on which no kernel can be right | restore those scales from a true Gaussian | 16 |
| the VLBA's M87, with phase errors added, lost 5.5% of its flux and ended at 1.24 times its best | amplitudes began against half of the jet | keep early amplitudes only if their significance is above 5 | 0.98 times, with 99% |
| constant errors on 20 antennas left the sky displaced, and fluxes 12% off | delays let the gains follow a displaced model exactly | take out a shift that explains most of the delays, and make the model afresh | within the test's limits |
| rounds of cleaning took 3 to 12 s on a large node | each of 9 or 16 small facets transformed its whole margin | boxes of 1,024 pixels | 1 to 2.6 s |

**Fused or separate solves.** On thinned data, with directions off:

| design | passes on the sample | where they ended, against a noise of 3.5 | all reads | final error |
|---|---|---|---|---|
| fused, whole steps | 8 | 21.6, and rising | 5.7 | 1.15, with fluxes up to 16% off |
| a pass for each solve, whole steps | 22 | 3.3 | 5.8 | 1.03 |
| **fused, steps of 0.65** | 11 | 3.3 | 4.9 | 1.02 |

**Tried and dropped.** A linear least-squares fit of all the pixels around each bright point gave 1.08 against 1.09, with a
worse artefact. Replacing a patch by a point even when that fitted a little worse gave the same image as not doing so.
Neither was committed. Making the model afresh in every round of cycle 2, which the old recipe needed, stalled at 1.6.

**Wrong guesses.** We thought that three full reads should be one solve and two cleans. The gains then kept the faint sky that
they had absorbed from the sample: faint fluxes were 24% low, against 3.5% with two solves. We also trusted the estimate of
the thermal noise to end a run. With four channels it rose with the residual, and a diverging run stopped as if finished, so
it is now used for that only on thinned data. Averaging channels would keep more of the sensitivity than thinning does, but at
65,536 pixels a channel is already a fifth of a turn wide.

## What the limit on reads counts

It counts visibilities. The PSF and the density read only weights, and are now reported apart, where before they counted as
whole reads. Counted the old way, a run on 16,000 channels with Briggs weights takes about 5.9, and not 3.8.

## Tests that were loosened

Six tests were loosened when these defaults came in. Five have their old limits back.

| test | old limit | loosened to | now |
|---|---|---|---|
| residual with constant errors on 20 antennas | 1.2 times the noise | 1.3 | **restored**, and gives 1.15. The remnants of sources in the corners had been [taken for sources outside](bugs/edge-source-moves-the-sky.md) |
| worst flux in a field of 30 degrees | 1.3% | 2% | **restored**, and gives about 1.1% |
| a catalogue's positions | 0.1 pixels | 0.2 | **restored** by `7c7e78d` |
| the short test of `stations` | its whole ionosphere | half of it | **restored**. The worst artefact is about 45 sigma, against a limit of 50, where it was 60 |
| errors whose gains are rolled back | 0.08 degrees | 0.055 | The old case was wrong: its gains bring the image from 1.7e-5 to 0.9e-5 Jy/beam of one with the same noise and no errors. A test now wants them kept |
| a thinned run's dirty image | of all the data | of the sample | **restored**, for [one more read](bugs/thinned-run-dirty-image.md) |

**An independent review** judged the last two rows.

- The old case of rolling back was wrong. A test that wants gains given up needs gains that do not help, and these do, by a measure that owes nothing to the run's own residual.
  The help is slight, though. What nearly halves is the part of the error that the gains cause, which is a fifth of the noise, so the whole error falls by under 2%.
  The test of rolling back has all its old assertions, and the new test holds the limit from the other side, so the pair is as strict.
- The old test of the dirty image was not wrong, and its limit was simply given up. One more read would indeed break the limit of 4.3, but nothing shows that a run with room to spare,
  or one whose user asks, could not make that image. Such a run now makes it.

## The peer

WSClean 3.1 with QuartiCal diverged to 19 to 46 times the noise until the dead antenna was flagged by hand, since corrected
data keep their weights. Its multiscale option was tried only before that was found, so its diffuse flux may be improvable.
It crashed in writing a model to three unequal windows. On `stations` with one window it reached 0.98 after two solves and 321 s.

## The estimate of time

A full pass over 1e8 stored visibilities took 25 to 29 core-seconds on a crowded machine, where the plan's cost of an invert
was about 13 ns each. `plan --selfcal` therefore charges five inverts and 140 ns, times the usual margin of 1.5.

For 400 TB at 65,536 pixels it gives 22.5 to 27 hours on 500 nodes of 16 cores and 256 GiB, and 178 hours with half of each.
With 2 dumps to extrapolate from, and an earlier formula, it gave 40 hours on 8 cores: so the figure depends much on the sample.
Planning the thinned passes with the facets of the whole data was refused at that size, for repeating FFTs. They now get their own
facets if that happens, but no test reaches that path, and the forecast leaves those plans out.

## 2,000 antennas on separate machines

[Another page](selfcal-measured.md) has the run. Of its 486 seconds, 173 went on streaming, 193 on finishing steps and 70 on
minor cycles, and the gridders were busy for only 5 of the 33 core-hours. A thinned pass took 34 s, and a full one, with seven
times the data, only 41. Finishing took 24 s in most thinned passes that refined directions or searched outside the image, and 9 s
in the full ones. We did not find out why. Cycle 3 added nothing on this sky. `skyfacet verify` was stopped after 25 s, unfinished.

## When each cycle ends

| cycle | solves for | cleans | ends |
|---|---|---|---|
| 1 | phases and delays | to a fifth of the peak | after one major cycle |
| 2 | also amplitudes, a bandpass and eight directions | to 3 sigma, in a mask of 7 | at 10 sigma, or when the residual falls by under 20% |
| 3 | the same | to 1 sigma, in a mask of 5 | when it falls by under 5%, twice if it is above the noise and unthinned, and the gains are still |
| 4, only after [thinning](../docs/selfcal.md#large-data-are-thinned) | the same, from all the data | the same | the same |
| final | nothing | the same | at the noise |

The model has a spectrum. It has Gaussians as well as points if the band is over 4% wide and the field under 20 degrees.
Amplitudes wait for a model that explains the data. The sky keeps the data's flux scale and spectrum, and their
position unless the antennas' delays, or phases that turn with the Earth, show that to be wrong.
