# A source's own gains take its changes

Script: `gains/gains-flatten-a-slow-variable`. State: fixed, but for the limits at its end.

Found by: an independent review of commit 61a1122a.

**How it showed.** A source that rose and fell by 50% kept a fifth of that swing after `--gains` and `--subtract`, with no warning. On [18 skies with six shapes of light curve](../changing-skies.md), 13 lost over 7%, and seven over 80%.

**Cause.** A change of flux is exactly an amplitude that all the antennas share. A direction's gains took it, and the common gains did if the source was the brightest. Only short flares were looked for.

**Fix.** [That amplitude is the sky's unless the data show otherwise](../changing-skies.md#the-shared-amplitude-in-time). The common gains take only what the parts of the sky agree on. What a direction has beyond that is its light curve, which is left in the data wherever its gains are used on a part of the times.

Two more faults showed on new skies. A light curve waited for the antennas' amplitudes, which data without such errors never get, so the model took 16% of it. And while the brightest source was eclipsed, another seemed to flare beside it. Curves no longer wait, and a flare is measured against the others without their curves.

**Test.** `tests/science/test_changing_skies.py::test_a_variable_source_keeps_its_changes_and_its_mean` and `::test_the_brightest_source_keeps_a_change_that_spans_blocks`.

**Review.** An independent review found that a true drift of 10% was left in part, at 2.1%, on a source whose companions were 25 times fainter. A source now counts in full if another shows the same clear change.
It also found a false light curve of 0.8% on a steady source. The solve took the antennas' mean for the shared amplitude, and reading took out their median. Both now use the mean, and under 0.1% is left of either.

**Cost.** A turning beam changes a source in the same way, and now stays in light curves too. So does a true drift of all the gains in a field with only one bright source.
With 20 antennas or more, a compact source now has gains of its own even if it is the only one. With fewer, with `--directions 0`, or if it is extended, the common gains still follow such a source.

[Corrected data keep the changes with `--no-peel`](corrected-data-do-not-give-the-runs-image.md).

**Sources that had no curve.** Only a direction has a light curve, and two rules that limit the antennas' gains also denied sources their curves. With 20 antennas or more they no longer do.

| sky | it kept, at so many times the noise | cause | fix |
|---|---|---|---|
| 210 | 0.82, and now 0.97 | It shared the direction of a source 23 pixels away | A neighbour is a direction of its own, whose antennas' gains are fitted together with the other's. It has no vote on the common gains, since it may be an artefact |
| 313, 323 | 0.74 at 1.4 and 0.95 at 13, and now 0.93 and 1.00 at 1.0 | Emission around its patch made it count as part of a larger source | A patch that is nearly all in its core counts as compact |
| 320 | No gains, at 7.6, and now 0.96 at 1.1 | A step that filled 44% of the time was subtracted as a flare, while the model still held its mean. The next solve then diverged | A rise whose mean is over a quarter of its peak is left to the curve. A new patch also leaves a brighter one its pixels |
| 401, 404 | No gains, at 7 and 9, and now 1.00 at 1.1 and 1.0 | The judge counted the mean of a subtracted flare as lost | That mean is added to the image that it compares |
| 304, 327 | 0.93 and 0.96, and now 0.97 and 0.98 | The first models keep a little of the brightest source's curve, so all the others seemed to agree on it | The common gains give back whatever follows that curve, up to a fifth of it |

The tests are `test_a_variable_source_keeps_its_changes_and_the_run_its_gains`, `test_the_mean_of_a_flare_is_not_judged_to_be_lost`, and the last two of `tests/science/test_patches.py`.
Those directions count towards `--directions`, so a plan needs no more memory, but a fainter source may now find no place left. A true drift of the gains that happens to follow the brightest source's curve is taken for up to a fifth more of that curve.

**The model took a part too.** Sky 301 kept 0.92 of a ramp, and 608 kept 0.93 of a step. We had blamed the common gains, but they held under 1%.
Two deep rounds clean a variable source's artefacts before any residual has its curve taken out. The model keeps them, the curve settles short by as much, and `--subtract` then takes them from the data.
So a run that finds a clear curve of over 5% now solves it at least four times, and its final clean begins again from the dirty image. That costs four to ten reads.

| sky | 301 | 313 | 608 | 614 | 327 | 320 |
|---|---|---|---|---|---|---|
| it kept | 0.919 | 0.932 | 0.935 | 0.984 | 0.982 | 0.959 |
| it keeps | 0.951 | 0.977 | 0.990 | 0.996 | 0.999 | 0.957 |
| its noise was | 1.02 | 1.02 | 1.19 | 1.02 | 1.28 | 1.07 |
| and is | 1.01 | 1.00 | 0.97 | 1.03 | 1.03 | 1.00 |

The tests are `test_a_ramp_is_given_back_before_the_cycles_end`, and `tests/science/test_variable_cores.py::test_the_cycles_go_on_until_a_light_curve_is_measured`.

**The core of a halo or a jet had no curve.** Its patch did not count as compact. If the other sources were faint, the common gains took nearly all of its changes: four skies kept 0.05, 0.26, 0.29 and 0.65.
When the sky beyond the directions changes by more than the gains share by chance, the next solve now gives such a core a direction. Those skies keep 0.99, 1.03, 1.01 and 0.96.
The test is `test_the_core_of_a_halo_keeps_its_changes`.

**A source that changed by over half had no curve.** It counted as one that comes and goes, which has no gains of its own. It now keeps its curve unless it fades below a quarter in some interval.
Sky 716 went from 0.93 at 1.85 times the noise to 1.00 at 1.01 (`test_a_source_that_trebles_keeps_its_light_curve`).

The other 17 skies from seed 700 kept 0.97 to 1.01. Seeds 720 to 737 were then run once, on the final code. Seventeen keep 0.98 to 1.02, and one is below.

**A source beyond `--directions` had no curve.** Nor had one that a single antenna sees at under 3 sigma. Cleaning took most of what it lost, so no constraint on the gains could have helped: with the true gains, three such sources kept only 0.84 to 0.92.
Each solve now lists the model's next 64 peaks, and each search fits their light curves together, in its sample (`variables.py`). Up to four that clearly vary become directions. They take places that a plan already keeps for sources outside, so no plan needs more memory.

| the 9th to 12th of 14 sources, on the array of sky | 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| it kept | 0.77 | 0.90 | 0.62 | 0.79 | 0.90 |
| it keeps | 0.98 | 0.92 | 0.97 | 0.99 | 1.00 |

Twelve more were then run once. They keep 0.98 to 1.01, where ten of them kept 0.71 to 0.91. Nine images are quieter, and one is 10% noisier.
Such a run waits for four solves and begins its final clean again, which cost up to 17 more reads. In one of the skies that were used for this work that clean diverged, with a warning, and left 3.6 times the noise for 2.0.
Three such skies that were steady, under an ionosphere of 6 degrees, got no such direction. The test is `test_a_variable_source_beyond_the_directions_keeps_its_changes`.

**A core's curve scaled its jet too.** The patch is 17 pixels wide, and held the first knots. A core's direction now has only the pixels within 2.5 of its peak. The test is `test_the_light_curve_of_a_core_leaves_its_jet_steady`.

| a variable core in a | jet | jet | jet | halo | halo | halo |
|---|---|---|---|---|---|---|
| it kept, at so many times the noise | 0.98, 1.27 | 0.77, 3.9 | 0.71, 2.1 | 0.71, 1.19 | 0.89, 3.3 | 0.95, 1.54 |
| it keeps | 0.94, 1.06 | 0.92, 1.6 | 0.85, 1.13 | 0.69, 1.15 | 0.90, 1.23 | 0.97, 1.14 |

## A variable core

An independent review of 513317c5 found that the core of a halo still lost its changes in silence, on any number of antennas. It kept 0.41 on 520, and one curve on 32 was inverted.
`python -m benchmarks.changing_skies 101 121 --cores 32` draws such skies: a core of 1 to 4 Jy in a halo of 5, beside four points, on an array with a dense core.

**Causes.** We followed how much of the true curve each term held after each solve.

1. The core's direction had gains for each antenna, which short baselines cannot tell from the halo's flux. On sky 3 with 32 antennas, the common gains went from 0.5 of the curve to 1.1, while the core's own curve fell to -0.3. The antennas' amplitudes grew to 11%, where the truth was 5%.
2. The common gains take about half of the change before the core has a direction, and the model then keeps that as artefacts. So every part of the sky seemed to agree on it, and `agreed_change` believed them.
3. A light curve counted as a difference of its source's gains from the rest. That left the common gains to fainter parts, whose sums hold the variable source's sidelobes.

**Fix.**

- A core has a light curve, but no gains of its own. Its data count with the rest of the sky, as those of a steady core do.
- Each part's shared amplitude is taken out before the parts vote on the antennas' gains. Beside the first cause this gained nothing, as before: six skies changed by -0.21 to 0.06. It was not tried alone afterwards.
- One rule replaces `agreed_change`, in `transients/shared_amplitudes.py`. The clearest curve is a drift only if the other parts show three quarters of it, and the drift is then that of the steadiest parts. Otherwise the common gains take nothing that follows that curve: neither what the antennas share, nor what depends smoothly on how much sky each sees. They keep only what their true errors would have of it by chance.

The three quarters were measured. In their first solves the other parts showed 0.86 to 1.21 of 20 true drifts, and up to 0.70 of 14 cores' changes. Two more skies had no other part bright enough to tell.

| each step, with what it kept at so many times the noise | sky 3 | sky 4 | sky 8 | steady 3 | steady 4 |
|---|---|---|---|---|---|
| before, with first trials of the fixes for crowded skies and for the floor of cleaning | -0.43, 1.95 | -0.14, 2.09 | -0.42, 4.8 | 1.09 | 1.00 |
| the review's trial, which is described below | 0.99, 1.19 | 0.98, 1.16 | 1.30, 1.63 | 1.37 | 1.47 |
| a drift from the steadiest part, and shared amplitudes out of the vote | -0.12, 1.78 | 0.72, 1.23 | 0.60, 2.04 | | |
| also no gains for the core | 0.82, 1.09 | 0.99, 1.02 | 1.00, 1.37 | 1.09 | 1.03 |
| also the three quarters, and what follows the sky that an antenna sees | 0.94, 1.08 | 0.99, 1.03 | | 1.11 | 0.99 |

What follows the sky that an antenna sees matters most where the core's changes are small. One such jet on 128 antennas went from 0.91 to 0.99.

**Why the review's trial failed twice.** It took four modes of the antennas, at all times, out of the common gains: a constant, and three functions of how much sky each sees.
The true errors have a share in those modes too, which on 32 antennas is 1.5% of 5%. Directions made up for it, but a halo could not, so those images were noisier.
It also let the gains take no shared change before there were directions. In sky 320 the whole step, by which its brightest source trebles, was therefore in the first sums of the faint parts, as sidelobes.
Those parts ruled the common gains, whose amplitudes leapt from 3 to 32%. The steadiest of them kept 0.14 of the step, which passed for a drift, and the model then held it there. So the source kept 0.82. It now keeps 0.96.

**Results.** These seeds were drawn once, after the last tuning. Each cell has the least and the median, or for the noise the median and the most. The last column also has the fixes for crowded skies and for the floor of cleaning.

| skies | | 513317c5 | now |
|---|---|---|---|
| cores 101 to 120, on 32 antennas | change kept | -0.10, 0.92 | 0.93, 0.98 |
| | noise | 1.12, 2.62 | 1.03, 1.18 |
| cores 121 to 136 on 128 antennas, and 137 to 140 on 200, 200, 300 and 520 | change kept | -0.59, 0.95 | 0.98, 0.99 |
| | noise | 1.02, 1.17 | 0.96, 1.14 |
| 12 cores of jets and halos, on three kinds of array of 32 | change kept | 0.02, 0.98 | 0.93, 0.99 |
| | noise | 1.18, 2.01 | 1.12, 1.39 |
| variable points 2000 to 2011 | change kept | 0.982, 0.994 | 0.982, 0.996 |
| | noise | 1.02, 1.27 | 1.01, 1.21 |
| 6 steady cores | noise | 1.03, 1.16 | 1.02, 1.14 |
| 6 more, with a spell of bad weather | noise | 1.02, 1.17 | 1.00, 1.03 |
| steady skies 2000 to 2007, with a true drift | noise | 1.00, 1.05 | 1.01, 1.05 |
| 8 steady jets and halos, with a true drift | noise | 1.04, 2.07 | 1.08, 1.16 |
| | the largest false light curve | 3.6% | 0.3% |
| 6 flares | flux kept | 0.98, 0.996 | 0.94, 0.970 |
| `no_harm` 7000 to 7029 | harmed; within 1.5 of the true gains | 0; 27 | 0; 28 |

The medians that are worse were so before this fix: the commit before it, 1f24e762, gives 1.01 and 1.075 for the drifts, and 0.970 for the flares. So were the five skies of `no_harm` whose errors rose by over 5%, of which 7000 went from 1.34 to 2.82, and now has 2.60.
The four real sets' residuals and fluxes are within 0.1% of 513317c5's. Three cores on 128 antennas kept 0.98 to 1.00 when they were solved in blocks of four intervals, as large arrays are.
One bound was added after these runs, for an antenna that is flagged during most of a change. Three of them were repeated, and gave the same bits.

**Tests.** `tests/science/test_shared_amplitudes.py` has the rule. `test_the_common_gains_leave_a_core_its_changes` has two whole runs, which kept 0.15 and 0.88 without the fix.

**What the rule left to mend.** Two older tests failed after it, and two medians were worse than 513317c5's. Neither test was changed.

*A part that held only a flare passed for the steadiest.* `test_a_branch_takes_over_its_parents_line_or_flare[varying0]` found half a sigma of model in a flare's pixel, which looked like chance. It was not.
Once the three steady sources were directions, the rest of the sky was the flare and a remnant. Each part's steadiness was judged with its own weights, so this one's in a single dump, where it cannot but be steady.
Its noise in the other 23 then became a drift of 9% in the common gains, which the next solve took back. The parts are now judged over the same intervals (`test_a_part_that_holds_only_a_flare_does_not_rule_the_other_intervals`).
Cores 101 to 120 on 32 antennas then kept 0.93 to 1.00, and 121 to 124 on 128 kept 0.97 to 1.01. The halo of `test_the_core_of_a_halo_keeps_a_ramp_on_an_array_with_a_core` keeps 0.944, so its bound is 7% again, after a spell at 12%.

*The flare on six antennas* only tipped over a limit at which it had always stood. [Interference had misplaced it](flare-on-few-antennas-spoils-fluxes.md).
Leaving the shared amplitudes in the vote had also passed that test, by chance. On ten cores it kept about 0.005 more, but seven were noisier, by up to 7%, than on nearby commits. So they stay out.

*The model kept 1% of a faint flare.* The deep rounds clean part of a flare before it is found, as they do of a variable source. At 513317c5 the cleaning that followed the noise down probably took that out again.
The final clean now begins again from the dirty image after such a flare too (`test_the_final_model_keeps_no_part_of_a_faint_flare`). These are medians of the flares 2000 to 2011, on which the change was chosen.

| | flux kept | change kept | reads |
|---|---|---|---|
| 513317c5 | 0.996 | 0.997 | 14 |
| with solves that go on while a flare grows by 0.5% | 0.984 | 0.991 | 14 |
| or by 0.2%, which was not kept | 0.986 | 0.992 | 14 |
| with no limit on the steps of overlapping directions, only as a trial | 0.990 | 0.994 | 14 |
| **with a final clean that begins again** | 0.998 | 0.996 | 19 |

Flares 2100 to 2111 were then run once. They keep a median 0.997 of their flux, and at least 0.86, in 18 reads. 513317c5 keeps 0.994, and at least 0.78, in 13.5.

*The noise beside a true drift was the scatter between seeds.* The eight jets and halos above still give 1.08 for 1.04, but the next eight give 1.06 for 1.10, and all sixteen 1.073 for 1.077.

**Tried in vain, for the core.** These were trials of a few lines each.

| change | what happened |
|---|---|
| The common gains take no shared change until there are directions | The model then keeps the core's own artefacts. Sky 3 went from 0.85 to 0.71, and sky 320 from 0.96 to 0.91 |
| Each of the three modes is shrunk to its size by chance, at all times | Nothing changed by over 0.02, on 32 or 128 antennas. One curve's share in a mode is too small to show there |
| Taking all that follows the curve and the sky seen, with nothing left for chance | Four of nine images on 32 antennas were 5 to 16% noisier |
| Every core is a direction, now that it would have no gains | One jet went from 0.77 to 0.91, but three of eight steady skies under an ionosphere were 6 to 9% noisier |
| The rest of the sky has no vote on a drift | Beside faint points only, the core was itself the steadiest part, and kept 0.41 |
| The votes that tell a drift from a change are measured against the antennas' own errors | Those errors hold the very pattern that tells them apart. Two cores kept under 0.1 |
| A drift loses whatever follows a part that differs from it by 0.4 | True drifts left false light curves of 2 to 4% |
| The drift is that of the one steadiest part | That part is the one whose model has kept most of it, so false light curves of 1% were left |

## Limits

- A change of a few percent of all the sky's flux is no more than few antennas' errors share by chance. Of the 16 jets and halos that were used for tuning, two with a ramp of 10% then kept 0.30 and 0.73 on 32 antennas, and 0.99 and 0.92 on 128. A third, whose patch probably held a knot of its jet, kept 0.72 on 32.
  513317c5 keeps 0.02 and 0.30 of those two ramps. After the later changes to the solver they keep 0.99 and 0.89, the first at 1.56 times the noise for 1.07. Why was not traced, so others may still lose most.
- A true drift that happens to follow a source's curve cannot be told from it. With a drift as large as the change, and twelve intervals, four cores on 32 antennas keep 0.54, 1.06, 1.22 and 1.11, where 513317c5 keeps -0.21, 0.88, 1.24 and 0.99. The first has also kept 0.00 under this rule.
- The final clean does not begin again after `--model` or `--from`, or where the gains are judged on a sample and need no comparison. The model then keeps its part, which was up to 7%.
- A faint source gets no curve if it is the fifth to vary, is not among the next 64 peaks, or has under 10 sigmas in the sample, which in large data has a small share of the rows. Nor does it with under 20 antennas, or antennas in a line.
- An extended source has no curve.
  Five sources of 14 or 20 pixels kept 0.55 to 0.87, where the true gains keep 0.96 or more. The expected failure is `test_a_source_of_several_beams_keeps_most_of_its_changes`.
- Neighbours still share one curve if the antennas lie in a line. They overlap in each dump, and with curves of their own two of eight east-west skies got a false second flare. Fitting the curves together should cure that, and was not tried.

**Tried in vain, earlier.**

| change | what it gained | why it was not kept |
|---|---|---|
| With 20 antennas or more, sources share gains only within 16 pixels | Skies 210 and 303 kept 0.96 and 0.98, for 0.82 and 0.95 | A flare on an east-west array came out 23% too bright (901028), where 7% is allowed |
| After a curve's third solve, the model forgets its faint components | Skies 301, 313 and 320 kept 0.02 more | Sky 733 stayed at 0.90, and the core of a halo went from 0.99 to 0.63 |
| Every core has a direction, whether or not the sky changes | As much as now, with no test for a change | Three steady jets under an ionosphere became 20 to 90% noisier. A curve alone, without gains of its own, did the same |
| The peak of any extended source has a curve | Nothing: five of 14 or 20 pixels kept 0.52 to 0.98 | The patch's curve stands in for the whole source, and overshoots by half. Two runs gave up their gains |
| Measuring a source where the image has it, in case the gains had shifted the sky | Sky 301 kept 0.923 for 0.919 | The loss is real |
| Each part's shared amplitude is taken out before the parts vote on the antennas' common gains | Three wide sources kept 0.00 to 0.02 more, and one core 0.01 | Another core went from 0.85 to 0.65 |
| The common gains take no shared amplitude until there are directions | One core went from 0.72 to 0.81 | Another went from 0.44 to 0.03, and sky 733 to 0.88. Wide sources gained nothing |
