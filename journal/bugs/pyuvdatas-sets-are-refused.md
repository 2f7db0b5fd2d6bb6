# Sound sets were refused for rows or units that do not matter

Scripts: `public/set-with-pyuvdatas-default-unit-is-called-damaged`, `public/parang-is-refused-for-an-unused-antenna-row`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A set whose `DATA` had the unit "uncalib" was called damaged. `--parang` refused 12 alt-azimuth dishes that were numbered from 1, and a set in which its even sample of rows met only autocorrelations.

**Cause.** Filled cells were found with TaQL, which parses a column's unit. Mounts, receptor angles and positions were taken from every row of their tables, blanks included.

**Fix.** Where TaQL rejects the unit, the cells are asked one by one. Feeds are judged only by the antennas of the field's cross-correlations, and the geometry by a random sample of those rows. If most antennas are blanks, the site is that of the ones in use.

**Test.** `tests/formats/test_ms_reading.py::test_a_unit_that_casacore_does_not_know_is_no_damage`, and the last two tests of `tests/polarisation/test_odd_tables.py`.

**Cost.** Opening a set reads four of its small columns once more.
