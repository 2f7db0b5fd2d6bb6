# A mosaic took the ripples of a drawn point for a source

State: fixed.

Found by: an independent review of the fixes to commit 61a1122a.

**How it showed.** Two pointings were refused as different skies, since one had a point subtracted that lay outside their overlap, and between pixels. 61a1122a joined them rightly.

**Cause.** [The guard](mosaic-refuses-a-pointing-that-lost-an-outlier.md) counted any pixel of the model that was not 0. Such a point is drawn with ripples out to 25 pixels or more, which no baseline sees. The guard also took the overlap to be that of the images, although a pointing adds nothing beyond its primary beam.

**Fix.** The model is smoothed with the restoring beam, in which the ripples cancel. It counts where that is over 1% of the smoothed absolute pixels within 1.5 beams, and where both primary beams reach.

**Test.** In `tests/mosaics/test_points.py`, `test_a_point_between_pixels_counts_where_it_lies_and_not_where_its_drawing_ripples` and `test_a_source_beyond_one_runs_primary_beam_may_be_subtracted_from_the_other_alone`.

**Cost.** The service smooths the model where the runs overlap. A source in the overlap is overlooked if one that is a hundred times brighter lies within two beams of it, and does not show there itself.
