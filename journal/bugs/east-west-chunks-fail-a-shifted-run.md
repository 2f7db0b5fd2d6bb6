# A shifted run failed on an east-west array whose sub-bands were pushed in turn

Scripts: none. State: fixed.

Found by: an independent review. Reading found the second case.

**How it showed.** A run with `--centre` was accepted, and then failed because "the chunks lie outside the footprints that the plan was made from".
One was also refused if its observation had no contents, and two of its chunks looked like sub-bands of the same rows.

**Cause.** A shifted run is planned from each chunk's baselines, and reads only one of the sub-bands of the same rows. It guessed which those were from the table's directions and slopes.
On a line of antennas, all baselines of a dump have one direction and one slope.

| option | verdict |
|---|---|
| read every chunk's coordinates | Not built. It multiplies the planner's reads by the number of sub-bands, which is 8 or more in the true run |
| also compare the stored boxes and mean lengths | Not built. It is a better guess, but rows with the same outline may differ inside it, and have other bounds once shifted. The test has such a pair |
| encode the coordinates that the next chunk would have, and compare their checksum with the table's | Chosen. It is a proof, and reads no chunk. One that fails it is read |

A plan's bundles make the same guess, but only to keep chunks together. A gridder compares their rows before it joins any sums.

**Test.** In `tests/state/test_views.py`: `test_shifted_chunks_share_a_footprint_only_if_they_have_the_same_rows` and `test_the_sub_bands_of_shifted_rows_are_read_once`.
