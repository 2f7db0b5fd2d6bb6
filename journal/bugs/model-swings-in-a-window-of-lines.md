# A model swung wildly in a window that was all named as lines

State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A window of lines lay above the continuum's, and was wholly given to `--line-channels`. `--subtract` of that clean then took up to 76% too much of a 1 Jy source there, and was wrong by eight times the flux of a fainter one.

**Cause.** The lines' channels widened the band by which the number of terms is chosen, although they have no weight. So three or four terms were fitted to a narrow band, and then carried far beyond it.

**Fix.** The band is that of the channels that are fitted. If lines lie beyond them, only so many terms are kept as leave the polynomial there within 16 times the noise of its mean. Lines within the band, or a `--spectral-terms` that is given, change nothing. That lost the slope of a narrow band, and [was amended](line-window-beside-the-band-loses-the-slope.md) after the table below was made.

This is the share of each source's flux that is left in the window of lines. One has 1 Jy and an index of -0.7, and the other 0.2 Jy and -1.5. There were 16 antennas and 8 dumps.

| continuum, and lines, in GHz | noise of a sample | before | now |
|---|---|---|---|
| 1.0 to 1.19, and 1.42 | 0.02 Jy | -0.01, -0.14 | 0.05, 0.18 |
| the same | 1 Jy | 0.04, -3.3 | 0.13, 0.26 |
| 1.3 to 1.33, and 1.6 | 0.3 Jy | -0.25, -7.7 | -0.14, -0.36 |
| 1.0 to 1.27, and 1.6 | 0.3 Jy | -0.76, 3.8 | 0.10, 0.38 |

**What that left.** The swings had gone, but no polynomial of few terms follows a power law so far, and the quietest case got worse.

**Other forms.** Real cleaned models of those two sources, both between pixels, were carried to the lines in three other ways, outside the product. These are the shares that were left, with 14 antennas and six blocks of rows.

| continuum, and lines, in GHz | noise | the polynomial | a line times the usual power law | a power law for each pixel | one for each beam |
|---|---|---|---|---|---|
| 1.0 to 1.19, and 1.42 | 0.02 Jy | 0.04, 0.20 | -0.01, 0.04 | -0.03, 0.06 | -0.01, 0.00 |
| the same | 0.3 Jy | 0.10, 0.29 | 0.04, 0.11 | 0.09, 0.05 | -0.01, 0.03 |
| 1.3 to 1.33, and 1.6 | 0.1 Jy | 0.18, -0.12 | 0.12, -0.16 | 0.19, -0.18 | 0.07, -0.16 |
| 1.0 to 1.27, and 1.6 | 0.1 Jy | 0.07, 0.39 | -0.01, 0.07 | -0.03, 0.15 | 0.00, -0.03 |

The last takes each component's index from the slope and the mean of the model, both smoothed by two pixels. It meets the aim of 4% except in the narrowest band, whose slope is mostly noise.

**The second fix.** If lines lie over 2% beyond the other channels, a clean of Stokes I ends with a step that stores the product `extended`. It has up to three more terms, which give each component what a fit of few terms leaves out of that power law. Indices are held between -3 and 2. That fit has the sub-bands' own weights: with even ones, a review found 45 sigmas left in a continuum whose ends were flagged.
The same review found that noisy slopes made faint sources worse, and that a listed source got its law twice. So a faint source's index tends to -0.7, and only what cleaning has added to a given spectrum is extended. Telling given pixels by their number of terms failed a second review.
`--subtract` takes that product, and so does an exported residual in the lines' channels. `model` stays what was fitted, so that the run's image, its exported model and a plain predict agree with each other.

**Going on from a run.** That fix took an earlier run's polynomial for a given spectrum, and so left 10 and 28% of two sources in the lines. The service now goes back through the runs that a clean continues, to the model that the user gave, or to a run that was fitted across the lines too. Only that model's spectra stay as they are.
Ignoring every earlier run would have been simpler, but would give a listed source its law twice in a second run.

| the error in the lines, after going on from | before | now |
|---|---|---|
| the same clean, or one of the continuum's window alone | 25% | 0.06% |
| two shallow cleans in turn | 17% | 0.06% |
| a clean with one more term | 11% | 0.8% |
| a clean of all the channels | 0.14% | 0.14% |

If that model or a run between has been deleted, nothing tells which spectra were given. Every component then got a power law, and an independent review found two listed sources wrong by 11 and 55%. Such a run is now refused, unless a run that remains records that none were given. `test_it_does_so_or_is_refused_once_an_earlier_run_is_deleted` has both cases.

**Test.** In `tests/cubes/test_subtracting.py`, `test_a_model_holds_in_line_channels_that_lie_beyond_all_the_others` and `test_a_model_follows_a_power_law_into_line_channels_far_beyond_the_others`. `tests/client/test_far_lines.py` checks a clean and a self-calibration from a Measurement Set, to 2%. `tests/science/test_power_laws.py` and `test_only_what_cleaning_adds_to_a_given_spectrum_gets_a_power_law` have the reviews' cases. `test_a_clean_that_goes_on_from_another_still_follows_its_power_laws` has those of the last table.

**Cost.** With fewer terms a bright source is fitted less closely in the continuum. Such a run stores one more model, and restores its image twice. It reads no more data. The user's first model cannot be deleted until it ends.
