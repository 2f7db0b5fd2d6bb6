# Beside a flagged window, a narrow one left false lines in very deep data

State: fixed. It was in no release.

Found by: an independent review of [the fix for flattened spectra](a-flagged-window-flattens-spectra.md).

**How it showed.** One of two windows of 9 MHz was flagged, and the dynamic range was near a million. A cube less the clean's model had a false line of 13 sigma, where 6f4d27a4 leaves under 4.

**Cause.** `terms_within` chose the terms by the span alone, to follow a source to 1e-5 whatever the noise was.

**Fix.** Each round after the first is told the brightest source over the least noise that the run has seen. It fits more terms while the first that it omits would pass the noise: for a half-width of h of the frequency, n terms leave about h to the power of n. That case now has 3.4 sigma.

**Options.** Three terms for every span would predict 400 Jy in the flagged window for a sky of 1.8 Jy. Every term gave up to a million times the brightest source there, and more noise in the spectra. On 24 drawn skies, with spans of 2 to 44 MHz and dynamic ranges of 1e4 to 7e6, adding a term at 0.3 sigma gained nothing in six and spoilt their far predictions tenfold, so one is added at 1 sigma. Wherever cleaning stalled far above the noise, the spectra were as bad with every term.

**Test.** `tests/test_hard_cleans.py::test_so_does_a_narrow_window_of_very_deep_data`. As an expected failure it held the whole misfit to 10 sigma, which no number of terms reaches on its array: two, three and four leave 200, 193 and 213. It now holds each source's spectrum to 5 sigma. The worst is 32 without the fix, and 2.2 with it.

**Cost.** The model of such deep data has more terms, and so means less far inside the flagged window.
