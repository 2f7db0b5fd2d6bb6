# Interference was counted as thermal noise, and bursts on redundant baselines were kept

Scripts: `science/interference-counted-as-thermal`. State: partly fixed.

**How it showed.** Bursts in 3 of 100 dumps of an evenly spaced array left a residual of 3.6 times the thermal noise, and the run reported 1.01. A bright source far outside the image inflated the estimate too.
**Cause.** The estimate was a plain mean of squares. A row was compared with its nearest rows in the uv plane, which were the same dump's redundant baselines and held the same burst.
**Fix.** A pass gathers a histogram of the squares, and takes their mean without those that are over 10 to 20 times that mean. A second histogram, of the samples that are closest in uv, gives the estimate if it is clearly lower. The redundant baselines of one dump count as one neighbour.
**Test.** `tests/science/test_thermal_noise.py::test_interference_is_not_taken_for_noise`, `::test_a_source_far_outside_the_image_is_not_taken_for_noise`, and `tests/science/test_outliers.py`
**Cost.** Looking for outliers sorts each block's rows once more. Data whose weights overstate a minority of samples more than tenfold get an estimate that is too low.

**Review.** An independent review found two limits, and each has a test that is expected to fail. A source whose fringes the channels do not
resolve looks like noise in every difference: one of 10 sigma, four fields out, made the estimate 1.3 times too high with 128 channels and 2.8
times with 16. One of 100 sigma, twenty fields out, made it up to 95 times too high
(`test_a_source_far_outside_is_not_taken_for_noise_although_the_channels_are_wide`). A burst that fills the band for four dumps or more is kept,
since on an east-west array a ridge of real sky raises the same rows (`test_a_burst_that_lasts_for_many_dumps_is_rejected`).
The changes to `tests/science/test_thermal_noise.py`, `tests/support/inline.py` and `tests/audit/expected.py` follow new signatures,
and are as strict as before.
