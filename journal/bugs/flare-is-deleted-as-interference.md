# A flare of one dump was deleted as interference, or cost the run its gains

State: fixed. Found by: an independent review of [the test for transmitters](transmitter-passes-for-sky.md).

**How it showed.** On 12 and 14 antennas, a flare that was resolved or had errors of 35 degrees kept none of its flux, with no warning. 61a1122a kept a fifth to three quarters of its peak, and warned.
In a spell of bad phases on 32 to 40 antennas, the survey of 61a1122a missed six flares of eight. Those runs ended at 25 to 150 times the noise, and four gave up their gains.

**Cause.** One dump of a few antennas cannot be shown to be unlike a transmitter by its own phases, and whatever was not so shown was rejected.
The survey wanted a compact point to explain its loud times before any gains, and took the bad phases on either side for a part of the flare.

**Fix.** Both now ask whether the burst [shares the steady sky's gains](../sky-among-outliers.md#beats), which no error of those changes. The survey's limit on how bad a flare's weather may be now holds only where that cannot decide.
If the steady sky is too faint to tell, the burst stays in the image, and the run says so.

**Review.** An independent review found two regressions of that fix. Cleaning alone's model holds a transmitter, which so shared its gains and left 130 times the noise. That model may now only confirm sky that the cycles' outliers have shown.
And the survey took an undecided burst of 1,000 Jy with nearly random phases for a flare, since that limit had been deleted. With it, that run on eight antennas has 22 times the noise of one that rejects the burst, and says that it cannot tell.

**Test.** `tests/science/test_beats.py`, and in `tests/science/test_changing_skies.py` the tests of a resolved flare, of bad weather, and of a burst that the data cannot tell from a flare.

**Cost.** About half a second of one core for each loud dump that is judged. A transmitter in one dump of a faint field on few antennas can now stay in the image, with that warning.
On up to about 14 antennas, a flare can still be rejected if an ionosphere gives it phases that differ from the steady sky's by over about 20 degrees.
So can one that the survey cannot decide, if the run gives up its gains before it has judged its outliers.
