# Flares of steady sources

## The problem

We had said that a flare which no search finds loses up to a quarter of its flux. That had been measured only in empty sky. Put on one of the six brightest sources, it lost up to 97%, with no warning.
Such a source is a direction, and an amplitude that all its antennas share in one dump is exactly a flare. The search also refused any flare of under twice the steady flux, as a possible jump of the gains.

All skies here are `LineSky`'s, with 32 antennas, 24 dumps and 8 channels, and a flare of three dumps. Each flux is fitted to the corrected visibilities, less the model and the known noise.

## What was chosen

A solve's sums already hold the brightness of each direction in each interval, from all its data. Times the power of the old gains, that is a light curve which no earlier solve has changed.
A change of the true gains shows in every curve. So a direction flares where it outshines the others by 8 sigmas, of both that interval's noise and its own scatter (`refinement/light_curves.py`).

The sums are then changed as if the flare had been subtracted, so no gain follows it. Later passes do subtract it, which keeps its mean out of the model, and each solve corrects its fluxes. Finding it takes no read.
Sources within 24 pixels share a direction. The solve's sample tells which of them flared, which needs far less signal than finding it (`flare_hosts.py`).

At first, the search of the sample took a flare on a steady source unless the other sources had risen with it.

| error of the flare's flux, on seeds that nothing was tuned on | before | after |
|---|---|---|
| 895200 to 895217, on each of the six brightest sources in turn | -2 to -97%, median -51% | +2.3 to -5.4%, median -1.7% |
| of those 18, within 7% | 1 | 18 |
| their mean reads | 15.9 | 12.6 |

Through the service, `benchmarks.line_science 103 105 --only star` gave +2.0% at worst for the first seed. The second flares on its brightest source, and its dynamic spectrum just missed the aim, with -7.0%.

Harder cases, all after the change:

| seed | 895220 | 895221 | 895222 | 895223 |
|---|---|---|---|---|
| with a sample of 2^8, which stands for large data | -5.6% | -3.5% | -0.6% | -1.6% |
| beside sources whose own gains are wrong | -5.7% | -2.8% | -4.4% | -2.3% |
| with 14 antennas | -12% | -0.5% | -4.3% | -0.3% |
| on an east-west array | -89% | -40% | -79% | -5.7% |

Before it, the east-west flares lost 90, 76, 79 and 78%. The first was given to the wrong source, which is mended below. Of the seeds used in the design, 1 was the worst: -19% with 14 antennas, and -12% on a source whose own gains were wrong.
Neither new rule acted in any of seeds 895000 to 895099 of `benchmarks.no_harm`. The search's was made stricter after that trial, and after the first table.

## Measuring a flare in every solve

Four faults were left. `benchmarks.flare_fluxes` measures them, and we traced each on one seed.

| fault | cause | change | that seed, before and after |
|---|---|---|---|
| with no directions, a bright source's flare was lost | the common gains followed it, which left it as a fall of the other sources | the sample keeps the model, and each bin is fitted with a factor on it. The highest peak, the lowest and the brightest source compete | see the next table |
| few antennas kept a share | the flare was measured once, after they had taken it | every solve measures it again: by its direction's sums if it has one, and otherwise by the sample | 1: -44%, +6.6%. 11: -11%, -6.6% |
| | the cycle ended while damped steps were still giving it back | the last cycle goes on until four solves have measured it | 104: -7.0%, -3.9% |
| | its first, faint dump was never found | the sample's measure can lengthen it | 902007: -6.6%, under 4% |
| large data hid it | a sample was one channel | each also has the mean of the channels within half a uv cell, up to its own share of the data | 1: -25%, +0.6% |
| it went to the wrong one of two sources | both were tried at the whole flux, but the model had taken most of it | clear evidence for a part of it also decides | 895220: -89%, -17% |

| new seeds | within 7%, before | worst | after | worst |
|---|---|---|---|---|
| 902300 to 902323, on five sources and in empty sky | not run | | 24 of 24 | -5.1% |
| 902330 to 902347, with no directions | 0 of 18 | -81% | 18 | -5.1% |
| 902360 to 902383, with 14 antennas | 15 of 24 | -39% | 22 | -32% and -14% |
| 902400 to 902411, with 64 channels and a sample of 4,096 | 1 of 12 | -28% | 12 | -1.9% |
| 902200 and 902201, with 2,048 channels and the real sample | not run | | 2 of 2 | +2.1% |
| 902420 to 902431, beside sources whose own gains are wrong | not run | | 11 of 12 | -9.1% |
| 902450 to 902455, with 8 antennas | not run | | 1 of 6 | -95% |

Seeds 902500 to 902599 of `benchmarks.no_harm` came to no harm, and no solve measured a flare that was not there. Three made a search in vain, which takes a read.
Measuring again takes the last facet about 0.4 s in each solve. The means of the channels were not timed. They touch each visibility about once at most, and only in passes that draw a sample.

**The misses are no limit of the data.** On each of them, a fit that knows the sky but not the gains is within 5.1%.
With 8 antennas no snapshot's peak can stand 8 sigmas above its own sidelobes, so the search never begins. Cleaning alone, with true gains and no other source, then takes 23 to 34% (three seeds), and the gains take most of the rest.

## What failed

- Always measuring the two dumps beside a direction's flare took -14% to -11%, and -9.1% to -7.0%. It closed no miss, and was not kept.
- Taking each direction for one point missed both of two neighbours, which lost 61% and 33%.
- Dividing an interval's sigmas by their scatter counted the misfit twice, and missed a flare on 14 antennas.
- Letting the search take a flare on any source but the brightest invented one. The brightest had faded for a dump, and the gains had followed it.
- The brightest source's flare is often about 5% low, since the common gains take it before there are directions. Giving it back by whole steps gained only one or two points on three seeds, and was not kept.

## East-west arrays

Each dump of such an array has its own line of the uv plane, so a steady strip fits a flare as well as a flaring point does, and cleaning puts that strip in the model.
A flare in empty sky lost 77 to 81% on the four seeds above. With no errors of gain and cleaning alone, three lost 75 to 77%. The faintest lost nothing.
So protecting the gains is not enough: the flare must stay out of the model.

| tried on seeds 1, 2 and 3 | error of the flux |
|---|---|
| as it is | -76, -74, -76% |
| judging a snapshot's peak by its median pixel, and placing it by the dumps beside it | the same, for up to two more reads |
| taking any place on the strip, and putting the flare back for the final clean | -72, -71, -52% |
| keeping it subtracted, which draws a point at a guessed place | -32, -37, -43% |

None was kept. The last needed [what came later](flares-on-ridges.md): a way to draw a strip, and a flux that allows for what the gains and the model have taken before the search.
