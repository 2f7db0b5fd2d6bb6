# An undecided transmitter cost a run its gains and a true flare, with a false warning

State: fixed, but for [transmitters that are likelier to be flares](transmitter-passes-for-sky.md). Found by: an independent review of [the test of beats](flare-is-deleted-as-interference.md), which caused it.

**How it showed.** On 14 antennas a transmitter filled one dump, and a true flare another. The run gave up its gains, the flare kept 16% of its flux, and a warning said that the burst had stayed in an image that lacked it.
The review's script was lost. Of 60 such skies on 8 to 16 antennas, three gave up their gains with that false warning, and three others kept the burst in doubt, at 190 to 468 times the noise. We reproduced the loss of the flare only on samples, and not in a whole run.

**Cause.** There were four.

| fault | fix |
|---|---|
| Every burst that the beats left open was kept. That was a third of the transmitters beside faint skies, and no gains can lower such a residual | It is kept only if a flare is [its likelier cause](../sky-among-outliers.md#the-likelier-cause). Otherwise it is left out, and the run says so |
| Cleaning alone judged each burst again, with no gains and with a model that held it. So the two images that were compared had different data, and a flare could be lost with the gains | The first verdict on each time stands for the whole run |
| The dumps beside a burst were taken to be the next that had any outliers, even hours away. So a transmitter counted as a part of a separate flare | They must also be near in time |
| The warning came from a step that the run might then discard | It comes from the final image's own steps |

**Results.** Five of those six skies now end at 0.9 to 3.7 times the noise, and four of them keep their gains. One stays at 232, and rightly says that it has kept a burst. Of 36 skies with a flare alone, no image changed.

These skies were run once, after the last change.

| skies over 10 times the noise | before | after |
|---|---|---|
| of 16 with a transmitter | 2 | 0 |
| of 20 with a transmitter and a flare, which is often resolved | 7 | 6 |

Four of the 36 regained their gains, and none lost them. One became worse, from 11 times the noise to 21, and says that it has kept a burst in doubt.

**Test.** `tests/science/test_bursts.py`, and the last five tests of `tests/science/test_sky_among_outliers.py`.

**Cost.** A true flare with very bad phases can now be left out, with a warning. Of 24 in faint fields with errors of 35 or 45 degrees, that befell one which had kept 41% of its peak. Another had been lost in silence, and now has the warning.
