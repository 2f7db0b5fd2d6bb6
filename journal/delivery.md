# Cut-outs, and the catalogue's errors

## Cut-outs

A self-calibration wrote 20 whole files, and PyBDSF refused Python's cut-outs for want of a frequency. Cut-outs are now made in the client,
from the routes that serve tiles, so runs that are already stored have them too. A cut-out moves only CRPIX, since a new tangent point would need regridding.
The noise map is not stored either. Its cells are laid over the whole image, so that a cut-out has the whole map's values.

PyBDSF, with no options about the header, read 200-pixel cut-outs of nine products of one small self-calibration, and one of Python's.
It found a noise of 10.05 mJy/beam, where our map's mean was 10.07. It gave up on the two maps of indices, in which it found no unmasked region.

No header can mend that. PyBDSF does read a map of indices: with `stop_at="read"` it has no complaint. It fails at its next step, which measures the noise between the sources,
and such a map is NaN there: 97% of one that we tried. Filling it would invent indices, so it stays as it is. With `rms_map=False, mean_map="zero"`, PyBDSF runs to its end.
It stopped at the same step on a model's term and on a mosaic's weights, which have no noise either. It found the sources in a mosaic, and in a cut-out of one, unaided.

## Plans

`plan` takes every option of `invert` and `selfcal`, and a test compares the three lists. A model changes the plan by its terms and its pixels, so it is uploaded as for the job, and deleted afterwards.

## Errors

The first plan was to give Condon's (1997) errors to the columns that we had, which come from the clean components. We cleaned fields of 144 like sources,
with a Gaussian PSF of 5 by 3.5 pixels and noise correlated as that, by Hogbom's method. No formula could serve, because those columns depend on the depth of the clean:

| source, with a peak of 25 sigma | cleaned to | bias of `flux`, in sigma | its scatter | scatter of y, in beams / 25 |
|---|---|---|---|---|
| point | 1 sigma | +1.2 | 1.6 | 0.83 |
| point | 3 sigma | +0.9 | 1.2 | 0.47 |
| 9 by 4 pixels, flux 88 | 1 sigma | -6.1 | 4.5 | 0.93 |
| the same | 3 sigma | -21.7 | 2.5 | 0.67 |

So each source is fitted with a Gaussian, restored without its neighbours, and the old columns keep their meaning. The errors propagate noise that is
correlated as the beam through the fit, and have no tuned constant. This is the rms of (fit - truth) / error, on other seeds, over both depths:

| source | peak, in sigma | position | flux | widths | angle |
|---|---|---|---|---|---|
| point | 8 | 0.97-1.08 | 1.01-1.02 | 0.99-1.03 | 1.34-2.01 |
| point | 25 and 300 | 0.88-1.10 | 0.87-1.07 | 0.83-1.14 | 0.95-1.05 |
| 12 by 6 pixels | 8 and 25 | 0.93-1.10 | 0.81-1.11 | 0.79-1.16 | 1.02-1.16 |
| 12 by 6 pixels | 300 | 0.99-1.40 | 0.93-1.33 | 0.80-6.49 | 1.00-1.02 |

The 6.49 is one source of 144, whose minor width was 77 errors off. That field also had one source that the deblending had split in two.
A fit took a median of 2.3 ms. Real PSFs, whose sidelobes correlate the noise further, and crowded fields were not tried.
