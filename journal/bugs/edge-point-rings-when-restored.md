# A bright point at an edge was restored with the ringing of its model

State: fixed for points, in the whole band's image, if the beam is under 3.2 pixels wide. Found by: a self-calibration behind an ionosphere on 24 machines (`karoo`, seed 7433).

**How it showed.** Refraction moved two points of 0.95 Jy about 0.2 pixels beyond corner pixels. The residual was at the noise, but the restored image erred there by 189 and 159 sigma, where the aim is 50. A plain clean does the same, for any bright point within about two pixels of an edge. The catalogue listed such a point as several rows, and placed the brightest up to two pixels away.

**Cause.** The model has pixels on only one side of the point, so cleaning imitates it by ringing: 1146, -308, 183, -93 and 35 mJy. That is right only as the PSF shows it, and only within the image. A beam of 1.95 pixels reaches beyond the longest baselines, and showed the rest. Restoring already redrew bright points, but none within seven pixels of an edge.

**Fix.** For a peak of over 500 sigma on the last three pixels, restoring fits a shifted PSF to the residual plus the model's patch as the PSF shows it, within the image. It draws that point with the beam in place of the patch, and keeps what the point does not explain, as a residual. Of five sizes of patch it takes the one that leaves least, which is the one that has the ringing and no neighbour.
A source is redrawn only if that changes it by 1.5 times what is left unexplained. The catalogue has the fitted place, and the fitted flux if under 1% is unexplained. The model and the residual do not change, and the promise already allowed this.

The stored pixels of those two corners now give 10 and 7 sigma. These are worst pixels in sigmas, from new drawn cleans of 1,600 to 16,000 sigma with beams of 1.8 to 3.2 pixels. None became 10% worse.

| source | cases | median | over 50 |
|---|---|---|---|
| a point up to 0.5 pixels beyond an edge | 55 | 157 became 3.9 | 49 became 0 |
| within 0.4 of a corner | 54 | 257 became 3.9 | 47 became 5 |
| up to 0.5 inside | 59 | 98 became 3.7 | 43 became 0 |
| 0.5 to 6.5 inside | 54 | 19 became 7.3 | 8 became 5 |
| a close pair at an edge | 54 | 101 became 51 | 41 became 27 |
| 0.3 to 1.5 pixels wide, at an edge | 55 | 100 became 64 | 39 became 33 |
| 1.5 to 6 pixels wide, at an edge | 57 | 163, as before | 43, as before |
| any of those in the middle | 226 | not changed | |

Of 56 plain cleans of `benchmarks.edge_points`'s skies from seed 977000, with uniform or Briggs weights, 20 had a pixel above 50 sigma. Now 4 have, and none is worse.
The small sky of `benchmarks.rehearsal.recording --screens --seed 503` went from 352 sigma to 85. That worst pixel is now on a point 32 pixels inside, and the worst at an edge has 35.
In the catalogue, the mean error of a point beyond an edge fell from 1.4 pixels and 6.6% to 0.001 and 0.3%. Resolved sources there are placed better, and their fluxes are no better on average: 5 of 55 are worse, and 7 better.

**Tried in vain.**

- Redrawing as in the middle, with zeros beyond the edge, needs no PSF. But nothing constrains the model's image beyond the edge, so it is wrong on coarse scales too. That left 3 to 160 mJy of 1 Jy, and could not tell such a point from a resolved source.
- One patch of seven pixels cuts off the ringing, and left a fifth of the error.
- With a factor of 1 in place of 1.5, three of 49 barely resolved sources became up to 30% worse.
- Redrawing within seven pixels of the edge also mends the fourth row, but [the model's own kernel](edge-point-is-redrawn.md) is held to be exact from three pixels on.

**Test.** `tests/science/test_edge_points.py`. A close pair is its expected failure.

**Cost.** Restoring reads the PSF's middle, and takes about 10 ms for each such peak, twice.

**What is left.** Points of over 10,000 sigma beyond a corner ring for more than 22 pixels, and keep up to 150 sigma. Pairs and resolved sources at an edge still ring. Sub-bands' images, wider beams and the catalogue's Gaussian fits still show the model's components.

**The rings about other bright sources** of that run are akin. The ionosphere left the ten that were examined 0.6 to 0.8% unlike a point, where redrawing in the middle allows 0.5%. So none was redrawn, and each kept the cross of ripples of a point between pixels. Redrawing them takes their troughs from 8 to 16 sigma to 4 to 8. But allowing 1% made 21 of 111 barely resolved sources worse, by up to 2.5 times, so the limit stays. A fit of the width too has not been tried.
