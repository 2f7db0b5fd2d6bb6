# Two new tests could fail by chance

State: fixed. The product was right in both.

**How it showed.** An independent review found both by reading. With threads switching every microsecond, 116 of 240 runs of three tests of shared reads failed. At Python's usual interval none of 300 did.

**Cause.** Those tests counted bytes and calls from many threads without a lock, and so could lose a count. A test of deep fields cancelled a small run, which is refused if the run is complete already.

**Fix.** The counts take a lock, and the other test waits for its run. No assertion changed.

**Test.** `tests/workers/test_shared_reads.py` then passed 15 times at a microsecond. The other is `tests/test_deep_fields.py::test_a_source_that_one_nights_gains_subtract_must_be_outside_the_image`.

**Cost.** One small run is finished.
