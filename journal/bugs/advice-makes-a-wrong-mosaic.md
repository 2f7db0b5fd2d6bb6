# A refusal's advice made a wrong mosaic

State: fixed.

Found by: the independent review of commit 111f88ec.

**How it showed.** `invert` of three pointings advised `--centre`, which then cleaned a source of 1 Jy to 0.59.

**Cause.** Only phase centres were compared. A source has another apparent flux in each pointing, and one model cannot fit them all.

**Fix.** Cleaning refuses pointings that are over 2% of the beam apart, whether they are several observations or the files of one, and says to clean each by itself.

**Test.** `tests/service/test_inputs.py::test_pointings_that_differ_by_a_part_of_the_beam_are_not_cleaned_together`

**Cost.** `Pointing` has the new field `pointing_spread`.

**Files that 111f88ec joined.** At first their spread read as 0, so they were still cleaned. That release kept the first file's pointing and `mixed_pointings`, and nothing of the others, so the distance cannot be recovered.
A spread that nobody measured is now null, and cleaning refuses mixed pointings with such a spread, unless the user gives `--pointing`.
That also refuses one old file whose own pointing was in doubt, since a regrouped copy does not say how many files it came from.
`test_pointings_that_111f88ec_joined_are_cleaned_together_only_on_the_users_word` fails without this.

**Review.** An independent review read the rule and ran its test, and found no fault.
