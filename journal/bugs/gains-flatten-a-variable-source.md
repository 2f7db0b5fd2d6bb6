# A source's own gains take its changes

Script: `gains/gains-flatten-a-slow-variable`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A source that rose and fell by 50% kept a fifth of that swing after `--gains` and `--subtract`, with no warning. On [18 skies with six shapes of light curve](../changing-skies.md), 13 lost over 7%, and seven over 80%.

**Cause.** A change of flux is exactly an amplitude that all the antennas share. A direction's gains took it, and the common gains did if the source was the brightest. Only short flares were looked for.

**Fix.** [That amplitude is the sky's unless the data show otherwise](../changing-skies.md#the-shared-amplitude-in-time). The common gains take only what the parts of the sky agree on. What a direction has beyond that is its light curve, which is left in the data wherever its gains are used on a part of the times, or exported.

**Test.** `tests/science/test_changing_skies.py::test_a_variable_source_keeps_its_changes_and_its_mean` and `::test_the_brightest_source_keeps_a_change_that_spans_blocks`.

**Cost.** A turning beam changes a source in the same way, and now stays in exported data and light curves too. So does a true drift of all the gains in a field with only one bright source.
With 20 antennas or more, a compact source now has gains of its own even if it is the only one. With fewer, with `--directions 0`, or if it is extended, the common gains still follow such a source.
