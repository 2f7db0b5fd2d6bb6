# A repair swung the sky to and fro

State: partly fixed. Found by: [an independent review](../promises-with-streams.md), in the warnings of runs that it had made to test faults. Faults have no part in it.

**How it showed.** The skies have 260 antennas, one dump, 128 channels, 12 points of up to 30 Jy, steady gains and 1% of interference. With `--max-reads 30` they take [one read and then deltas](../deltas.md).
Five of seven ended far above the noise, and four of those warned that cleaning had diverged. Their residuals were exact.

**Cause.** The delays of all the data can show a shift of the sky that those of the sample did not. A repair takes its whole step, so it moved the sky too far, and the next moved it back.
On one sky the gains' `shift` went from 0.02 to 0.49, 0.00 and 0.49. Under 513317c5, whose steps are damped and are each followed by cleaning, it settled at 0.03.
Each move raised the residual's peak to between 0.6 and 3 Jy, which passed for a diverged clean.

**Fix.** A repair's solve leaves the sky where it is. So a run that reads once keeps the position that its sample gave, whether or not it is repaired.

The figures are the image's noise over the thermal noise, from one run each.

| seed | directions | before | the fix | allowing the higher peak, which was dropped | 513317c5 |
|---|---|---|---|---|---|
| 2027202000 | 0 | 1.35 | 1.02 | 0.96 | 0.99 |
| 2027301000 | 0 | 3.4 | 1.19 | 1.19 | |
| 2027302000 | 0 | 2.2 | 1.00 | 1.6 | 0.88 |
| 2027301001 | 2 | 1.6 | 1.00 | | |
| 2027302001 | 2 | 2.5 | 1.6 | | 1.00, with a warning |

**A wrong guess.** We first blamed the test for divergence, and let the peak rise by as much as the solve's shift, or its change, explains. The third sky then swung through all three repairs.

The fix was chosen on the first three. Four new skies, with two directions each, then ended at 1.00 to 1.13 with no warning. They were not run without it.

**Still open.** The last sky ends at 1.6, and warns of that. It was not traced. After a real divergence that follows a repair, the run goes back a round but keeps the repair's gains, so the final clean repeats the same read.
No sky was tried whose true position only all the data can show.
