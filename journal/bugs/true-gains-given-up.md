# A large array gave up its true gains, and called the dimmed image good

State: fixed. Errors that are too faint for any solve to believe [still dim an image](../dimming.md#what-is-left). Found by: an independent tester.

**How it showed.** On five faint skies of five with 520 antennas, and with 2,000, the run found phases of 25 to 55 degrees, and rejected them. Every flux was 15 to 61% low, and the verdict was good.

**Cause.** Errors of phase dim every source by exp(-variance). What they scatter is below the noise on a large array, so both cleans end at the same floor, and the judge compared only their residuals.
One waiver allowed for half of the predicted dimming, but only if the first solve had been clear, which it never is on a faint sky. The warning `no_gains` only informs.

**Fix.** Restoring measures `flux_regained` over all the sources of the image without gains. It counts as far as significant phases predict it. The judge compares the residuals on one flux scale, and keeps gains that give back over 3%, if that is three times the noise that they add. The old waiver is gone.
A run that ends without gains, although its last solve found 5 degrees or 5%, warns `errors_uncorrected`, and is doubtful, unless [a given model has misled it](a-wrong-model-passes-for-errors-of-gain.md). [The design](../dimming.md) has the trials.

**Test.** `test_a_faint_sky_keeps_the_gains_that_give_back_its_fluxes` and the tests of the judge before it, in `tests/science/test_large_arrays.py`.

**Cost.** One more sum in restoring. No pass is added.
