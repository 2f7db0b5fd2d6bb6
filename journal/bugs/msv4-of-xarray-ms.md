# Every MSv4 from xarray-ms was called damaged

Scripts: `msv4-of-xarray-ms`. State: fixed.

Found by: the independent review of commit 111f88ec.

**How it showed.** Ingest refused them all.

**Cause.** That writer gives a group's path from the set's root. It also puts no ids in names, which would have blended fields of one name, and taken `Deep_1` for field 1.

**Fix.** Ids are read only from xradio's names. Other fields are known by name and direction, and are refused if a partition does not tell them apart. The command says that `FLAG_ROW` is lost, since the converted set keeps no trace of it.

**Test.** `tests/formats/test_msv4.py::test_fields_of_one_name_are_never_blended` and the test before it

**Review.** An independent review read the reader and ran its tests, and found no fault. It did not run xarray-ms.
