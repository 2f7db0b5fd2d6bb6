# A name that was not UTF-8 ended ingest with a traceback

Scripts: `files/latin-name-traceback`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Ingest ended in `UnicodeDecodeError`.
**Cause.** Casacore decodes every string as UTF-8.
**Fix.** The name of a field, an antenna or a telescope is read as Latin-1 if it is not UTF-8.
**Test.** `tests/formats/test_fields.py::test_names_that_are_not_utf8_are_read_as_latin1`
**Cost.** None.
