# One flagged window spoilt a clean's residual and its predict

Script: `a-flagged-window-spoils-the-residual`. State: fixed.

Found by: an independent tester.

**How it showed.** Of two windows at 1.0 and 1.6 GHz, the upper was flagged. The final residual erred by 4.8e-5 for windows of 32 MHz and by 4.7e-3 for 8 MHz, and a predict by 5%. The images were called good.

**Cause.** The whole band's width asked for four terms. They were fitted across the one narrow window, and stored as powers about the middle of the whole band, where they reached 5e6 Jy for a source of 1 Jy. Single precision lost their sum. Only a given model was ever checked for that.

**Fix.**

- A model keeps the band's middle as its reference only while that makes its terms at most 8 times as large. Otherwise it takes the mean frequency by weight. A delta converts the earlier model if the reference has moved.
- If flags empty some sub-bands, the terms are [as many as the remaining width needs](a-flagged-window-flattens-spectra.md), unless `--spectral-terms` is given.
- [Every final model is checked](../errors-of-a-clean.md), and one that cancels is subtracted again with a finer kernel.

Both residuals now err by 1.2e-7. The spectral index is still given at the middle of the whole band.

**Test.** In `tests/test_hard_cleans.py`: `test_a_flagged_window_needs_no_further_read_and_no_finer_kernel`, `test_a_narrow_window_beside_a_flagged_one_has_no_wild_spectrum`, `test_a_model_whose_terms_cancel_all_the_same_gets_a_finer_kernel` and `test_a_delta_follows_a_model_whose_reference_moves`.

**Cost.** A program that reads the terms must take the reference from their header or manifest, which has always stated it.
