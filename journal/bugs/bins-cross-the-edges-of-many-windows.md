# Beyond 128 spectral windows, a bandpass's bins ignore their edges

State: open. Found by: an independent review, by reading.

**How it shows.** With 150 windows of four channels on 14 antennas, each antenna's phase stepped by 0.1 radians between windows. Beside a source of 10,000 sigmas, the empty sky ended at 1.21 times the thermal noise.

**Cause.** A bandpass has at most 256 bins. Beyond 128 windows some would have only one, and so no slope, and `_bandpass_bins` then treats the whole band as one window.

**Tried in vain.** One bin for each window gave 1.11 on that sky. But with a smooth ripple of the same size in place of the steps, it gave 1.15 where the present bins give 1.08. Only more bins would serve both, and the memory of every refinement is planned for 256.

**Test.** `test_no_bin_of_a_bandpass_crosses_a_windows_edge`, in `tests/science/test_gain_coverage.py`, which is expected to fail for 150 windows.
