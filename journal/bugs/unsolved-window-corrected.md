# A window that was not solved on got its neighbours' gains

Scripts: `science/unsolved-window-corrected`. State: fixed.

**How it showed.** After `selfcal --spw 0,2 --to-ms`, window 1 was corrected and not flagged, and `invert --spw 1
--gains RUN` was accepted. The H5parm had the same fault.

**Cause.** A table's band is one span from its lowest channel to its highest, and only that was tested.

**Fix.** A solve records the selected span of each window. Channels outside those are flagged by `--to-ms` and in the
H5parm, and a run that selects them is refused. Older tables take the spans from their bandpass bins. Gains go by
frequency, so an unselected window that overlaps a selected one still gets them where it does.

**Test.** `tests/formats/test_h5parm.py::test_a_window_between_those_that_were_solved_gets_no_gains`

**Cost.** A solve's setup has the new field `windows`.
