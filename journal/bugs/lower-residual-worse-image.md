# Self-calibration can lower the residual and still give a worse image

Scripts: none. State: open.

**How it showed.** In a few of each hundred cases of [the trial](../no-harm-trial.md), which lists them, the image is further from the true sky than that of cleaning alone.

**Cause.** The safeguards see the residual, and the sources that stand clear of it. In these cases no model can describe the data, because of a line, a flare or a source too far outside to be found, or so few dumps constrain it that many models fit. The gains then absorb part of what is left. The residual falls, the sources that stand clear of it keep what the rules ask, and the error lies in components that the data do not contradict.

**Fix.** None. The cases whose cause was found are mended: see [flares](outliers-erase-sources.md) and [the edge](edge-source-moves-the-sky.md).

**Why it stays open.** A lower residual with the same clear sources is also just what true gains give, and we found no figure of the two images that tells these cases from good ones. That is no proof that none exists. Making the cycles' model from nothing, with the first gains, was tried on 200 cases. It left four misses, made 17 images over 10% worse and 15 better, and was dropped.

**Test.** As an expected failure, `tests/science/test_no_harm.py::test_it_is_no_worse_than_cleaning_alone[line and flare]`

**Cost.** None.
