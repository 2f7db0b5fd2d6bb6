# An H5parm gave gains to the dumps that were not solved on

Scripts: `h5parm-corrects-unsolved-times`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** After `solve --interval 0 5` on ten dumps, `--to-ms` flagged the other five. The H5parm gave them the last solved gains, in DP3 and in
`invert --gains FILE`, whose image was 0.56 from that of the corrected column.

**Cause.** The time axis had only the solved intervals, and a reader takes the nearest. [Channels](unsolved-window-corrected.md) had flagged entries, and dumps had none.

**Fix.** Each run of the observations' dumps that lies in no interval gets flagged entries on the time axis. If an observation has been deleted, and the run selected
times, there are flagged entries just outside the solved times. Data with too many times to list already have intervals throughout.

**Test.** `tests/test_other_programs.py::test_our_h5parm_flags_the_dumps_that_were_not_solved_on`,
`tests/formats/test_h5parm.py::test_dumps_that_were_left_out_of_each_observation_get_no_gains`

**Cost.** Such a file may list each interval at both its ends, which doubles its size. Gains that were solved on a part of a track can no longer be carried to the rest through an H5parm.

**What is left.** Files that were written before must be exported again. Data of another observation still take the nearest gains, as is usual for a calibrator's.
