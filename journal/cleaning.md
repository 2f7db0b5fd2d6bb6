# Cleaning an image that no node holds

## The problem

radler cleans arrays in one process, with a PSF as large as the image. On a box of 1,536 pixels it took
44 bytes a pixel and 3.4 s with Hogbom, and 106 bytes and 18 s with multiscale. A facet of 8,192 pixels
with a margin would so need 3 to 8 GB, beside the 2 GB that a pass asks for it.

## Choices

**Boxes, not whole facets.** A facet is cleaned in boxes of up to 1,024 pixels with a margin of 256, a few
at a time. That is 2.25 times the pixels, but the memory is fixed, a box with nothing above the threshold
is skipped, and the cores of a node share one facet. radler releases the GIL (a ticking thread was never
late by more than 4 ms), so it runs in the facet worker, whose pings go on. I had expected to need a
process for it.

**Keep the core, clean the margin.** Masking the margin instead would leave a neighbour's sidelobes in
the box, to be cleaned as sources. Sources beyond the margin do the same, so the threshold stays above
1.5 times the PSF's highest far sidelobe times the brightest peak.

**A round depends only on finished steps**, so it adds no case to the commit protocol. At first it read them from
the store, which [proved costly](resident-tiles.md).

**Draw up every cycle, and drop the rest.** Appending steps would need plans and documents to be written
inside a commit. Dropping is a pure function of the record. A later cycle's share of the progress is
discounted by 0.8 for each, and a dropped one's share goes to the step that ended the series.

## What failed

The first automatic mask was wherever the model was not zero. With multiscale, that is a wide component's
whole support. The noise was then fitted, the estimate of it fell, and the threshold followed it down:

| residual rms, mJy/beam | ours | WSClean |
|---|---|---|
| masked where the model is not zero | 0.325 | 1.263 |
| where it is brighter than the noise | 1.244 | 1.263 |
| Hogbom, on a sky of points | 1.252 | 1.253 |

A test that asked only for a low residual would have passed the first row. The total fluxes are 7.465 Jy
against WSClean's 7.531 and a true 7.462, and with Hogbom 4.592 against 4.589 and 4.594.

WSClean's restored image peaked at 2.1 times its own model's brightest component, on a sky with a source
in each corner. I take it that its convolution wraps, and did not check. The test leaves the edges out.

## Not done

Iterations are shared evenly between the boxes that have work, so a small `--niter` takes more major
cycles than it would in one process. Sub-bands are not cleaned jointly.

## The whole method, at 111f88ec

The steps are `psf`, `dirty`, then `model-N` and `residual-N` for each major cycle, and `image`. Each is
durable and readable once it ends, and `model` and `residual` mean the latest. An image that has been opened
under one of those names stays that of one cycle, however far the run goes on.

1. Each facet worker gives its facets' residual and model a margin of 256 pixels from their
   neighbours' workers, and reports the peak and the noise in boxes of up to 1,024 pixels.
2. The coordinator sets one threshold for them all. It is never below 1.5 times what the brightest
   source's sidelobes can be in a box that does not see it, nor below a fifth of the peak in a field of 30 degrees.
3. Each box is cleaned with its margin: by radler, the deconvolution of WSClean, if there is one band, and
   otherwise by our own loop. Only the components in the box itself are kept, so a source on a seam is found from both sides and counted once.
4. The next pass subtracts the whole model from the visibilities, exactly, and images what is left.

Cancelling a run stops its minor cycles within a second or two. If one round takes more
than 30 minutes on one box, it is tried on [other nodes](../docs/architecture.md). After four such tries the run fails, and says which options to change.

Near the horizon the transform needs many small facets. Cleaning then uses fewer, of at least 128 pixels,
and an image of fewer than 128 pixels is cleaned whole.

Where negative components are allowed, the PSF gets a spike of a quarter of the field's width in radians.
Without it, a field of 30 degrees [diverged](selfcal.md#wide-fields-diverged).

**Points between pixels.** With `--auto-mask`, each round first fits every bright point's place and flux, and spreads it over 15 by 15
pixels if that leaves less residual. Hogbom alone restores such a point [up to 2% too faint](between-pixels.md).
This is not done with `--no-negative`, with `--multiscale` on one band, within 7 pixels of an edge, or if the PSF has far sidelobes above 0.06.

Model and residual stay in the facet workers from step to step, as checked copies of the stored tiles, in
memory that the plan counts. A worker gives them up when the run ends, or when another facet arrives while theirs
is between steps. What is missing is read from the store, which [takes longer](resident-tiles.md) and changes nothing else.

A round of minor cycles keeps no checkpoints. If a worker dies its facets are cleaned again, and if the
coordinator dies the round is. If a major cycle doubles the peak, it is left out, with a warning, and the
image is restored from the cycle before.

Each `model-N` has `statistics` of the residual that it began with (`noise`, `peak`) and of its own work
(`threshold`, `iterations`, and `tiles_read` from the store). Those of `image` describe the final residual.

## How joined sub-bands are cleaned

It is Clark's CLEAN, in `science/deconvolution/clark.py`. Peaks are found mainly in the whole band's residual, and each is given
the polynomial that fits its sub-bands. A native loop subtracts only the middle of each sub-band's PSF. After each sweep, FFTs
subtract the whole of it.

With `--multiscale` there are also Gaussians of 3, 6, 12 beams and so on, up to 150 pixels, unless the array has too few short
baselines to see them. Each place is cleaned at the scale whose matched filter is highest there.

- With `--auto-mask`, a Gaussian's mask opens only on positive emission of about its own size, and it is cleaned to twice its own noise.
- The edges of the image cut a bright point's sidelobes, which then look like a wide source. A Gaussian that is no higher than those waits for a later round.
- While bright extended emission remains, a round takes away at most 80% of it, whatever `--mgain` is. Going deeper leaves
  errors on scales that no baseline measures, which no later cycle can mend.
- **In a field of 30 degrees, Gaussians can diverge.** Leave `--multiscale` out there.

To use this loop on a narrow band, ask for `--sub-bands 2 --spectral-terms 1`.

