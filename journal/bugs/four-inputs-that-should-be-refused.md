# Four odd inputs were taken at their word

Scripts: none. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** `-o set.ms/table.dat` overwrote a set that the command had not been given, and `delete --older-than -1d` was accepted. Each was seen once. By reading, an excluded DS9 region was taken for a direction, and the rotation of a UVFITS file's uv plane (`CROTA`) was ignored, which would rotate the image.

**Cause.** Nothing checked for them.

**Fix.** Each is refused in a sentence, before anything is changed.

**Test.** `tests/cli/test_side_files.py::test_a_file_of_a_table_is_never_replaced` and the test after it, `tests/formats/test_regions.py::test_an_excluded_region_is_refused`, `tests/formats/test_uvfits.py::test_a_rotated_uv_plane_is_refused`

**Cost.** None.
