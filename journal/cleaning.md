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
