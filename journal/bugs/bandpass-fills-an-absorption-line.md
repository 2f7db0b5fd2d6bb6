# The bandpass fills an absorption line

Script: `gains/bandpass-fills-an-absorption-line`. State: partly fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A line of 15% against the brightest source kept 0.76 of its depth. Of [18 such skies](../changing-skies.md), eight lost over 5%, and three over 30%.

**Cause.** A line was recognised only if most single antennas saw it at 3 sigmas. The array sees one that is several times fainter, and the bandpass took that whenever the antennas' ripples were significant.

**Fix.** [The amplitude that the antennas share](../changing-skies.md#the-shared-amplitude-in-frequency) is now fitted apart, and never follows a few bins. The script gives 1.00.

**Test.** `tests/science/test_changing_skies.py::test_the_bandpass_leaves_an_absorption_line_its_depth`.

**Review.** An independent review found that the fix took a line four channels from the band's end for its filter. Only a departure that is worst at the very end now counts as that, and only if single antennas would see it, as before.

**Cost.** A narrow error that all the antennas share in mid-band stays in the data, as a strong one already did.

**Open.** Three of the 18 still lose 7 to 11%. Two are only 5% deep, so that an error of 0.1% in the shared ripple is 4% of them. Two lie on the second brightest source, of which the antennas' own bandpasses and the continuum take a part.
One of 16 unseen skies lost 14%. The expected failure is `test_a_line_on_a_fainter_source_keeps_its_depth`.
