# WSClean miscounts pixels on some borders, and refuses facets beyond its image

Scripts: none. State: open.

Found by: a trial of 90 random sets of directions, after [the facets were mended](facets-for-wsclean.md).

**How it shows.** Our polygons cover the image once. But on 9 of the 90, WSClean 3.1 left out or doubled 1 to 60 pixels along one border. On the rest, every pixel had one direction's gains.

Separately, a solve has no image, so its facets are made for one that holds all the sources with gains. If WSClean's is so much smaller that it misses a facet, WSClean stops with "Expected 1 intersecting polygon". That takes a model with a bright source far outside the image.

**Cause.** WSClean rounds corners to pixels, and fills each polygon by itself, row by row. The faults that we looked at lay along sides that round to level or upright, and in thin wedges. It also demands a facet in its image for each direction.

**Tried in vain.**

| change | sets with a wrong pixel, of 90 |
|---|---|
| none | 9 |
| joining corners within 1.5 pixels | 6, with up to 60 pixels still |
| that, and corners where borders cross the image's edge | 7, of which three had been right |

Neither removed the fault, so neither was kept. For a solve, sources beyond the primary beam could be given no facet. A wide image would then get the wrong gains for them in silence, which is worse than a refusal.

A second attempt began from how its library fills a facet. It clips each rounded polygon to the image, cuts it with each row, and truncates the crossings to whole pixels. That gives two faults:

- A row along a level side belongs to both neighbours, unless it is the lower one's very top. Rounding and clipping make such sides out of any that is nearly level.
- A crossing that should be a whole number can come out just below it, in one of two neighbours. Along an upright side, a whole column is then left out or doubled.

These were tried on 180 other sets, some with screens, on images of 128 to 200 pixels. A pixel counted as wrong if it was a tenth of the way to another direction's gains.

| change | sets with a wrong pixel or a refusal, of 180 |
|---|---|
| none | 9, with 1 to 47 pixels |
| moving corners until no side is nearly level | 32, and far worse ones, since small facets then cross |
| until none is nearly upright either | 43 |
| only upright rectangles, which rounding cannot bend | 82, mostly along a whole side |

So WSClean 3.1 miscounts even rectangles that plainly tile its image. Which crossings go wrong depends on the size and the pixels of its image, which the writer does not know. No shape was found that is safe for them all. A later version of that library has a test that a polygon may miss the image, so a later WSClean may accept the second case. None was at hand to try.

**Test.** The two expected failures in `tests/formats/test_facets.py`.
