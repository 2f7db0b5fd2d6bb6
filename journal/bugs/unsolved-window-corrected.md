# A window that was not solved on got its neighbours' gains

Scripts: `science/unsolved-window-corrected`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** After `selfcal --spw 0,2 --to-ms`, window 1 was corrected and not flagged, and `invert --spw 1
--gains RUN` was accepted. The H5parm had the same fault. An independent review then showed that an unselected window
still got gains where it overlapped a selected one.

**Cause.** A table's band is one span from its lowest channel to its highest, and only that was tested.

**Fix.** A solve records the selected span of each window, and the windows that it left out. Channels outside those spans, or in
those windows, are flagged by `--to-ms`, and a run that selects them is refused. An H5parm gets flagged entries at their frequencies,
which any reader finds as the nearest. It has no axis of windows, so a frequency that a solved window has too keeps the gain that was solved at it.
For that case the file lists the windows that were left out, and Skyfacet's own reader flags them whole. Older tables take the spans from their
bandpass bins.

**Test.** `tests/formats/test_h5parm.py::test_a_window_between_those_that_were_solved_gets_no_gains`, `test_a_window_that_overlaps_a_solved_one_gets_no_gains`

**Cost.** A solve's setup has the new fields `windows` and `unsolved_windows`. An H5parm may have the further dataset `skyfacet_unsolved_windows`,
and a longer axis of frequency where windows are interleaved.

**Review.** An independent review showed that an older table, which does not say which windows were left out, still corrected one that overlaps a solved window.
Those are now worked out from the run's selection and its observation's windows.

A second review found the test that replaces the expected failure stricter: it still wants the overlapping window refused, and now also wants the solved one accepted.

**When that observation has been deleted.** Nothing then lists its windows, but the run still has its selection, and the table has the channels at which the bins of its bandpass end.
A window gets the gains only if that selection takes it, and its first and last selected channels are among those. Otherwise a run is refused, and `--to-ms` flags it.
An H5parm of such a table lists those channels, and Skyfacet's reader flags a window that has none of them. An H5parm has no numbers of windows, so there a window that shares a solved channel's exact frequency gets gains, as it does from any other program's file.
The same data, ingested again, are corrected as before. Averaged or renumbered data, and data of over 64 windows, must be solved again.
A setup has the new field `unchecked`, and an H5parm may have the dataset `skyfacet_known_channels`.
The tests are `tests/client/test_reuse.py::test_an_earlier_versions_gains_are_not_for_a_window_that_overlaps_a_solved_one` and
`tests/formats/test_h5parm.py::test_gains_whose_windows_are_not_recorded_reach_only_those_that_they_show`. The first one's older table now also lacks `windows`, as those of 30df955 do.
