# An MSv4 that had lost its fields' names was imaged without a partition

Scripts: `msv4-lost-field-name-drops-a-window`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** One partition lacked `field_name/c/0`. With `--field 0` it was left out in silence, and the image was off by 0.3. Lost names and diameters of antennas were accepted too.

**Cause.** Zarr reads an absent chunk as its fill value, and [only the large arrays](msv4-missing-chunk.md) were checked. The empty name was taken for another field.

**Fix.** The one function that reads the small arrays refuses an absent chunk of names, in any partition. An absent chunk of numbers is refused if it has left an empty folder.

**Test.** `tests/formats/test_msv4.py::test_a_converted_set_is_read_as_its_original`

**Cost.** Each read of a small array also looks for its files. A set whose fields' names are all empty is refused if its writer left that chunk out. xradio's never are empty.

**What is left.** A chunk of numbers that is lost together with its folder cannot be told from one that holds only the fill value, such as diameters that are not known.
