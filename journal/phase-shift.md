# Shifting the phase centre, and images that are not square

## Another direction

An image could be made only at the phase centre. A small image of a source elsewhere needed a large one, or another program.

| option | for | against |
|---|---|---|
| offset l and m, and keep the tangent point, as WSClean's `-shift` does | uvw do not change, so neither do the chunks' footprints | the towers assume that n - 1 is greatest at the image's centre; w depth grows with the offset; a direction beyond the horizon cannot be had |
| shift at ingest | exact footprints, and no cost in a pass | a whole copy of the data for each direction |
| **rotate each chunk as a view reads it** | **any direction, no copy, and nothing after the view changes** | a cost in each pass, and new footprints |

Only the last was built. The centre is a field of the selection, so sub-bands, thinning, branches and settings files needed no change,
and observations with different centres can now be imaged together. A prediction is stored as it is made, about the model's centre,
and is shifted back as it is downloaded.

**Footprints.** Rotating each chunk's stored box would cost no reads. But a gridder mirrors a chunk's rows about the u or the v axis,
whichever makes them more compact, and a rotation can change that choice. The box would then not hold the rows. So the planner reads
the coordinates again, once for all the sub-bands of the same rows. That added 0.4 s to a submit of 1,098 chunks, and rules
out the true run's tens of millions. For those, the box could be rotated wherever it is well clear of both axes, and only the rest read.

**The phases.** Whole turns are removed in double precision, and the sines taken in single. The offset of the new centre comes from
differences of angles. Taken from the rotation matrix, its rounding of 1e-16 would be 1e-7 radians of phase on baselines across the Earth.

| 1.3e8 stored visibilities, 2,048 pixels, 4 cores of a busy machine | an invert, twice |
|---|---|
| at the phase centre | 1.0 and 1.2 s |
| shifted | 1.6 and 1.6 s |

That is about 15 ns a visibility, in NumPy. A native loop would save most of it.

The test's reference rotates nothing. It asks astropy where the FITS header puts each pixel, and sums the original visibilities.
Invert and predict are within 1e-6 of it, at 40 pixels and at 50 degrees from the phase centre. WSClean's image of data that DP3 has
shifted agrees too, in its pixels and in its header.

## Rectangles

Facets, plans, weights, tiles and the viewer all assume a square. Making them rectangular would save time in proportion to the
area left out, but only in the FFTs and the cleaning, and gridding dominates the runs that we are built for. So the square around the
rectangle is computed. The geometry carries the rectangle, cleaning treats it as a mask, and the writers crop to it.

Cleaning the whole square would give a slightly better image. But the cropped model would then not explain the residual,
and a test demands that it does.

The price is that a long, thin strip costs as much as its square, and that uniform weights have the square's cells, where
WSClean's would be oblong. Natural weights agree with WSClean to 1e-6.
