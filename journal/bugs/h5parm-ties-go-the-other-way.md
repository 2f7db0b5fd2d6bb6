# A sample midway between two solutions took another than in DP3

Scripts: `h5parm-ties-go-the-other-way`, `h5parm-ties-differ-after-other-averaging`. State: partly fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** Gains from DP3 were applied to data that had since been averaged by 2. The image was 5.1e-2 from that of DP3's `applycal` after averaging in time, and 1.8e-3 in frequency.

**Cause.** There were two, which a table whose gains named their own places showed. Skyfacet compared with rounded midpoints, and so could miss the solution that was nearer by one bit.
And DP3 6.6 gives an exact tie to the lower solution, as Skyfacet did, but to the upper at the start of each block that it looks up: the first channel, and every 200th dump.

**Fix.** Distances are compared, which is exact. Ties follow DP3's defaults.

**Test.** `tests/test_other_programs.py::test_samples_midway_between_solutions_take_the_same_as_in_dp3`

**Cost.** If there is a tie in time, each sending process reads the file's times once more.

**What is left.** DP3's own choice changes with `timeslotsperparmupdate` and with its selection, so no rule agrees with all its runs. It also counts the dumps that it inserts in a gap, which Skyfacet does not.
An independent tester of the fixes also moved an average's times by under a microsecond from DP3's own grid, on which DP3 looks gains up, and the two then chose differently (0.18 in the image).
In all these cases either solution is as near as the other, so neither answer is the wrong one, but the promise to agree with DP3 is not kept.
`tests/formats/test_h5parm.py::test_a_tie_is_broken_on_an_even_grid_whatever_the_rounding_of_a_time` is expected to fail.
