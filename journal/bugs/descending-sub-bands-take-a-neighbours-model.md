# A channel of a descending window got its neighbour's plane of a model

Scripts: `descending-sub-bands-take-a-neighbours-model`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** With sub-bands of one and of two channels side by side, a prediction was off by 5e-3 from WSClean's.

**Cause.** For a descending window WSClean writes a width that is two channels too small, and so is negative for one channel. We dropped the sign, which moved an edge onto a channel.

**Fix.** The sign of WSClean's widths is kept. Only their differences place the edges, and those are then right.

**Test.** `tests/formats/test_fits.py::test_each_channel_of_a_descending_window_gets_its_own_sub_band`

**Cost.** None.
