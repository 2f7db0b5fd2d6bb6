# Absurd numbers were accepted, and failed later or gave a traceback

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** Observations with a frequency of 0 or a channel 1e300 Hz wide were stored, and every clean of them failed. So did a solve with a `min_baselines` of 10^400. A set whose phase centre was NaN, or beyond the pole in B1950, gave a traceback.

**Cause.** Those values were only required to be finite, and the phase centre was converted before it was checked.

**Fix.** The service bounds a band's frequency and widths as an ingest is opened or declared. No request may hold an integer beyond 64 bits. A phase centre is checked as it is read, and a pointing that is not on the sky counts as not given.

**Test.** `tests/service/test_unusable_values.py`

**Cost.** None.

**Not chosen.** Bounds in `Pointing` and `Window` would be one place, but a record that was stored with such a value could then be neither listed nor deleted.
