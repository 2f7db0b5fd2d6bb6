# A thinned self-calibration of few dumps loses a part of the faint diffuse flux

Scripts: none. State: fixed.

Found by: the project's trials of self-calibration.

**How it showed.** On `dishes` with 48 antennas, 10 dumps and 16,000 channels, the diffuse flux came back 13% too low, where earlier code gave 9.5%. Those settings were not recorded in full. With seed 405, 512 pixels, 60 sources and a dynamic range of 20,000 it is 15% too low, and in the test's smaller case 13%. Cleaning the same sky without any errors gives 2.5%.

**Cause.** There are two. The diffuse sources are too faint for the thinned data, so they enter the model only once all the data are read.

- The limit on reads leaves too few rounds for that, however many dumps there are. With 40 antennas, seed 406 and `--max-reads 4.3`, 16 dumps lost 18% and 32 dumps 21%. With no limit the 32 dumps lost 6.6%, and with no thinning 9.1%.
- With few dumps, gains that were solved on a sparse sample give back only part of what they absorbed. Seed 405 with 8 dumps lost 13.7% even with no limit, and 7.0% with no thinning.

**Fix.** Up to 1e11 visibilities there is no default limit on reads. Up to 64 antennas with up to 12 dumps are thinned only by 3 (`thinning.safe_thinning`), unless a limit is asked for. Seed 405 then loses 4.9% with 8 dumps of 40 antennas, and 4.8% with 10 dumps of 48 and 16,000 channels. Those two bounds are a judgement: 80 antennas with 4 dumps were 7% too high, and three other seeds with 8 dumps lost under 6% without this rule.

**What that left.** A run that had to keep a tight limit still lost the flux. That is one with `--max-reads`, or with over 1e11 visibilities, where the only run that was measured, of 2,000 antennas, was 3.8% too high.
One more solve against a model of all the data gave 14.6%. Leaving the shortest baselines out of the solves gave 9.6%, but with 2,048 channels only went from 8.4% to 7.4%, and to 10.2% with half that limit. Reading all the data from cycle 3 on gave 10.3% where it was 13.7%.

**Test.** `tests/science/test_no_harm.py::test_a_thinned_run_with_few_dumps_keeps_its_diffuse_flux[default]` and `test_by_default_only_a_large_observation_has_a_limit_on_reads`. The first one's case `[firm limit]` was an expected failure, and passes since the second fix.

**Cost.** The guide's row 405 takes 7 reads, one of them for [its dirty image](thinned-run-dirty-image.md), where it took 3.73.
By default, the run of `tests/test_thinning.py` takes 7.67 reads, one of them for that image, and 1.33 of the weights. It used to stay within 6 and 1.3, and needs `--max-reads` for that now.

**Keeping all the short baselines was tried, and dropped.** The sample gained every chunk of the shortest baselines, up to half or all of its own size again. Each run had 512 pixels, 2,048 channels and `--max-reads 4.3`.

| seed, antennas and dumps | sample | reads | error, in sigmas | faint | diffuse |
|---|---|---|---|---|---|
| 405, 40, 8 | even | 3.33 | 1.14 | +6.6% | -10.3% |
| | half as much again | 3.92 | 1.23 | +10.9% | +7.7% |
| | twice as much | 4.24 | 1.20 | +6.6% | +6.8% |
| 406, 40, 16 | even | 3.38 | 1.56 | -3.2% | -24.4% |
| | twice as much | 4.08 | 2.04 | +6.2% | -21.2% |
| 417, 32, 12 | even | 3.57 | 3.14 | +25.3% | -44.2% |
| | twice as much | 3.74 | 5.59 | +44.4% | -25.8% |

The error rose in every case, and the loss stayed in two of three. Averaging the short baselines was not tried. So small an array cannot be thinned far, so every byte in its sample costs it rounds: seed 417 has three thinned rounds and two of all the data.
Such a run ends above the noise, and says that its reads have run out. Seed 405's even sample gave +5.0% after a small change to cleaning, so its figure is largely chance. The remedy is more rounds for each read, or a higher limit.

**Second fix.** That table shows a third cause: runs with a limit of 4.3 ended after 3.3 reads. The thinned cycles left room for three reads of all the data, but not for the image of the outliers, which then took the third away.
They now leave room for both. A run whose limit ends cleaning before it has converged also warns that diffuse flux may be missing, even at the noise, since the residual's rms did not show the loss.
The tests are `[firm limit]`, which also counts the three reads, and `test_a_run_at_the_noise_says_when_a_limit_on_reads_has_cut_its_cleaning_short`.

| seed, antennas and dumps | reads, before and now | error, in sigmas | diffuse |
|---|---|---|---|
| 405, 40, 8 | 3.33, 4.16 | 1.14, 1.06 | -12.3%, +1.0% |
| 406, 40, 16 | 3.38, 4.25 | 1.70, 1.37 | -35.8%, -23.0% |
| 417, 32, 12, which still has two reads of all the data | 3.57, 3.37 | 3.14, 3.16 | -44.2%, -44.4% |

**What that left in turn.** Eight new seeds, 900 to 907, were run with that limit. The four with 56 antennas and 6 dumps lost 2 to 9.9%. Those with 40 and 8 lost 17.5, 0.9, 12.2 and 11.9%.
With no limit, seeds 900, 904 and 906 lost 17.6, 10.5 and 6.0%. With no thinning either, the first two lost 12.6 and 8.8%, and on data without errors, 14.2 and 3.8%.
So the limit is not their cause, and most of seed 900's loss is cleaning's own. A run that has converged gives no warning of such a loss.

Seed 417 lost 30.7% with that limit, and 15.5% with none.

**Third fix.** The flux lay where no baseline does, so it hardly showed in the residual. Deep rounds now fit each diffuse source within its outline.
Under a limit, a thinned cycle is left out if it would cost a read of all the data. [The journal](../diffuse-flux.md) splits the loss into its parts, and has every run.
Seeds 900, 904 and 417 lose 4.0, 2.5 and 0.6% with no limit, and seed 417 loses 4.6% with 4.3 reads.
The tests are `tests/science/test_diffuse.py` and `test_a_small_array_keeps_its_diffuse_flux_under_a_tight_limit_on_reads`, which was an expected failure.

**Fourth fix.** With 32 antennas and `--max-reads 4.3`, five new seeds were still from 11.7% too low to 9.7% too high, since their amplitudes had only three solves.
Such a run now [spends one read on five more thinned passes](../diffuse-flux.md#rounds-in-place-of-a-read). Ten new seeds are within 4.6%, and that test has gained seed 930.

**The limit that remains.** A limit on reads limits the rounds. The worst runs are 7.6% too high with 40 antennas, and 9.4% too low with slight errors of phase. It has not been shown that no schedule could do better.

**Since then** [no run has a limit by default](limit-on-reads-costs-answers.md), and one of 4.3 is refused for these skies. That made the fourth fix needless, and it was removed.
