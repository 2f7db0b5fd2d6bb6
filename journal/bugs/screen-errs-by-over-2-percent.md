# A rough screen was applied 14% from its direct sum

State: fixed. Found by: an independent tester.

**How it showed.** Behind 25 degrees with a shortest wave of 2 km, what the screens added to a prediction was 14 to 22% from a direct sum through them, where 2% is promised. A smooth ionosphere over a field of 28 degrees gave 2.1%.
So `evaluate` and the H5parm stated other gains than were applied.

**Cause.** The 13 by 13 taps follow a baseline's gain only while its phases are small and smooth, and nothing measured what they left. A step was limited only where the sky has power. So between 30 sources one antenna's screen could run away, which also spoilt the solve.
The wide field has the same cause, on its remote antennas. Its w-terms play no part: all the other kernels together erred by 0.4%.

**Fix.** After each step, `screens/misfit.py` fits the taps to 400 baselines or more, among all the antennas, and measures what they leave at the sky's own places. If that is over 1.5% of an interval's effect, the roughest antennas are smoothed until it is not.
They are smoothed as a firmer prior would do it, so they first lose what the sky cannot see. Screens that fit are left as they were. The result is continuous in the step, so that it is the same on any plan.

**Tried in vain.**

| tried | what happened |
|---|---|
| Measuring each antenna alone, as if its partners were as rough | At 27 degrees it showed 1.5% for a true 2.04%, since it leaves out the products of two screens. It now only chooses which antennas to smooth |
| A prior that is steeper by three powers of the ring | The solves explained 1 to 15% more of the signal, which did not earn a second prior |

**Test.** `test_screens_stay_within_two_per_cent_of_what_is_applied`, in `tests/operations/test_screens.py`. Its two skies gave 14% and 2.6% before.

**What is left.** The misfit is that of all the baselines together, so the longest may have more. It is measured on the sky of the solve, which is a pass older than the one that the new gains keep. A predict of another model, which has its power in other places, may have more too. Screens that were stored earlier are applied as they were.

**Cost.** Measuring takes about 0.1 ms for each antenna and interval of a large array, on the facets, and smoothing takes some ten times that. Four fields of `benchmarks.screens`, with 150 antennas at 10 and 20 degrees, kept the noise, peaks and reads that they had.
