# `--parang` kept the north of the pointing, and turned data twice

Scripts: none; the guide admitted both. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** With `--centre`, or a set whose phase centre had been shifted, angles still ran from the north at the place where the antennas pointed. One degree east of that, at a declination of -50, they were 1.2 degrees wrong at the image's very centre.
Data that CASA's `applycal` had turned were turned again, even if the set's history said so.

**Cause.** The feeds' angle was found at the pointing, and used as it was. Nothing read the history for it.

**Fix.** The angle is carried along the great circle to the image's centre, so that observations with different pointings also agree. A run records its north, and refuses a run's model whose north is over 1e-3 radians away, since Q alone cannot be turned.
An ingest follows `applycal`, `clearcal` and the tasks that copy a corrected column through `HISTORY`. If its column has been turned, it records no angle of the feeds, and `--parang` is refused. The form of those lines was read from CASA's source, and CASA was not run.

**Mosaics were not changed.** Each pixel is a mean of the pointings that reach it, each with the north of its own centre. So its angle is no further from the true north there than in one of those images, and referring all to one centre would make it worse.

**Test.** `tests/polarisation/test_polarisation.py::test_angles_run_from_the_north_at_the_images_centre`, `tests/polarisation/test_odd_tables.py::test_a_column_that_casa_has_turned_cannot_be_turned_again`

**Cost.** A polarised model of a distant centre can no longer be subtracted by its run's id. A set that another program turned shows nothing, and nor does one that 61a1122a ingested.
