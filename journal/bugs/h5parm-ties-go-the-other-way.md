# A sample midway between two solutions took another than in DP3

Scripts: `h5parm-ties-go-the-other-way`, `h5parm-ties-differ-after-other-averaging`, `last-releases-h5parm-takes-a-neighbours-gains`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** Gains from DP3 were applied to data that had since been averaged by 2. The image was 5.1e-2 from that of DP3's `applycal` after averaging in time, and 1.8e-3 in frequency.

**Cause.** There were two, which a table whose gains named their own places showed. Skyfacet compared with rounded midpoints, and so could miss the solution that was nearer by one bit.
And DP3 6.6 gives an exact tie to the lower solution, as Skyfacet did, but to the upper at the start of each block that it looks up: the first channel, and every 200th dump.

An independent tester of the first fix found a third. DP3 looks gains up on an even grid, from the first time and the length of a dump, and counts the dumps that it inserts in a gap.
An average whose times were under a microsecond from that grid was 0.18 from DP3's image.

**Fix.** Distances are compared, which is exact. A sample that is about midway is looked up where DP3 looks it up, if that is within DP3's tolerance of its own time. Ties follow DP3's defaults.

That showed a fault in Skyfacet's own files. Where two intervals differed in length by two dumps, the border between their middles fell on a dump, and only rounding kept it on the right side. DP3 could give it the other interval's gains.
Such a file now lists both ends of each interval, and every file says that it has that margin. In one of Skyfacet's that does not say so, samples are looked up at their own times, as before.

**Test.** `tests/test_other_programs.py::test_samples_midway_between_solutions_take_the_same_as_in_dp3`, `test_such_samples_take_dp3s_solution_although_times_wander_or_skip`,
`tests/formats/test_h5parm.py::test_a_tie_is_broken_on_an_even_grid_whatever_the_rounding_of_a_time` and the two tests after it.
The third was the expected failure. It gave a private function no grid to go by, so it now reads a file, and names the solutions that it expects.

**Cost.** If a sample is about midway in time, each sending process reads the file's times once more. A few more of Skyfacet's files have two entries for each interval.

**What is left.** DP3's own choice between two equally near solutions changes with `timeslotsperparmupdate` and with its selection, so Skyfacet follows its defaults on the whole file.
A dump that is farther from DP3's grid than its tolerance takes the solution that is nearest to its own time.

**A regression.** An independent tester found that 30df955's files, which have no mark, were taken for another program's, so that a dump could get its neighbour's gains. They are now known by their layout, as a second case of `test_a_dump_keeps_its_own_gains_in_an_earlier_file_that_left_it_no_margin` shows.
