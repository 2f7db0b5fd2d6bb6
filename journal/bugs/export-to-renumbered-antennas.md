# Gains were written to the wrong antennas of a set that numbers them otherwise

Scripts: `export-to-renumbered-antennas`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** `export --to-ms` accepted a copy of the ingested set whose antennas were listed in another order, or without an idle one. `CORRECTED_DATA` was off by 1.7, and the weights and flags were wrong too. A run on xradio's conversion of a set with an idle antenna ended in a traceback.

**Cause.** The check of a target compared rows, times, frequencies and uvw, but not antennas. The gains are looked up by the target's own numbers.

**Fix.** An export with gains compares the two lists of names, and the numbers in the rows that it checks. It refuses a set that differs, before anything is written. Renamed antennas and idle ones at the end of a list do no harm, and are allowed.

**Test.** `tests/formats/test_ms_corrected.py::test_gains_are_written_only_where_antennas_have_their_numbers` and `::test_gains_are_not_written_to_rows_that_name_other_antennas`

**Cost.** To correct a set whose conversion dropped an antenna, solve on the set itself.
