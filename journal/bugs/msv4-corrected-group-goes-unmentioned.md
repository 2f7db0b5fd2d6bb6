# An MSv4 with corrected data was imaged raw without the usual remark

Scripts: `msv4-corrected-group-goes-unmentioned`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** A job on a Measurement Set says that it took `DATA` although there is also `CORRECTED_DATA`. On xradio's conversion of that set it said nothing.

**Cause.** The reader of an MSv4 never looked.

**Fix.** It looks for the data group `corrected`.

**Test.** `tests/formats/test_msv4.py::test_a_converted_set_is_read_as_its_original`

**Cost.** Opening a set reads each partition's attributes once more.

**What is left.** Nothing.
