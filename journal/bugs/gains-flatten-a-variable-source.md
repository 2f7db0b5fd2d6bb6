# A source's own gains take its changes

Script: `gains/gains-flatten-a-slow-variable`. State: partly fixed.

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

**Open.**

- Sky 733 keeps 0.905 of a ramp at 1.7 times the noise, where it kept 0.795 at 3.7. Its model gives the ramp back by only 4% in each solve. The expected failure is `test_a_bright_ramp_is_given_back_by_the_model`.
- The core of a bright jet or halo still loses changes, most of all on an array with a dense core. Of eleven such skies, five keep 0.94 to 0.97, four 0.85 to 0.92, one 0.69 and one 0.43.
  The inner antennas see other proportions of core and halo than the outer ones. So their common gains take a part before the core has a direction, and the model then holds that in place. The expected failure is `test_the_core_of_a_halo_keeps_a_ramp_on_an_array_with_a_core`.
- The final clean does not begin again after `--model` or `--from`, or where the gains are judged on a sample and need no comparison. The model then keeps its part, which was up to 7%.
- A faint source gets no curve if it is the fifth to vary, is not among the next 64 peaks, or has under 10 sigmas in the sample, which in large data has a small share of the rows. Nor does it with under 20 antennas, or antennas in a line.
- An extended source has no curve.
  Five sources of 14 or 20 pixels kept 0.55 to 0.87, where the true gains keep 0.96 or more. The expected failure is `test_a_source_of_several_beams_keeps_its_changes`.
- Neighbours still share one curve if the antennas lie in a line. They overlap in each dump, and with curves of their own two of eight east-west skies got a false second flare. Fitting the curves together should cure that, and was not tried.

**Tried in vain.**

| change | what it gained | why it was not kept |
|---|---|---|
| With 20 antennas or more, sources share gains only within 16 pixels | Skies 210 and 303 kept 0.96 and 0.98, for 0.82 and 0.95 | A flare on an east-west array came out 23% too bright (901028), where 7% is allowed |
| After a curve's third solve, the model forgets its faint components | Skies 301, 313 and 320 kept 0.02 more | Sky 733 stayed at 0.90, and the core of a halo went from 0.99 to 0.63 |
| Every core has a direction, whether or not the sky changes | As much as now, with no test for a change | Three steady jets under an ionosphere became 20 to 90% noisier. A curve alone, without gains of its own, did the same |
| The peak of any extended source has a curve | Nothing: five of 14 or 20 pixels kept 0.52 to 0.98 | The patch's curve stands in for the whole source, and overshoots by half. Two runs gave up their gains |
| Measuring a source where the image has it, in case the gains had shifted the sky | Sky 301 kept 0.923 for 0.919 | The loss is real |
| Each part's shared amplitude is taken out before the parts vote on the antennas' common gains | Three wide sources kept 0.00 to 0.02 more, and one core 0.01 | Another core went from 0.85 to 0.65 |
| The common gains take no shared amplitude until there are directions | One core went from 0.72 to 0.81 | Another went from 0.44 to 0.03, and sky 733 to 0.88. Wide sources gained nothing |
