# Beside a flagged window, a narrow one leaves false lines in very deep data

State: open. 6f4d27a4 does this rightly, so it must be mended before a release.

Found by: an independent review of [the fix for flattened spectra](a-flagged-window-flattens-spectra.md).

**How it shows.** One of two windows of 9 MHz was flagged, and the dynamic range was near a million. A cube less the clean's model had a false line of 13 sigma, where the release leaves under 4. So does `--spectral-terms 4`.

**Cause.** `terms_within` gives a span of under 1% only two terms, whatever the noise is. Three would probably do, but that has not been tried.

**Test.** `tests/test_hard_cleans.py::test_so_does_a_narrow_window_of_very_deep_data` is expected to fail.
