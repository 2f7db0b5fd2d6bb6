# Channels that a solve had trimmed got the gains of an overlapping window

Scripts: `trimmed-channels-of-overlapping-windows`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** Two windows overlapped, and `solve --channel-range 2 14` left out their bad edges. `export --to-ms` corrected half of those channels and left them unflagged.
The image of `CORRECTED_DATA` was off by 2.7, and so was one made with the H5parm.

**Cause.** Only a window that was [left out whole](unsolved-window-corrected.md) was recorded as a window. Every other channel was judged by its frequency alone.

**Fix.** A solve also records the span that it kept of each window that it trimmed. One function, `WindowLimits.allow`, now says which channels of a window may have gains.
It serves a run's check, the export to a set, and the writer and the reader of an H5parm. An earlier version's table gets its limits from its run's selection and its observation.
If that observation has been deleted and its windows overlapped, the selection is applied to the data that are to be corrected, as that page describes for 30df955's tables.

**Test.** `tests/formats/test_h5parm.py::test_trimmed_channels_get_no_gains_from_a_window_that_overlaps_them`,
`tests/client/test_reuse.py::test_an_earlier_versions_gains_are_not_for_trimmed_channels_that_a_window_overlaps`

**Cost.** A solve's setup has the new field `trimmed_windows`, and an H5parm may have the dataset `skyfacet_trimmed_windows`. An earlier version's solve of trimmed, overlapping windows
whose observation has been deleted may have to be solved again if it has over 256 channels.

**Averaged copies.** A solve now records every window's span, in `whole_windows`. A copy is judged as the nearest of them, if both its ends are within one of its channels or a quarter of that span (`test_an_averaged_copy_of_a_trimmed_window_gets_no_gains_from_one_that_overlaps_it`). Listing the solved windows too keeps one from being taken for an unsolved neighbour.

**Averaged copies, with 111f88ec's gains.** Its tables and H5parms lack those spans, so a copy that was averaged in frequency got the gains of an overlapping window, which is a wrong answer.
Averaging in time changes no channel, and never did. A run's table now gets the spans from its observation. For an H5parm, or if the observation has been deleted, they are made from what was noted:
the windows that were left out or trimmed, and the edges of the others (`test_111f88ecs_gains_do_not_reach_an_averaged_copy_from_a_window_that_overlaps_it`).
A solved window can then be taken for a neighbour that was not, if it lies within half a channel of it, or overlaps another solved one in a table. It loses its gains, and gets no wrong ones.
