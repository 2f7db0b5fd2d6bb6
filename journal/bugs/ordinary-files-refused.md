# Sound models, text files and polar fields were refused

Scripts: `byte-order-mark`, `source-lists-that-dp3-reads`, `model-of-odd-size`, `pole-rounded-up`. State: fixed.

Found by: the independent review of commit 111f88ec.

**How it showed.** Files that DP3 and DDFacet read were refused, and a declination of 1.57079633 ended a clean with a traceback.

**Cause.** Each reader knew only the form that WSClean or Skyfacet writes.

**Fix.** Text may have a byte order mark. Lists may have spaces for commas, comments and fixed columns. Odd models are padded, and a rounded pole is the pole.

**Test.** `tests/formats/test_source_lists.py`, `test_fits.py`, `test_fields.py` and `test_regions.py`
