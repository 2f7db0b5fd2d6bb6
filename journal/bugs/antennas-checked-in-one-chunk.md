# An export compared the antennas and times of only one chunk

Scripts: `antennas-checked-in-one-chunk`. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** Antennas 3 and 4 were exchanged in one window of a set after its ingest. `export --to-ms` exited 0, and `CORRECTED_DATA` was off by 1.7.

**Cause.** [The check of antennas](export-to-renumbered-antennas.md) was made on the one chunk that finds the field. The comparison of all chunks looked at uvw, frequencies and values.

**Fix.** That comparison makes the same check of every chunk, before anything is written.

**Test.** `tests/formats/test_ms_corrected.py::test_the_labels_of_every_chunk_are_compared_before_gains_are_written`.

**Cost.** An export with gains reads the set's small columns once more, by chunks. An independent tester timed an export of 8.5e6 visibilities at 10.8 to 11.5 s, against 6.1 to 7.8 s before, on a busy machine (`export-is-slower-since-labels-are-compared`).
