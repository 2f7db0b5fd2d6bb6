# Up to a fifth of a subtracted source stayed in the image

Scripts: `accuracy/subtracted-list-is-not-subtracted`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A point between pixels was drawn wrongly near the image's edge, or when the baselines neared the grid's edge. A Gaussian was cut off at the edge.

**Cause.** One sinc served for all baselines, was narrowed near an edge, and was never checked.

**Fix.** A point's weights are a least-squares fit to its fringes on the data's own baselines, and may lie to one side of it. The error of every source is measured, and the list is refused if they would add up to more than 5e-7. Of the script's five hard cases three are now right, and two are refused.

**Test.** `tests/formats/test_source_lists.py::test_a_source_is_right_near_the_edges_of_the_image_and_of_the_grid`, `tests/formats/test_source_lists.py::test_a_source_that_would_be_drawn_wrongly_is_refused`

**Cost.** Points between pixels are refused if they are at the very edge, or if unflagged baselines pass the grid's edge, even in channels that are not selected. Subtracting those would need a direct sum in the gridders.

**Review.** An independent review subtracted WSClean's lists from the real sets. Three were accepted. That of M87 was refused as it was before, since some of its sources lie outside the image: WSClean rounds right ascensions to 15 milliarcseconds, which is 75 of its pixels. A multiscale list was accepted with the baselines at 93% of the way to the grid's edge, and refused on pixels twice as coarse. Skyfacet's own list was accepted by `selfcal --model`. The review found [that Gaussians were not foreshortened](gaussian-not-foreshortened.md).
