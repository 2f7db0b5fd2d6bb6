# A region's name could make it impossible to write the gains

Scripts: `region-name-breaks-the-h5parm`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** Writing an H5parm ended in a traceback if a region's name was not ASCII, or was `POINTING`.

**Cause.** Names were not encoded, and that one was also the phase centre's.

**Fix.** Names are written as UTF-8, and the centre takes another name if it must.

**Test.** `tests/formats/test_h5parm.py::test_a_direction_may_have_any_name`

**Cost.** None.
