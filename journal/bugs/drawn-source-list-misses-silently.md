# A list of sources that partly cancel missed 1e-6 in silence

Script: `drawn-source-list-misses-silently`. State: partly fixed.

Found by: an independent review of [the checked predicts](../checked-predicts.md). 61a1122a has it too.

**How it showed.** Two opposite sources with nearly the same spectra, a Gaussian that the baselines resolve out, and a Gaussian less a point were predicted to between 3e-6 and 6e-6.

**Cause.** The client drew them on pixels and fitted their spectra to about 1e-7 of their fluxes. The service checks only how well it predicts those pixels.

**Fix.** A list that may cancel is summed directly, in double precision. That is one whose signs differ, or whose Gaussians outshine its points.
A Gaussian that is too wide for that sum was cut off at 6 sigmas, which loses 4e-9 of its flux. It now reaches to 7.

**What remains.** A list of over 256 sources, one with a very wide Gaussian, and one that a run needs as pixels are still drawn, with points and spectra that are right to about 1e-7 of their fluxes. So is a list of points of one sign, which cancels only if every baseline lies in a null.
To mend those, an upload would have to state the error of its drawing for the service to check, and the client would have to draw more finely on demand. That has not been tried.

**Test.** `tests/coordinator/test_cancelling.py::test_a_list_of_sources_that_cancel`, the test after it, which is expected to fail, and `test_a_wide_gaussian_that_the_baselines_resolve_out`.

**Cost.** Such a list takes a time in proportion to its sources times the visibilities, which for large observations is far more than drawing took. An image that is chosen for a wide Gaussian is up to a sixth wider.
