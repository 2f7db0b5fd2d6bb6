# An upgrade from 30df955 failed some self-calibrations that were under way

Scripts: `upgrade-fails-a-saved-selfcal`, `begun-again-with-the-old-rules`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** A self-calibration of data that need no gains was drained on 30df955 while it cleaned without gains. After the upgrade it failed with "Another version of Skyfacet began this run: submit it again."
Replaying other runs of 30df955 showed the same for an upgrade during the final clean. No wrong answer was seen, and no data are harmed.

**Cause.** A workflow is replayed against the steps on record, and this version has two that 30df955 lacked. `residual-uncalibrated-0` begins cleaning alone from an image with its outliers, and `outliers` looks for sky among them.
A run that has passed the place of either has another type of step there. Runs of 079fca2, 1ba19d1 and 107ac8a have both steps.

Those two keep a line or a flare from being erased, so a run must not skip them.

**Fix.** A run that cleans, and whose record does not fit its workflow, begins again from its first step, and warns that it has. That takes one fenced commit, when the step under way ends.
No step on record is changed. The agenda counts the abandoned ones, and the new ones are numbered after them, so a late commit of an old step is still refused.
Progress is null until it has been regained, as after a lost checkpoint. The abandoned results are kept until the run is deleted, since a branch may be waiting to copy them.

Going on from the place where the record differs was considered, and not built. The earlier version may have deleted images that the new steps need, and the steps after that place hold names that the new ones would take.

**Test.** `tests/state/test_beginning_again.py`. It replaces the expected failure, which asked that a replay accept the old record. A replay still refuses that, as two tests in `test_cycles.py` demand, and the commit now deals with it.

**Cost.** Such a run does all its work again, as it did when it was submitted again by hand, and a limit on reads counts afresh. Its abandoned results count against its owner's quota, beyond what it reserved.
A run's agenda has the new field `abandoned`, and an earlier version would misread a run that has begun again.

**A regression.** An independent tester found that such a run began again with the rules of the version that had stored it, and so kept gains that this version gives up. It now takes this version's safeguards. Two of its three seeds then gave the image of a new submission. The third was thinned, and still had an error of 3.0 sigmas against 2.3.

**What that left.** A sample and a limit on reads are chosen and planned at submission, which the coordinator cannot repeat. So a thinned run of 30df955 does not begin again, and fails as it did. `test_an_earlier_versions_thinned_run_goes_on` was expected to fail.
A run begins again only once, so that no fault of a workflow can make it loop. A second such upgrade during the same run still fails it, with a sentence that says to submit it again.

**The second fix.** Such a run is now [planned again from its request](../format-4.md), which replaces all of the above. A thinned run goes on, any number of upgrades may come, and its finished products stay readable.
The test is `tests/state/test_earlier_homes.py::test_a_thinned_self_calibration_begins_again_and_keeps_its_products`.

**Review.** An independent review upgraded a home of 111f88ec with a self-calibration in its second cycle and a branch of it, and killed the leader while the parent was being planned again.
Both runs completed and verified, whichever was planned first, and all 29 earlier images were unchanged. The parent's residual had just the rms of a new submission's, and so had that of the branch which waited for it.
The planning process could outlive a killed coordinator. It now dies with it: `test_the_process_that_plans_again_dies_with_its_coordinator`.
