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

**Open.** One of twelve unseen skies kept 0.82 of its swing, as it had 0.80 before, and was not traced. The expected failure is `test_a_fainter_variable_source_keeps_its_changes`.
Exported data and the H5parm still lack the changes of a source that has gains of its own, since they must give the run's own image.
