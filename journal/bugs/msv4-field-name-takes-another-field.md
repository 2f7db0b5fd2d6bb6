# A field's name chose another field of an MSv4

Scripts: `msv4-field-name-takes-another-field`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** `--field NGC253_1` imaged NGC253, in a set that had both.

**Cause.** Xradio stores field 1, NGC253, as NGC253_1, and stored names were tried first.

**Fix.** The names that the command lists are tried first.

**Test.** `tests/formats/test_msv4.py::test_a_fields_own_name_wins_over_anothers_stored_name`

**Cost.** None.
