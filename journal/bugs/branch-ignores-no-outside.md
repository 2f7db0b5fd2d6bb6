# A branch ignored --no-outside and --directions

Script: `branch-ignores-no-outside`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A branch with `--no-outside --directions 0` kept all five directions of its parent, and its corrected data lacked the source outside.

**Cause.** The parent's table was copied whole, and a refinement keeps the directions that it is given.

**Fix.** The copy drops the sources outside under `--no-outside`, and all but the brightest `--directions` of the others. Regions that the parent named in its image stay.

**Test.** `tests/science/test_sources_outside.py::test_a_branch_keeps_only_the_directions_that_its_settings_ask_for`

**Cost.** A branch of a run with more than eight directions must ask for as many again.
