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

**Test.** The two expected failures in `tests/formats/test_facets.py`.
