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

The search of the sample now takes a flare on a steady source too, unless the other sources have risen with it.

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

Before it, the east-west flares lost 90, 76, 79 and 78%. The first is now given to the wrong source, which is a new fault. Of the seeds used in the design, 1 was the worst: -19% with 14 antennas, and -12% on a source whose own gains were wrong.
Neither new rule acted in any of seeds 895000 to 895099 of `benchmarks.no_harm`. The search's was made stricter after that trial, and after the first table.

## What failed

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

None was kept. The last needs a way to draw a strip, and a flux that allows for what the gains and the model have taken before the search.
