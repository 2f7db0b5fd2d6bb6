# A run with no ionosphere was told that it had lost 45% of its peaks

State: fixed. Found by: an independent tester.

**How it showed.** With 520 antennas and 12 faint points, a run warned of smearing, solved for screens twice, and was doubtful. Its peaks were within 1%.

**Cause.** Where one antenna sees a source at under a few sigmas, the formulae in `scattering.py` give anything from -1 to 1. Their error was taken from the scatter of as few as two times, and a source counted if its mean was three such errors.
That picked the sources that chance had put high, and then the larger of two medians was taken.

**Fix.** Each loss has an error, from the scatter of the antennas, of which there are always many. Sources are chosen by their usual error alone. Their median counts only if chance would put most of them so high once in 100,000 times, and is otherwise 0.
The warning and the search for screens both read that figure. Of 2,000 faint skies of 60 antennas with no ionosphere, two showed a loss, and neither was over 3%.

**Tried in vain.** These were found on the skies of `tests/support/screens.py`.

| tried | what happened |
|---|---|
| Testing only the plain mean over the times | A storm raises its own dumps' errors, so seed 15 at 25 degrees lost 17% in silence. The mean that is weighted by the errors is now tested too |
| The chance of the median's value, in place of each source's sigmas | With uneven errors it missed a loss of 6% on seed 3007, and found 31% among noise on seed 3006 |
| Choosing sources by the whole error of their means | That dropped those which a storm had cost the most, so seed 3013 showed 2% for a true 10%, and was not warned |
| A chance of one in 10,000 | One of the test's 100 skies showed a loss. The stricter level changed no run's last figure on the skies that were compared |
| Always counting the better half of the sources | It let in some that were not measured at all |

**Tests.** `test_noise_on_faint_sources_is_never_taken_for_a_loss`, and the two after it, in `tests/science/test_screens.py`.

**Cost.** A facet sends twice the bytes for its losses. A true loss that is lost in the noise no longer starts a search for screens by luck.
