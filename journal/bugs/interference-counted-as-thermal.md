# Interference was counted as thermal noise, and bursts on redundant baselines were kept

Scripts: `science/interference-counted-as-thermal`. State: fixed.

**How it showed.** Bursts in 3 of 100 dumps of an evenly spaced array left a residual of 3.6 times the thermal noise, and the run reported 1.01. A bright source far outside the image inflated the estimate too.
**Cause.** The estimate was a plain mean of squares. A row was compared with its nearest rows in the uv plane, which were the same dump's redundant baselines and held the same burst.
**Fix.** A pass gathers a histogram of the squares, and takes their mean without those that are over 10 to 20 times that mean. A second histogram, of the samples that are closest in uv, gives the estimate if it is clearly lower. The redundant baselines of one dump count as one neighbour.
**Test.** `tests/science/test_thermal_noise.py::test_interference_is_not_taken_for_noise`, `::test_a_source_far_outside_the_image_is_not_taken_for_noise`, and `tests/science/test_outliers.py`
**Cost.** Looking for outliers sorts each block's rows once more. Data whose weights overstate a minority of samples more than tenfold get an estimate that is too low.
