# An array of unlike dishes got the beam of its smallest

Scripts: none. State: fixed.

Found by: reading the code.

**How it showed.** By reading: ingest kept the smallest diameter in the table of antennas, even of an antenna with no data, and `auto` made an Airy beam of it.
**Cause.** One diameter served both to suggest a size and to correct for the beam.
**Fix.** Only antennas with data count. If their diameters differ by over 1%, `auto` writes no corrected image, and `airy` asks for a cube or a diameter.
**Test.** `tests/formats/test_fields.py::test_only_dishes_with_data_count` and `tests/test_primary_beam.py::test_no_beam_is_chosen_for_unlike_dishes_or_pointings`
**Cost.** Ingest reads every row's antennas once more if the table's diameters differ. A mixed array has no corrected image by default.
