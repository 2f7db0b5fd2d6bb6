# A self-calibration that gave its gains up still wrote their image

Script: `products/negated-model-moves-the-sky`. State: fixed.

Found by: running all the known bugs' scripts together. No release has it.

**How it showed.** The run said that its image was that of cleaning alone, but the file had the rejected one, whose sources had moved by 5 pixels. The run had two steps that were called `image`.

**Cause.** A step's record never changes once the next has finished. [A second comparison without interference](transmitter-passes-for-sky.md) put a pass between the rejected image and its renaming, so the new name was never stored. The tests that step through a workflow in memory kept the latest names, and did not show it.

**Fix.** The image is renamed at once. `StepHistory.rename` takes only the latest step, and those tests now fail if any earlier name changes.

**Test.** The check in `tests/support/workflows.py`, by which 41 tests of `tests/workflows/test_comparison.py` fail without the fix.

**Cost.** None.
