# The bandpass fills an absorption line

Script: `gains/bandpass-fills-an-absorption-line`. State: partly fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A line of 15% against the brightest source kept 0.76 of its depth. Of [18 such skies](../changing-skies.md), eight lost over 5%, and three over 30%.

**Cause.** A line was recognised only if most single antennas saw it at 3 sigmas. The array sees one that is several times fainter, and the bandpass took that whenever the antennas' ripples were significant.

**Fix.** [The amplitude that the antennas share](../changing-skies.md#the-shared-amplitude-in-frequency) is now fitted apart, and never follows a few bins. The script gives 1.00.

**Test.** `tests/science/test_changing_skies.py::test_the_bandpass_leaves_an_absorption_line_its_depth`.

**Review.** An independent review found that the fix took a line four channels from the band's end for its filter. Only a departure that is worst at the very end now counts as that, and only if single antennas would see it, as before.

**Cost.** A narrow error that all the antennas share in mid-band stays in the data, as a strong one already did.

**Open.** Three of the 18, and one of 16 unseen skies, lose 9 to 14%. The expected failure is `test_a_faint_line_keeps_its_depth`.

Most of that is chance. These lines are so faint that the noise of their measured depth is 4 to 9%. Turning each into emission, with the same noise, turns a chance loss into a gain, and leaves a true loss as it is.

| sky | depth | noise of its measure | kept | kept as emission | their mean | kept with the true gains and continuum |
|---|---|---|---|---|---|---|
| 2 | 5% | 0.048 | 0.912 | 1.070 | 0.99 | 1.006 |
| 8 | 5% | 0.086 | 0.871 | 0.985 | 0.93 | 1.018 |
| 15 | 14% | 0.054 | 0.903 | 1.085 | 0.99 | 0.929 |
| 401 | 5% | 0.041 | 0.858 | 1.057 | 0.96 | 0.982 |

So the bias is at most about one sigma of the line's own measure. In sky 15 even the true gains miss the aim, since the test takes out the noise as it was before they turned its phases.
In the others, the shared bandpass and the continuum's spectrum have fitted that noise, and the true ones would not have. We tried no further fix.
