# A list of sources that partly cancel missed 1e-6 in silence

Script: `drawn-source-list-misses-silently`. State: fixed.

Found by: an independent review of [the checked predicts](../checked-predicts.md). 61a1122a has it too.

**How it showed.** Two opposite sources with nearly the same spectra, a Gaussian that the baselines resolve out, and a Gaussian less a point were predicted to between 3e-6 and 6e-6.

**Cause.** The client drew them on pixels and fitted their spectra to about 1e-7 of their fluxes. The service checks only how well it predicts those pixels.

**Fix.** A list that may cancel is summed directly, in double precision. That is one whose signs differ, or whose Gaussians outshine its points.
A Gaussian that is too wide for that sum was cut off at 6 sigmas, which loses 4e-9 of its flux. It now reaches to 7.

A list of over 256 sources, one with a very wide Gaussian, and one that a run needs as pixels must still be drawn. If it may cancel, it is first summed on 48 baselines of six lengths, and is then drawn as much more finely as what is left of it demands.
That takes wider interpolations, closer points in a Gaussian, and more terms. Five alternating points went from 1.2e-6 to 2e-9, and three spectra that nearly cancel from 1.2e-6 to 2e-10. Plain pairs had been right, since their errors cancel too.

At first the length with the least left decided. An independent review showed that one ordinary Gaussian then took up to seven more terms, so that its clean no longer fitted. All the lengths now count alike.

To draw every such list at the finest was not tried. Most lists of a clean have negative components, and would take about four more images of memory for nothing.

Those baselines were made up, so they could not show that all the real ones lie in a list's nulls. The service now gives the client the 64 or so samples on which it tries any model.
If the list cancels on those, the error of its drawing is measured there, and it is drawn more finely until that is under 3e-7. A list that was already right keeps its terms.
If an image's edge or a wide band leaves an error of over 1e-6, the list is summed directly if it can be, and is otherwise refused.
At first a list was measured only if it was fainter than random phases would make it. An independent review showed 5,000 crowded sources whose errors add up, to 2.2e-6 (`crowded-list-is-not-measured`). Any list that is under a third of the sum of its fluxes is now measured, which is most long ones.
The samples were at first drawn from the whole observation, so a list that cancels only on those of a run went unmeasured. They now come from its selection, and count for what its uv limits and taper leave of them. A cube's planes are still measured together.

**Test.** `tests/coordinator/test_cancelling.py::test_a_list_of_sources_that_cancel` and the four tests after it, and `tests/formats/test_source_lists.py::test_sources_that_cancel_are_drawn_more_finely` and the four after it.

**Cost.** A summed list takes a time in proportion to its sources times the visibilities, which for large observations is far more than drawing took. A drawn one that cancels takes more terms, and about twice as long to draw.
An image that is chosen for a wide Gaussian is up to a sixth wider.
