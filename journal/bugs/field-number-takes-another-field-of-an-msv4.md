# A field's number takes another field of an MSv4

State: fixed. Found by: an independent tester.

**How it shows.** The fields 0 and 1 of a set are named 1 and 2, as a mosaic's may be. `--field 1` images the second from the Measurement Set, and the first from its conversion by xradio, although the manual says that xradio keeps their ids.

**Cause.** `choose_field` tries numbers before names. `ProcessingSet._choose_field` first compares the names with `str(wanted)`, even if Python has given it an integer.

**Test.** `tests/formats/test_damaged_recordings.py::test_a_fields_number_is_not_taken_for_anothers_name`

**Fix.** Where the converter kept the ids, a number wins over a name, as it does in a Measurement Set.
