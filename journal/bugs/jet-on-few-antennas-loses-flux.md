# A plain clean of a jet on few antennas lost flux

State: fixed. No release had it, unless the PSF stood on a pedestal.

Found by: a comparison with 61a1122a, of jets of 14 Jy on ten antennas.

**How it showed.** With one spectral term, `--auto-mask` and no `--multiscale`, 8 of 30 jets had errors over 10% higher than at 61a1122a. The worst had 8.3 sigmas in place of 2.0, and 12.0 Jy in place of 13.6.

**Cause.** Under high sidelobes, [Clark's CLEAN had taken over from radler](bright-point-near-the-edge.md). Its sweeps know only the middle of the PSF, and go as deep as one point's far sidelobes allow.
Those of an extended source add up to more, and were cleaned as sources. A round also ended after the first sweep that aimed at its threshold, without checking that it had got there.

**Fix.** With only points in one band, a sweep takes 7% off the peak, and the round goes on until the whole PSF shows the threshold reached.

| change | errors of three jets, in sigmas |
|---|---|
| 61a1122a | 2.0, 2.0, 1.6 |
| before the fix | 8.3, 3.7, 5.3 |
| going on to the threshold | 5.7, 2.8, 4.0 |
| that, and a tapered patch of the whole PSF | 3.0, 2.2, 2.4 |
| going on, and sweeps of 10% | 2.2, 2.2, 1.7 |

With the fix, 30 new jets are no more than 2% worse than at 61a1122a, as are 23 new skies with a bright point near the edge.

**Test.** `tests/science/test_convergence.py::test_the_sidelobes_of_a_jet_on_ten_antennas_are_not_cleaned_as_sources`.

**Cost.** Such a round takes at least five times as many FFTs. A flare on a line of six antennas (905100) then lost 7.1% after `--subtract`, where it had lost 5.8% and 7% is allowed.
The next four seeds went from errors of 4.4, 2.1, 4.2 and 1.3% to 1.8, 2.1, 4.1 and 1.4%. The jets were far worse, so the fix stays.
That flare's loss turned on the last digits of its gains, and was 6.4% with another instruction set. Since [gains are applied in double precision](rounded-gains-err-alike-along-a-row.md) it is 6.6% with each, so `test_a_flare_is_left_whole_on_six_antennas` passes again, by chance and not by a mend.

**A lead that did not repeat.** An independent review had seen a model of 20.6 Jy for such a jet, but kept no script. With `--multiscale`, twelve jets gave the same fluxes as at 61a1122a, and none had over 14.4 Jy.
