# An upgrade from 30df955 fails some self-calibrations that were under way

Scripts: `upgrade-fails-a-saved-selfcal`. State: open.

Found by: an independent tester of the operator's tools.

**How it shows.** A self-calibration of data that need no gains is drained on 30df955 while it cleans without gains. After the upgrade it fails with "Another version of Skyfacet began this run: submit it again."
Replaying other runs of 30df955 showed the same for an upgrade during the final clean. No wrong answer was seen, and no data are harmed.

**Cause.** A workflow is replayed against the steps on record, and this version has two that 30df955 lacked. `residual-uncalibrated-0` begins cleaning alone from an image with its outliers, and `outliers` looks for sky among them.
A run that has passed the place of either has another type of step there. Runs of 079fca2, 1ba19d1 and 107ac8a have both steps.

**Why it is not fixed.** Other new steps are left out of an earlier version's run by a field of its workflow, or could be left out where the record shows that the run went on without them.
But these two keep a line or a flare from being erased. A run that skipped them would complete on this version with that error and no warning, and a failure that says what to do is safer.
A right fix would discard the steps from that place on and make them again, which a replay cannot yet do. That was not tried.

**Test.** `tests/workflows/test_comparison.py::test_a_run_that_30df955_began_to_clean_without_gains_goes_on` is expected to fail.

**What to do.** Let self-calibrations finish before you upgrade from 30df955, or submit them again afterwards.
