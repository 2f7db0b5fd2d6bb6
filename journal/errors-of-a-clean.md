# The errors that a clean ends with

**Problem.** A pass errs by a share of what goes into it, and the promise is relative to the final residual or to its model's dirty image. A run checked its first image, and any model that it was given.
Nothing checked what cleaning then did to either. Testers found [a model whose terms cancelled](bugs/a-flagged-window-spoils-the-residual.md), and [deltas that kept the error of a far larger image](bugs/deltas-keep-the-error-of-a-faded-source.md).

## The check

Once an image is restored, `workflows/exactness.py` holds three absolute errors against its size, in both norms. It needs only the steps' statistics, so every coordinator decides alike.

| error | bound | if it is too large |
|---|---|---|
| a chain of deltas | a quarter of the kernel's accuracy times the largest image of the chain, plus each coarse kernel's tolerance times the residual that was cleaned | one more read |
| the first residual of a given model, as from a far source's alias | the estimate that that pass made of itself | one more read |
| the final model | 0.15 of the accuracy times the rms of its visibilities over the whole uv plane, and 6e-8 of that rms with each term by itself. Both are held against the rms that the beam sees | one more read, with the finer kernel |

That read is called `residual-exact`. It bounds its own error as a dirty image does, and is repeated with a finer kernel if that fails. The run then restores again.
Only if the finest kernel that fits may still miss does it warn, as for any image.

The 0.15 is [that of a given model](checked-predicts.md). The two flagged windows that showed the bug erred by 8e-9 and 1e-8 of the sum of their terms, which is at most 2e-8 of their rms.

| option | why not |
|---|---|
| refuse a delta once the image has shrunk | the last round may shrink it most, so the end must be checked anyway. Errors of 1e-7 of a faded source do not mislead the rounds |
| keep residuals in double precision | the first read's kernel errs by as much as the rounding |
| probe each round's model, as a given one is | it reads the whole model on one machine in every cycle. Restoring has the sums at hand |
| the restored image alone, for the size | its rms lacks the sidelobes of the model's dirty image, so sparse arrays would read again for nothing. Where the run has the data's dirty image, that less the residual is a floor |

**Cost.** None in a usual run. One that goes on from a model which is several times too bright reads once more and restores twice. Under `--max-reads` it [does so only if a read is left, and otherwise warns](bugs/an-exact-residual-passes-max-reads.md).

## The seeded test

`tests/support/hard_cleans.py` draws one to four windows, with flagged edges and whole flagged windows, a source of up to 3,000 Jy outside, a starting model of up to 3,000 Jy, weights and settings.
Its oracle sums the model directly, and images with ducc0 at 1e-10. `tests/test_hard_cleans.py` runs a few seeds.

These new seeds were each run once, after the fixes. There was no time for the 1,000 that were wanted.

| way | seeds | holds to 1e-6 | misses | worst error |
|---|---|---|---|---|
| `steps`, each with and without deltas | 685: 10000 to 10354, 11000 to 11236 and 13000 to 13092 | the residual | 0 | 4.3e-7 |
| `service`, of which 17 self-calibrate | 68: 20000 to 20067 | the residual, the predict and the exported data | 0 | 3.1e-7 |

Of the first kind, 399 had deltas, 255 read once more, and none warned of its accuracy. Among the first 122 without a starting model, only seed 10101 read again, and its terms did cancel 17-fold.
In some fifty ordinary cleans and self-calibrations of the other tests, the bound on the model was at most 1.7e-7.
The second kind is too small for deltas. Its seed 20011 was begun twice, since the source was edited under the first service, which then planned that run again and again.
