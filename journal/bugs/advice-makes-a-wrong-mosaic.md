# A refusal's advice made a wrong mosaic

State: fixed.

Found by: the independent review of commit 111f88ec.

**How it showed.** `invert` of three pointings advised `--centre`, which then cleaned a source of 1 Jy to 0.59.

**Cause.** Only phase centres were compared. A source has another apparent flux in each pointing, and one model cannot fit them all.

**Fix.** Cleaning refuses pointings that are over 2% of the beam apart, whether they are several observations or the files of one, and says to clean each by itself.

**Test.** `tests/service/test_inputs.py::test_pointings_that_differ_by_a_part_of_the_beam_are_not_cleaned_together`

**Cost.** `Pointing` has the new field `pointing_spread`. It is 0 for files that an earlier version joined, so those are still cleaned, though they get no beam.

**Review.** An independent review read the rule and ran its test, and found no fault.
