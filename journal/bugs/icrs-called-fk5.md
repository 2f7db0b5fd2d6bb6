# An ICRS phase centre was written as FK5

Scripts: `files/icrs-called-fk5`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Every position was 16 milliarcseconds out.
**Cause.** The frame was dropped at ingest.
**Fix.** `Pointing` has the frame, and images, catalogues and DS9 regions use it. An observation that was ingested before this fix must be ingested again.
**Test.** `tests/formats/test_fields.py::test_icrs_data_give_images_and_catalogues_in_icrs`
**Cost.** `Pointing` has a new field, with a default. The fingerprint of an ICRS file changes.

**Review.** An independent review combined ICRS and FK5 data, and the image took the frame of whichever came first. Such files must now be
ingested apart. They are imaged together only if the frames differ by under a tenth of a pixel
(`tests/client/test_reuse.py::test_icrs_and_fk5_are_combined_only_where_the_pixels_cannot_tell_them_apart`). The new slices in
`tests/formats/test_ms_simulated.py` compare the same fields as strictly as before, and the new fields too.
