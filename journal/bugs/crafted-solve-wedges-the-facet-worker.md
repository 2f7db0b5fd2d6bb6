# One user's solve stopped a facet worker for everyone

Scripts: `security/crafted-solve-wedges-the-facet-worker`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** After nine cancelled solves of data with a channel at 1e-300 Hz, another user's invert could not load its
facets.

**Cause.** A power of the frequency overflowed, and LAPACK's SVD never returns from an infinity. That thread held the worker's
lock for fits, and later solves queued behind it even once they had been cancelled.

**Fix.** Ingest refuses frequencies below a millihertz. The fits of calibration and cleaning go through `data/linear.py`, which raises on
an infinity from any source. A fit whose run has ended is not begun. One that has begun still runs to its end.

**Test.** `tests/service/test_hostile_bodies.py::test_an_absurd_frequency_is_refused`, the test after it, and
`tests/operations/test_refine.py::test_no_fit_is_begun_for_a_run_that_has_ended`

**Cost.** None.
