# An export to a part of a joined set left the whole impossible to open

Scripts: none, since an independent review found it. State: fixed, but for a limit that has no fix.

Found by: an independent review.

**How it showed.** The guide told the owner of a multi-MS, or of a set from `msconcat`, to write to its parts. The whole would not open after the first part. In two trials it would not open after the last either.

**Cause.** Casacore joins only tables that have the same columns. A superseded column that had to stay got a random name in each part. A set from `msconcat` also demands that each column keep its description, and an export gave `FLAG` and `WEIGHT_SPECTRUM` a fixed shape.

**Fix.** A set is refused if a joined table names it as a part. That is looked for around it and beside it, both where it is and where a link to it was given, and then in the 256 nearest folders of the same file system. For one that lies farther away, the harm no longer lasts. A new column has the description of the one that it replaces, and superseded columns are numbered, so the whole opens again once every part has had the same export. Repeating an export adds no column, so the parts can then be exported to one at a time.

**Test.** `tests/formats/test_ms_swap.py::test_a_part_of_a_joined_set_is_refused_since_the_whole_would_not_open`, `test_a_joined_set_in_another_folder_still_opens_after_an_export_to_its_part`, `test_a_joined_set_is_found_from_the_link_by_which_it_knows_its_part`, `test_a_joined_set_in_another_folder_opens_once_its_parts_have_had_the_same_export`, `test_sets_that_were_alike_can_be_joined_after_their_exports`

**Cost.** Parts that are noticed can no longer be given even `MODEL_DATA`. An export reads the first bytes of each table beside its set, and lists up to 256 more folders, a few times for each set. Where windows of one shape are interleaved, a column whose shape is not fixed is written twice, which keeps its rows in order.

**Why no more is possible.** Joining changes nothing in a part but its lock file, which any reader changes too (`test_joining_leaves_no_trace_in_a_part`). The whole may be in a folder that the user cannot read, or on a disk that is not mounted, so no search is complete. A part whose whole is out of reach has the same bytes as a set that was never joined, and only a refusal of every set would cover it. Nor can the export be made harmless. The user asks for a column in the table at that path, the whole opens that very table, and casacore refuses parts whose columns differ. Any program that adds a column to one part has the same effect. No value is lost meanwhile. `--copy-to` only reads the set, so it serves for a part or for the whole.
The second case of `tests/formats/test_ms_swap.py::test_a_joined_set_in_another_folder_still_opens_after_an_export_to_its_part` shows it, and is expected to fail.
