# A pushed row whose time was none of the declared dumps got another dump's gains

Scripts: `pushed-times-that-are-no-dump`, `earlier-pushed-chunk-cannot-be-mended`. State: fixed.

Found by: an independent tester of the HTTP interface.

**How it showed.** An archive declared each dump's nominal time, and stamped its rows a millisecond either side. After a solve, the corrected image was off by 1.1.

**Cause.** Only the range of a chunk's times was checked, but solution intervals and selections are made from the list of dumps.

**Fix.** A chunk is refused unless each of its times is in that list, if there is one. The same tester pushed a declination of 2 radians, which is now refused too.

**Test.** `tests/state/test_views.py::test_a_chunk_must_agree_with_the_contents_that_choose_it`

**Cost.** None.

**Review.** An independent tester found that such a chunk, if an earlier version had accepted it, could no longer be sent again to mend it. Only new chunks are checked now, and the others must be the same as before: `tests/state/test_views.py::test_a_chunk_that_would_now_be_refused_can_still_be_sent_again`. An ingest of such rows that is open during the upgrade must be declared anew.
