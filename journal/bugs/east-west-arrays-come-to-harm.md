# East-west arrays came to harm

State: fixed. Found by: `python -m benchmarks.no_harm 871000 871300`, and a trial of the first repair.

| seed | cleaning alone, sigmas | before | after | true gains | cause |
|---|---|---|---|---|---|
| 871081 | 18.3 | 34.1 | 8.94 | 1.19 | wrong delays escaped the phases' check |
| 903497 | 10.2 | 13.6 | 1.78 | 3.66 | the first model's phases moved the sky |
| 903991 | 5.51 | 5.91 | 3.85 | 1.39 | the same |
| 871089 | 1.59 | 1.67 | 1.67 | 1.59 | cleaning's own chance |

[The repairs](../steady-errors.md#when-phases-and-delays-disagree) have their measurements beside them. Seeds 871081 and 903991 stay far from the true gains, and 871081 had 5.97 before the phases could move the sky at all.

**Seed 871089 has no fault of self-calibration.** It keeps no gains, and cleans as `invert --niter` does. But its plan has other kernels, so the two dirty images differ by 8e-8 of their peak, and [cleaning magnifies that](../repeatable-cleaning.md).
Given the self-calibration's plan, a plain clean gives the same image to 1e-6 Jy/beam. With four or nine facets both have 1.689 sigmas, which is more than either had with one. In eight other draws of the noise, self-calibration's error was from 2.4% below a plain clean's to 1.2% above it.
An independent review agreed: changing the sources' fluxes by under 2e-6 gave a plain clean, on its own plan, from 1.58 to 1.68 sigmas.

**Tests.** `test_seven_antennas_in_a_line_come_to_no_harm`, `test_a_run_without_gains_gives_the_image_of_cleaning_alone_by_the_same_plan`, and `tests/science/test_turning.py`.
