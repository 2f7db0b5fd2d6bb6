# An export to a part of a joined set left the whole impossible to open

Scripts: none, since an independent review found it. State: partly fixed.

**How it showed.** The guide told the owner of a multi-MS, or of a set from `msconcat`, to write to its parts. The whole would not open after the first part. In two trials it would not open after the last either.

**Cause.** Casacore joins only tables that have the same columns. A superseded column that had to stay got a random name in each part. A set from `msconcat` also expects the old description of `FLAG`.

**Fix.** A set is refused if a joined table around it or beside it names it as a part. One that lies elsewhere cannot be found, but superseded columns are now numbered, so that parts which are treated alike can be joined again.

**Test.** `tests/formats/test_ms_swap.py::test_a_part_of_a_joined_set_is_refused_since_the_whole_would_not_open`, `tests/formats/test_ms_swap.py::test_sets_that_were_alike_can_be_joined_after_their_exports`

**Cost.** Such parts can no longer be given even `MODEL_DATA`. An export reads the first bytes of each table beside its set.

**Still open.** A joined set that is neither around its part nor beside it is not noticed, and will not open after an export to that part.
`tests/formats/test_ms_swap.py::test_a_joined_set_in_another_folder_still_opens_after_an_export_to_its_part` shows it, and is expected to fail.
