# `--parang` was refused for a column that Skyfacet had made from DATA

Scripts: `parang-is-refused-for-our-own-unturned-column`. State: fixed.

Found by: an independent review of the fixes that followed commit 61a1122a.

**How it showed.** If `applycal` had once turned `CORRECTED_DATA`, that name stayed refused after an export had replaced the column. 61a1122a gave the right Q.

**Cause.** The column was judged by its name alone.

**Fix.** [An export's note](exported-copy-is-turned-twice.md) overrides the tasks that came before it. A column of 61a1122a's has none, and is taken to be like `DATA` if its checksum shows that it is still ours.

**Test.** `tests/polarisation/test_odd_tables.py::test_an_export_of_data_is_not_turned_until_casa_writes_it_again`

**Cost.** In that last case an ingest reads the column once more.
