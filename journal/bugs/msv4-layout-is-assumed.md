# An MSv4's own account of its arrays is ignored

State: fixed. Found by: an independent tester.

**How it shows.** Copies of a converted set were saved with xarray. `invert` exited 0, with an error of 0.16 for weights packed by `scale_factor` and `add_offset`, 0.60 for four channels transposed with four correlations, and 0.99 for frequencies whose `units` were GHz. Packed UVW were ingested, and the run then failed for lack of samples on its grid.

**Cause.** `Partition` reads the bare Zarr arrays. It checks their shapes and the unit of time, but no other unit, no names of dimensions and no packing.

**Test.** `tests/formats/test_damaged_recordings.py::test_an_array_is_read_as_its_own_metadata_describe_it`

**Fix.** An array that is packed, has its axes in another order, or states another unit than the schema's, is refused with what to do. None of those is an MSv4.
