# A point on an image's last pixels was subtracted twice

Script: `edge-point-is-subtracted-twice`. State: fixed.

Found by: an independent review of commit 234499e2. 61a1122a has it too.

**How it showed.** A self-calibration's gains subtracted a point of 3 Jy between the last two pixels. `--subtract` of a plain clean, with those gains, left -2.9 Jy there.

**Cause.** [The guard](part-of-a-source-is-subtracted-twice.md) allows a model any flux at the edge of the solve's image, where it may be a neighbour's. But the survey also takes points just inside that edge.

**Fix.** A model with over half of the source's flux within four pixels is now refused at the edge, as it is elsewhere. The exception is one whose pixels there are those of the solve's own model, or of the model that the solve was given, to within half of that flux in all. Those are known to hold only neighbours.

**Tried in vain.** The first fix refused a half to one and a half times the source's flux, so it still accepted a model with both the source and a bright neighbour. Comparing sums with the solve's model would not do either: errors of gain dim a bright neighbour by as much as the source adds.

**Test.** In `tests/coordinator/test_directions.py`, `test_nor_is_one_on_the_last_pixels_of_the_image_that_was_solved_on` and the two tests after it.

**Cost.** Any other model of such a neighbour is refused, even if it lacks the source. A run that was cleaned with those gains is always accepted.
