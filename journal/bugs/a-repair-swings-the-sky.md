# A repair swung the sky to and fro

State: fixed. Found by: [an independent review](../promises-with-streams.md), in the warnings of runs that it had made to test faults. Faults have no part in it.

**How it showed.** The skies have 260 antennas, one dump, 128 channels, 12 points of up to 30 Jy, steady gains and 1% of interference. With `--max-reads 30` they took [one read and then deltas](../deltas.md), and were repaired by solves on all the data.
Five of seven ended at 1.35 to 3.4 times the noise. Their residuals were exact.

**The first cause.** The band is only 10% wide, so a shift of the sky is twenty times the delay that shows it, and a model's spectra absorb such delays. A repair followed them with its whole step, and the next moved the sky back.
On one sky the gains' `shift` went from 0.02 to 0.49, 0.00 and 0.49. The damped steps of 513317c5 swing too, and it gave up its cycle on seed 2027302001 with a warning.

A large array now keeps the place that its first sample gave the sky. Steady errors of so many antennas displace it by a hundredth of a beam, and errors that they share show in a sample as well as in all the data.
That left one sky at 1.6 and one at 1.19.

**The second cause.** The sample of those skies was two chunks of 72. Its residual was at the noise, but the first read of all the data had a peak of 4,400 sigmas, and its gains were far out.
The run cleaned that read deeply before it asked whether the gains were good, and so put thousands of their artefacts into the model. Each repair solved against that model, and took only a part of them back.
The residual then fell to the noise, which ended the repairs while the gains still had a significance of 348.

**Fix.** There are no repairs. Gains and model now settle together on [a wider sample](../wider-sample.md), by the ordinary damped steps. If that sample or the read shows that the first sample had large holes, as on these skies, nothing is cleaned deeply, and the cycle solves in every read.
Going back is the ordinary cycle's, and restores the gains with the model. A repair's did not.

The figures are the rms of the restored image away from the sources, over the true thermal noise, and in brackets the noise that the run reports. Each is one run, and the last two rows are from before the last change to the rule for ending.

| seed | directions | 513317c5 | now | reads |
|---|---|---|---|---|
| 2027301000 | 0 | 1.07 (1.03) | 1.07 (1.06) | 8.5, now 7.9 |
| 2027302000 | 0 | 0.97 (0.87) | 0.98 (1.00) | 10.5, now 8.9 |
| 2027301001 | 2 | 0.94 (0.85) | 0.95 (0.92) | 14.5, now 9.0 |
| 2027302001 | 2 | 1.13 (0.99), with a warning | 1.06 (1.17) | 9.4, now 10.9 |

The reported noise is a median over a few hundred beams, of which the sources' neighbourhoods are a large part.

**Wrong guesses.** We first blamed the test for divergence, and let the peak rise by as much as the solve's shift explains. One sky then swung through all three repairs.
We later let the wider sample move the sky, since its steps are damped. Seeds 2027302001 and 2027301000 swung again, and reported 1.42 and 1.09 with warnings.
