# A window that was not solved on got its neighbours' gains

Scripts: `science/unsolved-window-corrected`. State: partly fixed.

**How it showed.** After `selfcal --spw 0,2 --to-ms`, window 1 was corrected and not flagged, and `invert --spw 1
--gains RUN` was accepted. The H5parm had the same fault.

**Cause.** A table's band is one span from its lowest channel to its highest, and only that was tested.

**Fix.** A solve records the selected span of each window. Channels outside those are flagged by `--to-ms` and in the
H5parm, and a run that selects them is refused. Older tables take the spans from their bandpass bins.

**Test.** `tests/formats/test_h5parm.py::test_a_window_between_those_that_were_solved_gets_no_gains`

**Cost.** A solve's setup has the new fields `windows` and `unsolved_windows`.

**Review.** An independent review showed that an unselected window still got gains where it overlapped a selected one. A solve now records
the windows that it left out, which `--to-ms` flags and `--gains RUN` refuses. An H5parm has only an axis of frequency, so there the
bug stays open, as it does for older tables. `test_a_window_that_overlaps_a_solved_one_gets_no_gains` has both cases, and that of
the H5parm is expected to fail.
