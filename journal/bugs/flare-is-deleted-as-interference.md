# A flare of one dump was deleted as interference, or cost the run its gains

State: partly fixed. Found by: an independent review of [the test for transmitters](transmitter-passes-for-sky.md).

**How it showed.** On 12 and 14 antennas, a flare that was resolved or had errors of 35 degrees kept none of its flux, with no warning. 61a1122a kept a fifth to three quarters of its peak, and warned.
In a spell of bad phases on 32 to 40 antennas, the survey of 61a1122a missed six flares of eight. Those runs ended at 25 to 150 times the noise, and four gave up their gains.

**Cause.** One dump of a few antennas cannot be shown to be unlike a transmitter by its own phases, and whatever was not so shown was rejected.
The survey wanted a compact point to explain its loud times before any gains, and took the bad phases on either side for a part of the flare.

**Fix.** Both now ask whether the burst [shares the steady sky's gains](../sky-among-outliers.md#beats), which no error of those changes. The survey's limit on how bad a flare's weather may be now holds only where that cannot decide.
If the steady sky is too faint to tell, the burst stays in the image, and the run says so.

**Review.** An independent review found four faults in that fix. Cleaning alone's model holds a transmitter, which so shared its gains and left 130 times the noise. That model was then allowed only to confirm a flare at times that the cycles' outliers had spared. A first mend asked only for some sky among those, so any true line brought the fault back.
And the survey took an undecided burst of 1,000 Jy with nearly random phases for a flare, since that limit had been deleted. With it, that run on eight antennas has 22 times the noise of one that rejects the burst, and says that it cannot tell.
Antennas with no data counted among those that must see a flare, so a subarray still lost it. Only those with gains count now.
A resolved flare that was taken for a point cost one run on 27 antennas its gains, though it lowered the noise of five skies in eight. From 20 antennas on it is left among the outliers, as before.

**Unseen seeds.** These were run once, before the last two mends.

| | before | after |
|---|---|---|
| of 24 flares, those deleted | 3 | 0 |
| those that kept under two thirds of their peak | 5 | 0 |
| of 16 transmitters in one dump of 8 to 16 antennas, those that left over 10 times the noise | 4 | 1 |

That one went from 3.8 times the noise to 21, and says that it cannot tell. Two flares' images became noisier by 50% and 20%, and another kept 0.67 for 0.79.

**Test.** `tests/science/test_beats.py`, and in `tests/science/test_changing_skies.py` the tests of a resolved flare, of bad weather, and of a burst that the data cannot tell from a flare.

**Cost.** About half a second of one core for each loud dump that is judged. A transmitter in one dump of a faint field on few antennas can now stay in the image, with that warning.
Keeping all of those [was a new bug](undecided-transmitter-costs-the-gains.md).

**Second fix.** Three ways remained in which a flare was deleted in silence. Each has a test at the end of `tests/science/test_sky_among_outliers.py`.

| a flare was deleted if | it is now |
|---|---|
| an ionosphere gave it phases of its own, which the beats call a transmitter's | kept in doubt if its fringe is well beyond chance, and else left out with a warning if it is at all like a flare |
| the run gave up its gains after judging it | spared in cleaning alone too |
| the run gave them up before that | judged there by [its likelier cause](../sky-among-outliers.md#the-likelier-cause), with a warning |

**What the data cannot decide.** One dump of a flare with wrong gains is exactly one of a transmitter, and a faint steady sky cannot show those gains. In 400 trials, undecided flares had mean cosines of 0.46 to 0.89, and undecided transmitters 0.27 to 0.89.
So any rule loses some of the first or keeps some of the second. Keeping them all was tried, and left up to 468 times the noise.
With errors of 45 degrees on 8 to 16 antennas, two flares of 12 in faint fields were left out, both with a warning. One whose phases are nearly random gets no warning, and nor does one with phases of its own that err by over about 35 degrees.
The expected failure is `tests/science/test_bursts.py::test_a_flare_with_very_bad_gains_in_a_faint_field_stays_in_the_image`.
