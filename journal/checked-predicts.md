# Checking a predict by its own result

A kernel's error is a share of its input, and the promise of 1e-6 is a share of the result. A predict chose its kernel from a forecast of both, at 64 samples, and nothing checked it.
[A pair of opposite sources missed by 16 times](bugs/predict-of-opposite-sources-misses-silently.md). An invert can look at its image and make it again, but a predict's chunks may be read as soon as they are written.

## Options

| option | verdict |
|---|---|
| Bound the error by the sum of the model's pixels | It is a proof, but for a dense model of 8,192 pixels it is 6,500 times the result. Ordinary predicts would take the finest kernel. Not built. |
| Compare each unit with a direct sum | It needs the whole model on each gridder. Not built. |
| Measure the spectrum around each sample in its subgrid | A subgrid holds one w-plane, so the peak at the origin would have to be widened by the tower's smear, and would raise false alarms. Not built. |
| Publish each unit that is accurate by itself, and repeat the others | A finer plan has other units, so chunks that had been read would vanish for a while. Not built. |
| Estimate the error in Jy beforehand, and measure the result's size | Chosen. |

## The check

A result's peak and its sum of squares can only grow as units are added. So once those of the written units are large enough beside the error, the whole is accurate even if all the rest is 0.
Until then the coordinator commits no receipt. If the pass ends first, nothing could be read, so it is dropped and repeated like a coarse image.

The kernel is chosen with a margin, so that a sixth of the samples should be enough. For a point or a dense model it is about a tenth. If only a few short baselines can show the peak, the unit of the brightest probe goes first.
A pass that is asked to stop goes on until it can save its work, or until a grace has run out which doubles each time. The finest kernel withholds nothing, since there is no better one to wait for, and its run warns by what it has measured.

## The error in Jy

1,481 models of `tests/support/cancelling_cases.py`, of up to 1,100 pixels, were predicted with each kernel. The table has the worst error, less the result's own rounding, as a share of the kernel's accuracy times a size of the model.
"Near" is the highest amplitude that a probe's kernel reaches, "rms" the model's over the whole uv plane, and "region" the peak of its brightest 6 by 6 blocks anywhere in that plane.

| error | against the greatest of | 1e-6 | 3e-7 | 1e-8 | 2.5e-9 | 2e-11 | share used |
|---|---|---|---|---|---|---|---|
| peak | rms, region | 0.49 | 0.60 | 0.28 | 0.28 | 0.33 | |
| peak | rms, region, near | 0.18 | 0.13 | 0.12 | 0.28 | 0.21 | 0.5 |
| rms | rms, own, near / 2, region / 7 | 0.25 | 0.16 | 0.09 | 0.15 | 0.22 | 0.3 |

A mean over the neighbourhood, in place of its highest amplitude, was tried for the rms. Lattices of sources then reached 0.42. These shares are measured and not proved, so the error is still an estimate. The size of the result no longer is.

## The finest kernel

It was believed to err by 1e-11 of the input, which had been measured on smooth models in the middle of the image. For sources in the corners it was 2e-10. These are the worst errors of 43 such cases, as shares of the sum of the pixels:

| oversampling along u and v | along w | window | padding | worst |
|---|---|---|---|---|
| 4 | 4 | 19 | 1.5 times | 1.5e-10 |
| 4 | 12 | 19 | 1.5 | 1.3e-10 |
| 6 | 12 | 19 | 1.5 | 1.2e-10 |
| 4 | 12 | 23 | 1.5 | 1.2e-9 |
| 4 | 8 | 22 | 2 | 5.1e-12 |
| 4 | 12 | 22 | 2 | 3.6e-12 |
| 5 | 12 | 22 | 2 | 8.9e-12 |

The first guess was the cubics that give the taps along w, but finer layers gained nothing by themselves. The limit was the window, which magnifies the rounding of doubles at a facet's corner. With facets padded to twice their width it falls far less.
The finest kernel now has 4, 10, 21 and 2. Its worst relative error among the 1,481 models was 3.7e-7 wherever the largest visibility was over 1e-5 of the input.

More padding made cubes of some sizes be refused by gridders with more memory than others that took them, since their strips allowed for the usual spectra only. They now allow for both.

## Residuals

A residual is judged by its model's dirty image, which no pass makes, and a cube's planes are cut from data that were subtracted once. So these still rest on the forecast, which was made safer in three ways.
Its probes are drawn by weight. If they find weight on under six baselines, which may all lie in nulls, it takes the finest kernel. And if short baselines see little of a model, their image is taken to cancel by that factor once more, as a dipole's does.

## The fuzzer

`python -m benchmarks.fuzz_cancelling` ran the 3,000 seeds from 800000 at 981dcc9e, as whole runs on a local cluster. It then had natural and uniform weights, but no tapers, gains or shifted centres.

| kind | cases | repeated | warned | over 1e-5 of their input | the worst error of those |
|---|---|---|---|---|---|
| predicts | 750 | 3 | 41 | 701 | 2.7e-7 |
| inverts | 750 | 533 | 94 | 715 | 9.0e-7 |
| residuals | 750 | 2 | 139 | 639 | 3.8e-7 |
| planes | 350 | 133 | 134 | 333 | 6.9e-7 |
| planes of residuals | 400 | 29 | 74 | 357 | 4.5e-7 |

No result over 1e-5 of its input missed. [One below that](bugs/faintest-image-misses-without-a-warning.md) missed with no warning, and now has one. Many runs warned although they were right, since the estimates are cautious.
Earlier seeds found [planes' remainders](bugs/remainders-of-planes-were-zero.md), a residual whose weight lay on two rows, and [an alias at the edge](bugs/alias-beside-a-source-at-the-edge.md), which are fixed.

### With tapers, gains and shifts

The fuzzer now also draws Briggs weights, tapers, plain gains, chains of gains and shifted centres. Of the 3,000 seeds from 910000, there was time for 2,200 at d213ba67. The table has the first 2,100.

| kind | cases | repeated | warned | over 1e-5 of their input | misses |
|---|---|---|---|---|---|
| predicts | 525 | 4 | 24 | 492 | 0 |
| inverts | 525 | 392 | 21 | 502 | 3 |
| residuals | 525 | 0 | 95 | 444 | 0 |
| planes | 257 | 137 | 14 | 243 | 2 |
| planes of residuals | 268 | 44 | 50 | 234 | 0 |

Of those, 1,045 had a shift, 741 drawn weights, 421 plain gains and 399 a chain.

- Seeds 911073, 911617, 911693 and 912027 missed by up to 2.2 times, with no warning. All have a chain, [whose rounding errs alike along a baseline](bugs/rounded-gains-err-alike-along-a-row.md). We measured that for the first and the last.
  Seeds 912131 and 912183 are planes with a chain too, and missed by four times. All six are now fixed.
- Seed 911631 differed by 0.9% from the reference. It has 450 samples exactly on the edges of cells of the weights, and the two round about 200 of those to different sides. That is no error of either.
- An earlier 200 seeds from 900000 found [an estimate that read only some channels](bugs/unscored-channels-hide-an-images-error.md), which is fixed.

### With gains in double precision

Of 500 seeds from 920000, seeds 920061 and 920105 differed from the reference as 911631 had. In each, some 40 samples of a lattice lay within 4e-15 cells of an edge of the weights' grid.
With the reference multiplying in the product's order, all three were within 1.6e-7. The judge and the reference are unchanged, but the fuzzer's lattices are now smaller by 1e-11, which takes them off the edges.

The 2,300 seeds from 930000 then had no miss. That run was stopped because a trial outside the fuzzer found [rows that are the same in every channel](bugs/rounded-gains-err-alike-along-a-row.md), and their fix changed the code.
The fuzzer's planes have at most 20 channels, which is too few to show that.

At de8ae264, `python -m benchmarks.fuzz_cancelling --first 950000` ran all 3,000 of its cases, and **found no miss**. Of those, 1,508 had a shift, 1,120 drawn weights, 588 plain gains and 574 a chain.

| kind | cases | repeated | warned | over 1e-5 of their input | the worst error of those |
|---|---|---|---|---|---|
| predicts | 750 | 5 | 44 | 699 | 2.6e-7 |
| inverts | 750 | 540 | 48 | 699 | 4.6e-7 |
| residuals | 750 | 1 | 128 | 650 | 2.9e-7 |
| planes | 416 | 221 | 24 | 400 | 5.9e-7 |
| planes of residuals | 334 | 48 | 56 | 298 | 3.7e-7 |

`--spectra` makes every case a dynamic spectrum. Of 300 seeds from 940000, 219 were over 1e-5 of their input, and the worst of those erred by 9.7e-8. Of the others, 35 missed or were exactly 0, and none warned. Such runs now warn.
At de8ae264, 200 seeds from 960000 had no miss. The worst of the 134 that were over 1e-5 erred by 1.2e-7.

## When a finer kernel is taken

A kernel's error is a share of its input. So the usual kernel is too coarse for an image whose peak is under a fourteenth of a source outside it, and for a model that the baselines resolve out. Skyfacet then takes a finer one, which can be over ten times as slow.

- A predict chooses when it is submitted, and is refused if memory is short. It then checks that choice against the visibilities that it makes. No chunk can be read, and no progress is saved, until
  they are large enough beside the kernel's error, which usually takes about a tenth of them. If they never are, the step is renamed `coarse-predict` and is repeated with a finer kernel.
- A run that subtracts a model chooses as a predict does, by the samples that have weight. It takes the finest kernel if fewer than about six baselines have any.
- An invert finds out only when its image is finished. It then renames that product, as `coarse-image` for example, and makes it again. That also happens if sub-bands cancel in their mean, or the phases are nearly random.

With a finer kernel, samples are also shifted, corrected and weighted in double precision.
