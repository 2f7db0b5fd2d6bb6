# The bandpass fills an absorption line

Script: `gains/bandpass-fills-an-absorption-line`. State: fixed, with a stated limit. What [large arrays](#on-520-antennas) seemed to lose is the simulated ripple.

Found by: an independent review of commit 61a1122a.

**How it showed.** A line of 15% against the brightest source kept 0.76 of its depth. Of [18 such skies](../changing-skies.md), eight lost over 5%, and three over 30%.

**Cause.** A line was recognised only if most single antennas saw it at 3 sigmas. The array sees one that is several times fainter, and the bandpass took that whenever the antennas' ripples were significant.

**Fix.** [The amplitude that the antennas share](../changing-skies.md#the-shared-amplitude-in-frequency) is now fitted apart, and never follows a few bins. The script gives 1.00.

**Test.** `tests/science/test_changing_skies.py::test_the_bandpass_leaves_an_absorption_line_its_depth`.

**Review.** An independent review found that the fix took a line four channels from the band's end for its filter. Only a departure that is worst at the very end now counts as that, and only if single antennas would see it, as before.

**Cost.** A narrow error that all the antennas share in mid-band stays in the data, as a strong one already did.

**What is left is not mostly chance**, as this page once said. Four faint lines lost 9 to 14%. Each was run with six more draws of the noise, and also with the same noise but no line.
What the measure finds with no line is an error of the baseline, and the difference is what the run keeps of the line itself.

| sky | first draw | mean of six more | with no line | of the line itself | the true bandpass's smooth part |
|---|---|---|---|---|---|
| 2 | 0.92 | 0.92 ± 0.01 | -0.07 | 0.98 | -0.07 |
| 8 | 0.87 | 0.92 ± 0.01 | -0.02 | 0.94 | -0.04 |
| 15 | 0.90 | 0.96 ± 0.01 | -0.09 | 0.99 | 0.00 |
| 401 | 0.86 | 0.86 ± 0.02 | -0.06 | 0.91 | -0.04 |

The runs with no line are of four draws for skies 8 and 401, and of the first for the others. Only sky 15 missed by chance. There are three causes.

1. The antennas' ripples share a little by chance. The quartic part of that stays in the data, because it gives exactly the visibilities of a sky with that spectrum. The data cannot decide this, and it is nearly all that sky 2 loses. It deepens a line as often as it fills one.
2. The search for lines misses those of skies 8 and 401, so `--subtract` takes a model of all the channels. Those skies lose 4% that is not in the shared bandpass, where the two whose lines are found lose about 1%.
3. The wings of a broad line are too faint to be found, and the shared ripples were fitted to them. That was taken to explain the 3 to 6% of sky 401 that went into the bandpass.

**A fix for the wings.** A line now extends for as long as the fit misses it by a sigma in the same sense, up to four bins. The table has the share that the bandpass takes, and the rms error of the depth, over 30 draws of its sums alone. The lines have 24 sigmas in all, as that of sky 401 has.

| the fit leaves out | a Gaussian of 7 channels | a box of 8 |
|---|---|---|
| the bins over 3 sigmas, and two more, as before | 0.083, 0.110 | 0.008, 0.042 |
| **their wings too** | 0.022, 0.065 | 0.008, 0.046 |
| half as many again on each side | 0.033, 0.098, but twice the error for a line of 70 sigmas | |
| nothing, and it fits a Gaussian as well | 0.000, 0.070 | -0.057, 0.094 |
| nothing, and it is told the line's shape and the ripples' period | 0, 0.070 in theory | |

So even a fit that knows all but the depth errs by 7% on such a line, and none can promise 5%. The test is `tests/science/test_shared_bandpass.py`.
Whole runs gained far less. Four draws of sky 401 keep 0.4 to 2.2% more, and in two of them the bandpass still takes about 5%, which was not traced. Nine other lines and three steady skies did not change.

**The limit.** On 32 to 40 antennas the first two causes remain, and the rest of the third. Of six unseen skies, five are within 5% and one keeps 1.08.
Skies 2 and 401 keep 0.92 and 0.88, where the true gains keep 0.91 and 0.95. `test_a_faint_line_on_the_shared_ripple_of_few_antennas_keeps_most_of_its_depth` holds them near that.

## On 520 antennas

An independent review of 513317c5 found that those two skies keep 0.83 and 0.92 on 520 antennas, and 0.91 and 0.97 with the true gains. That is no defect of the solver.

Each antenna has a ripple of 2% with a random phase. Their mean is 0.17% of every source's flux, and has the period of 30 channels. On a line that is 5% deep, that adds or takes about 3.5% of the depth, by the ripple's phase.
The simulation keeps the image's noise fixed, so on 520 antennas no single one shows its ripple, and the bandpass takes none of it. The run with the true gains had no ripple at all.
Both skies happened to draw one that fills the line. These runs are of 513317c5, with two dumps.

| sky | keeps | the true gains keep | the true ripple's share, by arithmetic | the solved bandpass's | keeps, with the same noise and no ripple |
|---|---|---|---|---|---|
| 2 | 0.833 | 0.907 | -0.095, with its slope | 0.000 | 0.916, and 0.944 with the review's eight dumps |
| 401 | 0.916 | 0.959 | -0.045 | 0.000 | 0.962 |

The true gains lose the straight line that the model fits to an unnamed line, which by arithmetic is 0.068 and 0.049 here.

`python -m benchmarks.absorption 8200 8220` then drew 20 new skies on 520 antennas, once, at 47a296b5. In the mean they keep 0.011 ± 0.007 more than the true gains, and 19 differ from them by about 0.05 at most.
The other keeps 1.12 of a line that has only 5 sigmas in all. It keeps 1.13 at 513317c5, and 0.82 and 0.98 with other noise.

So nothing was changed. The ripple's share has no bias, and falls as the root of the number of antennas. The test is `test_without_a_ripple_a_faint_line_keeps_what_the_true_gains_keep`.
