# Which outliers are rejected depends on the gridders' memory

Scripts: `promises/outliers-depend-on-memory`. State: open.

**How it showed.** With outliers rejected, residual images from gridders of 2 GB and of 620 MB differed by 3.0e-2. Without rejection they agree within 1e-6.
**Cause.** A sample is judged by its row and that row's neighbours in the same part of a chunk, and the plan cuts chunks into parts to suit the gridders' memory.
**Fix.** None yet. The obvious one is to cut as for the smallest gridder whenever a pass rejects outliers. In samples of 150 chunks from the simulator, that would cut 28% of the ordinary chunks of `dishes` at 4,096 pixels, and all those of `standin` at 32,768 pixels, where gridders of 2 GB cut none and 11%. A plan holds at most a million parts, so the largest runs would be refused. What remains to try is to leave the plan alone, and have each gridder go on halving its parts in memory, by the planner's rule, to a size that no cluster changes. That leaves sparse arrays few neighbours, so the quality of self-calibration must be measured again. Until then, use `--outliers 0` if different clusters must give the same image.
**Test.** `tests/science/test_outliers.py::test_cutting_a_chunk_for_a_small_gridder_rejects_the_same_samples`, which is expected to fail.
**Cost.** None.
