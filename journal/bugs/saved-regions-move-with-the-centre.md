# Regions in a file of settings moved with the phase centre

Scripts: none. State: fixed.

Found by: an independent review. 61a1122a has it too.

**How it showed.** The output of `skyfacet settings` was used with another `--centre`, or on another pointing. Its `--regions` then lay elsewhere on the sky, so other sources got gains of their own, with no warning.

**Cause.** A request has each region in direction cosines, and the file copied those without their centre.

**Fix.** Each saved region has its centre too, and is expressed about the new run's. With the same centre its numbers are unchanged, so the run is repeated exactly.

**Test.** `tests/cli/test_settings.py::test_saved_regions_stay_where_they_are_on_the_sky`

**Cost.** None. A file that an earlier version printed has no centre, and means what it did. Print it again from its run.
