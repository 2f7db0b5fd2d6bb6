# A point on an image's last pixels was subtracted twice

Script: `edge-point-is-subtracted-twice`. State: partly fixed.

Found by: an independent review of commit 234499e2. 61a1122a has it too.

**How it showed.** A self-calibration's gains subtracted a point of 3 Jy between the last two pixels. `--subtract` of a plain clean, with those gains, left -2.9 Jy there.

**Cause.** [The guard](part-of-a-source-is-subtracted-twice.md) allows a model any flux at the edge of the solve's image, where it may be a neighbour's. But the survey also takes points just inside that edge.

**Fix.** A model is refused there too if the source is within a pixel of its pixels, and it has a half to one and a half times that source's flux.

**Test.** `tests/coordinator/test_directions.py::test_nor_is_one_on_the_last_pixels_of_the_image_that_was_solved_on`

**Not covered.** A model that has both the source and a bright neighbour within four pixels is still accepted.
`tests/coordinator/test_directions.py::test_nor_is_one_on_the_last_pixels_beside_a_bright_neighbour` shows it, as an expected failure.
