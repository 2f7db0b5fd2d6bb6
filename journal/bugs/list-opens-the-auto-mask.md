# A clean that began from a source list went far below the noise

Script: `list-opens-the-auto-mask`. State: fixed.

Found by: an independent review of commit 234499e2. 61a1122a has it too.

**How it showed.** Given the true list of 49 points, `invert --continue` left 0.15 of the thermal noise, and `selfcal --model` 0.03. Their catalogues erred by 3.7 and 5.8 sigmas, where a clean with no list erred by 2.1.

**Cause.** A point between pixels is drawn with ripples on 50 by 50 pixels. The automatic mask took those for flux, and so covered the image. No empty sky was then left by which to tell that noise was being fitted, so the threshold followed the noise down.

**Fix.** In a run that was given a model, a pixel opens the mask only if the model is above the noise there once the beam has smoothed it. Such a run also ends once its residual is below the thermal noise, and its threshold is as low as that noise asks.
The two jobs now leave about 0.85 of the noise, and err by about 2.4 and 3.0 sigmas. Runs without a given model are as they were.

**Tried in vain.** The mask alone still ran away in a crowded field, and in one of 128 pixels. Moving the ripples' net flux into their sources, to part the catalogue's islands, made its fluxes 40% worse and its positions three times worse.

**Test.** `tests/science/test_given_ripples.py`

**Cost.** One smoothing of each box in each round of such a run. If the thermal noise is overestimated, as beside a bright line in few channels, the run can stop at a higher threshold.

**The catalogue.** The ripples also joined the sources in one island, so that all were marked `blended`. Flux is still shared out with the ripples, so no source's own columns change. But sources now count as blended only if the smoothed model joins them above 3 sigmas. At 1 or 2, components of noise still bridged bright ones.
In ten random skies, 162 rows had no neighbour within 2.5 beams. Of those, 153 are now listed alone, where 14 were, and 110 are without a list. Of all lone rows, 9% err by over 10 sigmas and 5%, as 10% do without a list. Most of those are pairs that the beam does not resolve.
Filtering the ripples out of the model changed the fluxes, and parted no more sources.
