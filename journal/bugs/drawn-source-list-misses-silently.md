# A list of sources that partly cancel missed 1e-6 in silence

Script: `drawn-source-list-misses-silently`. State: partly fixed.

Found by: an independent review of [the checked predicts](../checked-predicts.md). 61a1122a has it too.

**How it showed.** Two opposite sources with nearly the same spectra, a Gaussian that the baselines resolve out, and a Gaussian less a point were predicted to between 3e-6 and 6e-6.

**Cause.** The client drew them on pixels and fitted their spectra to about 1e-7 of their fluxes. The service checks only how well it predicts those pixels.

**Fix.** A list that may cancel is summed directly, in double precision. That is one whose signs differ, or whose Gaussians outshine its points.
A Gaussian that is too wide for that sum was cut off at 6 sigmas, which loses 4e-9 of its flux. It now reaches to 7.

A list of over 256 sources, one with a very wide Gaussian, and one that a run needs as pixels must still be drawn. If it may cancel, it is first summed on 48 baselines of six lengths, and is then drawn as much more finely as what is left of it demands.
That takes wider interpolations, closer points in a Gaussian, and more terms. Five alternating points went from 1.2e-6 to 2e-9, and three spectra that nearly cancel from 1.2e-6 to 2e-10. Plain pairs had been right, since their errors cancel too.

At first the length with the least left decided. An independent review showed that one ordinary Gaussian then took up to seven more terms, so that its clean no longer fitted. All the lengths now count alike.

To draw every such list at the finest was not tried. Most lists of a clean have negative components, and would take about four more images of memory for nothing.

**What remains.** The client knows only bounds on the baselines, so it cannot see that all of them lie in a list's nulls. And an image's edge, or a band that needs over 16 terms, may not allow all the fineness that is wanted.

**Test.** `tests/coordinator/test_cancelling.py::test_a_list_of_sources_that_cancel` and the two tests after it, and `tests/formats/test_source_lists.py::test_sources_that_cancel_are_drawn_more_finely`. `test_sources_in_whose_nulls_every_baseline_lies` there is expected to fail.

**Cost.** A summed list takes a time in proportion to its sources times the visibilities, which for large observations is far more than drawing took. A drawn one that cancels takes more terms.
An image that is chosen for a wide Gaussian is up to a sixth wider.
