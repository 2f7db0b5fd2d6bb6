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

[Corrected data now keep the changes too](light-curves-go-to-the-wrong-uses.md).

**Open.**

- Sky 210 keeps 0.82 of its swing. Its source is 23 pixels from one seven times as bright, and so shares that one's gains and curve. The expected failure is `test_a_fainter_variable_source_keeps_its_changes`.
- A source with no gains of its own has no curve in the model, so the antennas' gains in every other direction each take a few percent of its changes. One beside extended emission kept 0.74, where 61a1122a kept 0.47. The expected failure is `test_a_variable_source_beside_an_extended_one_keeps_its_changes`.
- If such a source is bright, the judge may give up the gains, and warn. Sky 323 so kept 0.95 of its flare at 13 times the noise, where 61a1122a kept 0.17 at 4 times.
- A dominant source that trebled for nearly half of the time was taken for a flare. Its new direction held it nearly twice over, since an artefact's patch overlapped its own. So that solve took too much away, and flagged those dumps as weak. The cycles diverged, and the run ended with no gains and a warning, as at 61a1122a. The expected failure is `test_a_run_keeps_its_gains_though_its_brightest_source_trebles`.
- Cycles end when the image stops improving, which may be before the curve has settled. Two skies kept 0.92 and 0.93. Forcing more major cycles took the second to 0.98, but not the first, whose clean had nothing left to gain.

**Tried in vain.**

| change | what it gained | why it was not kept |
|---|---|---|
| With 20 antennas or more, sources share gains only within 16 pixels | Skies 210 and 303 kept 0.96 and 0.98, for 0.82 and 0.95 | A flare on an east-west array came out 23% too bright (901028), where 7% is allowed. It may be sound for other arrays, but was not tried on the real sets |
| A new patch leaves out the points that another new one has | Nothing: the source that trebled still lost its gains | The noise went from 7.6 to 21 |
