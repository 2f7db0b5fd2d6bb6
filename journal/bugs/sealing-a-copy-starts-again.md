# Sealing a regrouped copy began again at every outage

Scripts: none. State: fixed.

Found by: reading the code.

**How it showed.** It was found by reading. With an outage at every third write, a copy of more than two pages was never sealed.

**Cause.** One call read every unit's index and wrote every page of the chunk table, and kept no record of how far it had come.

**Fix.** The catalog names each full page once it is stored, as in an ingest, and a page reads only its own units' indices. So the next call continues, even under another leader.

**Test.** `tests/state/test_regrouping.py::test_sealing_goes_on_where_an_outage_stopped_it`

**Cost.** One commit for each 4,096 chunks of the copy.
