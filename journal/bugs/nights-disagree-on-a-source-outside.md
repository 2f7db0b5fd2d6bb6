# Nights disagreed on a source outside the model

State: fixed. Found by: an independent tester.

**How it showed.** A steady source of 1 Jy had 0.00 Jy on one night and 0.97 on the next, in a search for changes. A field with a point on its edge could not be added to, even after following the refusal's advice.

**Cause.** A self-calibration's gains subtracted the source, so its model lacked it, and the next night's solve knew nothing of it. The check for that was skipped with `--subtract`, and otherwise refused even if all the nights agreed.

**Fix.** A solve [takes the sources that its model's run subtracted](../what-gains-state.md#a-source-outside-the-model), and a deep image restores them. If the nights still differ on a source that the image or the model holds, it stays in the data of all.

**Test.** `test_a_source_beside_the_model_is_subtracted_from_every_night`, `test_a_source_that_only_some_nights_subtract_stays_in_all` and `test_a_plain_solve_sees_the_sources_beside_its_model`, in `tests/uses/test_nights.py`.

**Cost.** A refined solve against such a run now has those directions, so its gains subtract them too. An edge source that an earlier release's solve lacks is left to cleaning, which holds it badly: solve that night again.
