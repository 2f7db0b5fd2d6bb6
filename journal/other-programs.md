# H5parms, source lists and UVFITS

The aim was that DP3 and WSClean understand our files and we theirs. DP3 6.6 installs from a wheel, so
`tests/test_other_programs.py` asks the programs themselves, and not our reading of their manuals.

## Writing an H5parm

The first version wrote each interval at its middle. But readers take the nearest solution. With intervals of six dumps
and one, the sixth dump is nearer to the second interval's middle, and gets the wrong gain. Writing both ends of each interval
makes the nearest always right, at twice the size, so that is done only when the middles would not do. For the same reason,
delays are written at every channel: on a grid of 17 frequencies across 400 MHz, 5 ns would err by up to 22 degrees.

**A wrong guess.** DP3 and losoto read our directions without complaint, and WSClean ran too. But its facet around a source
had the flux that the field's gains give (4.485 Jy), and not the source's own (4.874). The phase centre was at a right ascension
of 3.49 radians, and we had written the sources near -2.77, which is the same place. WSClean evidently compares them without wrapping,
so it chose the centre for every facet. With right ascensions near the centre's, it gives 4.876.

## Reading one

| option | for | against |
|---|---|---|
| upload it, and apply it in each pass | no second copy of the data | the service holds Stokes I, and DP3's usual solutions differ between the two feeds. It needs a new kind of upload, with quotas and deletion |
| **apply it as the file is ingested** | **right for diagonal gains; the service does not change** | other gains need another ingest, and it took 5.5 s in place of 1.9 for 1.6e7 visibilities |

The readers of all three formats give only Stokes parameters. One wrapper serves them all, because a correction
of XX by a and of YY by b turns I into I (a + b)/2 + Q (a - b)/2, and likewise for the other pairs.
All four parameters match DP3's `applycal` to 1e-6, for its own diagonal solutions and for clocks and TEC.

## Source lists

Our predict takes images, and a list's sources lie between pixels.

| option | error | cost |
|---|---|---|
| the nearest pixel | up to 1.3 radians of phase on each axis | none |
| a direct sum | none | sources times visibilities, and a second kind of predict, residual and solve |
| **a sinc in Kaiser's window, 50 pixels wide** | **under 3e-7, up to 80% of the grid's edge** | an ordinary model, mostly of empty tiles |

The w term shortens a baseline's fringes away from the centre, so the pixels are chosen from the whole length of the
longest baseline, and not from u and v alone. A Gaussian that is under 1.6 pixels in sigma would alias if it were sampled,
so it is drawn as a small grid of such points.

I expected WSClean's list to give its own `MODEL_DATA` to 1e-6, and got 4.7e-5. DP3's predict of that list agrees with
ours to 1e-6, and our predict of the same run's sub-band images agrees with WSClean to 1e-6. The list has right ascensions
to a millisecond of time, so the error is its own.

Planes at several frequencies become a polynomial, since that is what models are here. One through all of 16 noisy planes would swing
wildly between them. So a single pass gathers the planes' products with each other, which give the misfit of any number of
terms. The fewest that fit to 1e-6 are taken, or else four, with a warning.

## UVFITS

I first wrote the reader on pyuvdata 3.2.4, as an optional extra, and replaced it before it was committed.

| | pyuvdata | astropy's tables, and a memory map |
|---|---|---|
| to install | numba and llvmlite, 200 MB | nothing |
| memory | the whole file, in each process | a piece |
| opening a small file | 2.3 s | 0.02 s, after 0.6 s of imports |
| a file with just what imaging needs | refused, for lack of `GSTIA0` and then of `POLTYA` | read |
| the VLBA, whose mean position is underground | refused, until a further check is turned off | read |
| `EQUINOX = 1950` with no `EPOCH` | by its source, taken for ICRS without a word | B1950 |
| our code | 170 lines | 260 lines |

pyuvdata remains as the independent writer in the tests. The M87 data that it writes give the very same image as their Measurement Set.
No file from AIPS itself was to hand, so subarrays, several frequency setups and integer samples are read by the memo alone, and are untested.

## B1950

Converting the phase centre is not enough, because u and v point east and north of B1950. The two norths differ by up to
0.28 degrees over the cosine of the declination, which is 10 pixels at the edge of an image of 4,096. So ingest turns the baselines, and
everything after it is J2000. The test asks astropy where each pixel is in B1950, and sums the unturned data.

## How far a solution holds

The file is refused if it lacks an antenna or a selected channel that has unflagged data, or if its times are over a day away. Each selected time counts, but one between two solutions may be as far as half their usual step. Skyfacet's own solutions hold in their intervals and within 12 hours, which is enough for a calibrator's target but not for the next night. They hold for up to a day if the file's data run on from them with no pause of over six hours. A table of one time, such as a bandpass, holds for any. Another program's solutions are taken to be as wide as their spacing, unless they divide a window exactly. None holds beyond a factor of two in frequency, except a lone TEC or clock.

## When a list is summed, and when it is drawn

| | when | limits |
|---|---|---|
| a direct sum | `predict`, `solve` and `--subtract`, where drawing would be slower or impossible, or where the sources may cancel: their signs differ, or Gaussians outshine the points | 256 sources, anywhere on the sky; no very wide Gaussians. Not for cleaning, or a solve with directions, earlier gains or a residual image |
| drawing on an image | otherwise | every source must lie within the image, which `predict` and `solve` choose themselves. A point between pixels needs a margin of three pixels or more, and baselines within the uv grid. A power law across an octave takes about nine images of memory, and more if the sources cancel. A drawing is tried on about 64 of the selected samples, within any uv limits, and is made finer or refused if it errs there |

A drawing holds only for the band and the baselines that it was made for. If its id is given to a job on other data, as by `skyfacet settings`, it is refused beyond those: give the list again. The drawings of 61a1122a and earlier are not checked.

## Smaller differences

These are beside WSClean 3.1 and DP3 6.6. [The guide](../docs/wsclean.md#how-the-results-compare) has the larger ones.

- With `-pol IU -weight natural`, WSClean drops U in cells where all of I is flagged.
- If two sets' channels interleave, WSClean counts the channel after each sub-band twice.
- WSClean's own source list gives its `MODEL_DATA` only to 5e-5, because it rounds positions.
- DP3 leaves out the w term's change across a Gaussian, so Gaussians are compared at w = 0.
