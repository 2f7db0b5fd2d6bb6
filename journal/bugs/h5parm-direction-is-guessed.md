# An H5parm's direction was chosen in silence, and could be the wrong one

Script: `h5parm-of-model-columns-gives-the-wrong-direction`. State: fixed.

Found by: an independent review of commit 513317c5.

**How it showed.** DP3 solved against two model columns, a far source and the field. `--gains` took the far source's gains, so a point of 2.08 Jy came out at 0.88. Neither the output nor the header named the direction.

**Cause.** The direction nearest to the phase centre was taken. DP3 does not know where a column's sources are, and writes the phase centre for each, so the first won the tie.

**Fix.** A file of several directions is refused until one is named. Skyfacet's own files keep `POINTING` as their default, as long as it is still their first direction. The point is now 2.082 Jy, as with DP3's `applycal`.
The file's name, set, tables and direction go into the observation's pointing, and from there into every image's header as `H5PARM1`.

| option | why it lost |
|---|---|
| refuse only ties | a peeled source may be nearer to the centre than the field's centroid is, so positions do not show which direction is the field's |
| record the choice in the run's provenance | each admission would have to read every sender's list of files, which a regrouped copy of several files no longer has |

An export applies the H5parm again. What format 5 ingested without a name is still exported in the nearest direction, since that is what its runs saw.

**DP3's other files** were mended with it.

| file | cause | now |
|---|---|---|
| a direction's name of 128 bytes was called damage | DP3 cuts it to 128 bytes on the axis, but to 127 in the table `source` | no position is needed. The whole name, the cut one or any patch names it. 1.0e-7 from the reference |
| a table `delay` was refused | only `clock` was known | it is a clock. 1.2e-7 from DP3 |
| `tecandphase` was refused, with the example `error000` | any phase beside a TEC counted as what that was fitted to, and the example was the first table | a phase of one frequency is multiplied in. An example lists only tables that can be applied, and keeps the names already given |

**Test.** `tests/formats/test_applying.py::test_a_file_of_several_directions_needs_one_to_be_named` and the four after it, and `tests/client/test_exports.py::test_what_format_5_ingested_in_the_nearest_direction_is_exported_so`.

**Cost.** A command that relied on the nearest direction must name it. The refusal lists the nearest first.

**Not covered.** A header lists at most nine H5parms, and a mosaic's lists none.
