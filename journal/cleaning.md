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

## The rules in detail

| option | default | |
|---|---|---|
| `--niter` | | the most minor iterations, on all facets together; the other options need it |
| `--nmiter` | 12 | the most major cycles, each of which is one pass over the data |
| `--gain`, `--mgain` | 0.1, 0.8 | of a minor iteration, and of a major cycle |
| `--threshold` | 0 | stop at this flux, such as `0.5mJy`. If the last pass finds over 1.25 times as much, cleaning goes on |
| `--auto-threshold` | | or at this many times [the noise](../docs/cleaning.md#the-noise), once that has stopped falling |
| `--auto-mask` | | below this many times the noise, clean only where the model has flux. The ripples of a given model's points do not count |
| `--mask MASK.fits` | | clean only where it is not 0 |
| `--multiscale` | | [extended components](../docs/cleaning.md#how-it-cleans) too |
| `--spectral-terms` | by the band | terms of each component's polynomial in frequency; 1 is flat |
| `--sub-bands` | twice the terms | the sub-bands that those are fitted to |
| `--no-negative` | | add no negative components |
| `--continue MODEL` | | go on from this model, which must have the image's pixels. `dirty` is then the image of the data without it |
| `--subtract MODEL` | | clean what is left without this model, which [stays out](../docs/cubes.md#subtracting-the-continuum) |

Components that are fitted to noise make the residual quieter than the image. The restored image keeps that noise, and is measured by its pixels on the side of 0 that has fewer sources.
`--auto-mask` and `--auto-threshold` take the residual's noise, but no less than the restored image's or the thermal noise, whichever is lower. With both options, the last round comes once that has settled and no peak has 1.5 times the mask's level.
It ignores `--mgain`, unless the peak's far sidelobes pass the noise. It goes only to 3 sigma if the residual is already under 0.8 of the thermal noise and 0.95 of the restored image's.

A finished run's `noise` and `dynamic_range` are the restored image's, and `rms` and `residual_noise` are the residual's. After noise has been fitted, the thermal noise takes the restored image's place if it is up to 1.5 times as high. Emission of both signs that fills the image counts as noise there. In Q, U and V it counts only up to the thermal noise.

1. Each facet reports its peak and noise, in boxes of up to 1,024 pixels.
2. The coordinator sets one threshold for them all, above the sidelobes of any source that a box cannot see.
3. Each box is cleaned with a margin of 256 pixels, and keeps only its own components, so a source on a seam is counted once. One band is
   cleaned by radler, as in WSClean, and joined sub-bands by Clark's CLEAN. That [continues the PSF beyond its edge](cut-psf-and-edges.md), so that distant components see each other.
   It also cleans a single band if a baseline too short to resolve the image lifts the whole PSF, or once points are fitted between pixels under far sidelobes of over 0.06.
   With `--multiscale`, it does so in a field that comes near the horizon too.
4. The next pass subtracts the whole model from the visibilities, and images what is left.

- If a major cycle doubles the peak, it is left out with a warning, and the image is restored from the cycle before.
  If `invert` ends with a higher peak and 1.2 times the rms of its best major cycle, it goes back to that one in the same way, unless it is at the thermal noise.
  In a wide field, once a major cycle has raised the peak, the later ones take shorter steps towards the horizon.
- Minor cycles see the residual in steps of at most a 64th of the noise. So two runs on one plan
  [nearly always find the same components](repeatable-cleaning.md), in whatever order their passes added the data.
- A round keeps no checkpoints. A box that takes over 30 minutes is tried on other nodes, and after four tries the run fails.
- With `--auto-mask`, a bright point is fitted between pixels, where Hogbom alone leaves it [up to 2% too faint](between-pixels.md). That is not
  done with `--no-negative`, with `--multiscale` on one band, on the image's last pixels, or within 7 pixels of a mask's edge. Under such sidelobes it begins only while the gains are fixed, and the residual is over twice the thermal noise.
- On joined sub-bands, `--multiscale` adds Gaussians of 3, 6, 12 beams and so on, up to 150 pixels, if the baselines can see them. To have
  them in a narrow band, ask for `--sub-bands 2 --spectral-terms 1`.
- In a field of over 6 degrees, a Gaussian is left out [wherever the array is so foreshortened](bugs/wide-field-gaussians.md) that it would be 1.5 times as bright as the PSF says. Narrower ones and points clean there.
- With those and `--auto-mask`, each deep round also [fits every diffuse source within its outline](diffuse-flux.md), which recovers flux that no baseline measures.
  That is not done for a source that touches the image's edge, or whose outline is wider than half the image or about 230 pixels.

| product | what it is |
|---|---|
| `noise` | the residual's deviation in Jy/beam, from its median absolute one, in cells of 20 by 20 beams and linear between them. A deep clean takes noise into its model, so each cell leaves out the pixels that were restored, up to half. After a clean to under 3 times the noise, no cell is below the thermal noise, which the run measures in the visibilities |

`sky-catalogue.ecsv`, or `run.sources()` in [Python](../docs/python.md), is a summary, and is not fit to predict from. Components within a beam of each
other make one island. After `--continue` or `--model`, its sources count as blended only if they touch above 3 times the noise. A source is listed if its peak and flux pass 5 times the noise. One that stands out from a halo or a jet is listed apart
from that background. Sources whose wings overlap share their island's flux by a fit of an elliptical profile to each. If they are too faint or shapeless for that, they are split where the image dips to about half of the lesser peak.

`noise` is measured within 10 beams of the source, in the same way as the product `noise`. Each source is also fitted with a Gaussian in the restored image, which gives `fit_ra`, `fit_dec`,
`fit_flux`, the full widths `major` and `minor`, which include the beam, and `angle`, from north through east. Each has a standard error, such as
`fit_flux_error`, and all are NaN if no Gaussian fits. Angles and the errors of position follow the image's axes. The errors count only noise,
and match its scatter in simulations, except that those of the faintest sources' angles are too small.
For a source that is no Gaussian, use `flux`, the sum of its components. Runs of earlier releases lack these columns.

An image holds only the sum of its sources, so the shares of shapeless ones are rough, as are those in an island of hundreds of sources with wide wings, which is too large to fit. Such rows are marked `blended`, and `island_flux` gives their total, as far as 256 pixels beyond the cleaning box.

## One major cycle, step by step

1. Each facet reports its peak and noise, in boxes of up to 1,024 pixels.
2. The coordinator sets one threshold for them all, above the sidelobes of any source that a box cannot see.
3. Each box is cleaned with a margin of 256 pixels, and keeps only its own components, so a source on a seam is counted once.
   Joined sub-bands and crowded boxes are cleaned by Clark's method, and other points by Hogbom's, as in WSClean. With `--multiscale`, one band whose far sidelobes pass 2% is cleaned by WSClean's radler, which is far slower.
4. The next pass subtracts the whole model from the visibilities, and images what is left.

## The spectral index

The index is that of a curved power law, fitted to the sub-bands once they are smoothed to the resolution of the coarsest. Close sources keep the image's resolution. Its error is about 5 divided by
the signal to noise, for a band from 0.9 to 1.7 GHz. It is the index of the apparent sky, and so includes the primary beam's.
Above 30 times the noise, a point's index is biased by under 0.05, or 0.07 if it has a neighbour within two beams. That of a source a few beams wide is [about 0.15 too steep](bugs/spectral-indices-too-flat.md) with Briggs weights.

## Slow boxes

- Minor cycles keep no checkpoints. A box that takes over 30 minutes is tried on other nodes, and after four tries the run fails.

## The noise that thresholds use

A deep clean takes some noise into its model, so the residual looks quieter than the restored image really is. The thresholds allow for that, so that with both `--auto-mask` and `--auto-threshold`, a crowded field is not cleaned far below its noise.
They use the residual's noise, but no less than the lower of the restored image's noise and the thermal noise.

## Points and diffuse sources

- Two runs with the same plan [nearly always find the same components](repeatable-cleaning.md).
- With `--auto-mask`, a bright point keeps its flux, since it is fitted between pixels. It can be [up to 2% too faint](between-pixels.md) with `--no-negative`, with `--multiscale` on one band, or at the edge of the image or of a mask.
- On joined sub-bands, `--multiscale` adds Gaussians of 3, 6, 12 beams and so on, up to 150 pixels. To have them in a narrow band, give `--sub-bands 2 --spectral-terms 1`.
- With those Gaussians and `--auto-mask`, each diffuse source is also [fitted within its outline](diffuse-flux.md), which recovers flux that no baseline measures.
  The source must lie within the image, and be under half as wide and under about 230 pixels.
