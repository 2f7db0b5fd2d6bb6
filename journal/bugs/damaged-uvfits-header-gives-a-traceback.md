# A bad card in a UVFITS file gives a traceback

State: fixed. Found by: an independent tester.

**How it shows.** `ingest` ends in a traceback for an `OBJECT` without quotes, an `ARRAYX` of NaN, an empty `PTYPE` or an unknown `TFORM`. Nothing is stored.

**Cause.** `UvFits` translates four kinds of exception. Astropy also raises `VerifyError`, `AttributeError` and `AssertionError` for damaged headers. Likewise, an MSv4's attribute that is null, such as a direction's `frame`, raises `AttributeError` in its reader.

**Test.** `tests/formats/test_damaged_recordings.py::test_a_bad_card_is_passed_over_or_refused_in_a_sentence`

**Fix.** Those errors become the one sentence that other damage gets, in both readers.
