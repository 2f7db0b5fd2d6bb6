# From 128 spectral windows on, a bandpass's bins ignored their edges

State: fixed. Found by: an independent review, by reading.

**How it showed.** With 150 windows of four channels on 14 antennas, each antenna's phase stepped by 0.1 radians between windows. Beside a source of 10,000 sigmas, the empty sky ended at 1.21 times the thermal noise.

**Cause.** A bandpass had at most 256 bins. With so many windows some would have had only one, and so no slope, and `_bandpass_bins` then treated the whole band as one window.

**Fix.** A bandpass has 256 bins or two for each window, whichever is more, and its memory is planned for those that it has. A chain from an earlier release keeps its own bins when it is refined.

**Trial.** These are other skies, on 14 antennas with a source of 10,000 sigmas. Each figure is the flux scale, and then the empty sky over the thermal noise. Such an array leaves more than that noise even with a flat bandpass.

| windows, channels and bandpass | before | after | with a flat bandpass |
|---|---|---|---|
| 150 of 4, steps of 0.3 radians | 0.991, 1.06 | 1.000, 0.97 | |
| 140 of 8, steps of 0.2 | 0.996, 1.09 | 1.000, 1.06 | 1.000, 1.12 |
| 280 of 3, steps of 0.1 | 0.998, 1.34 | 1.000, 1.38 | 1.000, 1.43 |
| 150 of 4, a ripple of 0.1 | 1.000, 1.00 | 1.000, 1.00 | |
| 200 of 6, a ripple of 0.1 | 1.000, 2.15 | 1.000, 1.57 | 1.000, 2.15 |

The first also took 11 reads in place of 23, and no longer warns of sky among its outliers.

**Tried in vain.** One bin for each window gave 1.11 on the sky that showed the bug. But with a smooth ripple in place of the steps it gave 1.15, where 256 bins across the band gave 1.08.

**Test.** In `tests/science/test_gain_coverage.py`: `test_no_bin_of_a_bandpass_crosses_a_windows_edge`, `test_memory_is_planned_for_the_bins_of_many_windows` and `test_a_chain_that_took_many_windows_as_one_can_still_be_refined`.

**Cost.** Beyond 128 windows, the bandpass and its sums grow with their number. For 2,000 antennas in 500 windows, the plan gives the facet that fits it 0.6 GB in place of 0.15.
