# An ICRS phase centre was written as FK5

Scripts: `files/icrs-called-fk5`. State: fixed.

**How it showed.** Every position was 16 milliarcseconds out.
**Cause.** The frame was dropped at ingest.
**Fix.** `Pointing` has the frame, and images, catalogues and DS9 regions use it. An observation that was ingested before this fix must be ingested again.
**Test.** `tests/formats/test_fields.py::test_icrs_data_give_images_and_catalogues_in_icrs`
**Cost.** `Pointing` has a new field, with a default. The fingerprint of an ICRS file changes.
