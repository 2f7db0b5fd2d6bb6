# Faint flares on few antennas

**The problem.** With 8 antennas, 11 of 12 faint flares lost over 7% after `--gains` and `--subtract`, and eight lost over 80% (`benchmarks.flare_fluxes 902450 902462 --antennas 8`). A fit that knows the sky but not the gains was within 5.1% on all.

**The wrong guess.** We meant to match the search of the residuals to what a solve leaves of a source. But a trace showed that no residual ever holds the flare clearly.
On seed 902451 a flare of 0.034 Jy lay under 0.11 Jy of uncleaned sky. When that had fallen to 0.04 Jy, the model and the gains already had 41% of it. With 672 points of the uv plane, cleaning ends at a quarter of the thermal noise: it can fit anything. So that search was not built.

## What was chosen

The first survey fits few sources to its sample of the data themselves (`joint_fit.py`, `sparse_flares.py`). It needs no further read to find a flare.

1. Each source has a place, a round size and three terms of spectrum. Each antenna has an amplitude, a phase and their slopes in every dump. The gains are eliminated dump by dump, so every candidate is judged by the part of it that no gains imitate.
2. Each round adds the steady points that clearly lower the misfit, or a flare if that lowers it more. It begins with 8,192 samples of up to 32 dumps, and then takes up to 131,072 of all.
3. A flare needs 8 times the scatter of its own light curve, and must leave its dump as quiet as the others, or explain nine tenths of its excess.
4. Every pass subtracts it, and no solve measures it again. Their residuals know less than the fit did.

| change | what it did by itself |
|---|---|
| the fit, end to end on those 12 seeds | 1, and then 11, within 7% |
| going on to the whole sample even if its first part shows no flare | found 902445 on an east-west array |
| finding the flare afresh once the steady sky is complete | with 6 antennas, 12 of 12 found, not 11. An early guess had turned negative, and held its dumps |
| learning the sizes of the gains' terms, so that a lack of delays places the sky | the worst of 12 places went from 0.54 to 0.40 pixels |
| putting a flare on a steady source unless the data refuse | 902443, east-west: 3.5 pixels off, and then 0.03. Its flux did not improve |
| telling a jet by its long baselines, which lose it first | east-west with 6 antennas: 0, and then 6 of 6 found. Seed 901028, with an hour between dumps, too |
| preferring the fit to the survey's own measure of a loud flare that is fainter than the brightest source | 901516 had been put 94 pixels off, with 21% too much |
| fitting a steady bandpass too | with errors of 3% and 3 degrees in each channel: 2, and then 6 of 6 within 7% |
| adding several sources in a round | a fit with 8 antennas went from about 3.3 to 2.4 s, on a busy machine |

At first the test for jets took one of 40 for a flare. It now needs a dump in which the flare has faded to under half.

## New seeds

| `benchmarks.flare_fluxes` | within 7% | worst |
|---|---|---|
| `905300 905312 --antennas 8` | 12 of 12 | +6.6% |
| `905340 905345 --antennas 14` | 5 of 5 | +6.2% |
| `905320 905332 --east-west --hosts 0 1 2 none` | 12 of 12 | +3.0% |

Seeds 905000 to 905099 of `benchmarks.no_harm` came to no harm. The first half ran before the bandpass, the test for jets and the preference over loud flares were added.

## What stays open

The fit has no directions. Beside two bright sources with errors of their own, of 5% and 5 degrees, it found none of six flares with 8 antennas. Three sets of gains then have 45 of a dump's 56 numbers, but we have not shown that the rest cannot decide it.
It also gives up beyond 32 sources, and with fewer than six antennas. It takes a flare's spectrum to be flat.

## Cost

A search that finds a flare took 2 to 5 s of a core with 8 antennas and 24 dumps, 7 to 9 s with 200 dumps, and 7 to 11 s with 32 antennas on a line. A third of the first is the planning of its coarse images. Larger arrays skip it.
A run that knows of a flare makes about four more reads, as it does for a loud one.
