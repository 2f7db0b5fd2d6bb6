# A UVFITS file that has lost its last table is imaged at RA 0, Dec 0

State: fixed. Found by: an independent tester.

**How it shows.** CASA's `exportuvfits` writes the table SU after AN, and 0 for the header's RA and DEC. Cut before or within the header of SU, such a file is imaged at (0, 0), and the command exits 0, unless the cut falls at the end of one of that header's blocks. Cut within the header of a table FG, a file that was refused for its flags is accepted, and a point of 1 Jy was imaged as 20.

**Cause.** `UvFits` silences astropy's warning that it has dropped a broken HDU, and does not check that the file ends where its last HDU does. It takes the header's position when the records have `SOURCE` but the file has no SU.

**Test.** `tests/formats/test_damaged_recordings.py::test_records_that_name_a_source_need_their_table_of_sources` and `test_a_file_that_ends_within_the_header_of_its_flags_is_refused`

**Fix.** A file that ends within a table, or within the header of one, is refused. So is one whose records name sources but which has no table SU, unless it has one source and its header gives a position.

**What is left.** A file that is cut exactly between two tables is a whole FITS file, so the loss of a last table of flags leaves no trace.
