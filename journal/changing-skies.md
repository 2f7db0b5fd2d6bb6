# Skies that change, and transmitters

`benchmarks.changing_skies` draws six kinds of sky, on compact, Y-shaped and cored arrays of up to 64 antennas, four in ten of them with an extended source.
They have a transmitter, a transmitter beside a line or a flare, a variable source, an absorption line, a limit on reads, or gains that truly share a drift.
Seeds 0 to 17 were fixed before any change, and every change was judged on them.

## The shared amplitude in time

A source's change is exactly an amplitude that all the antennas share towards it. Each detector of flares had left the next shape out, so this is a constraint (`transients/shared_amplitudes.py`).

1. Each part of the sky says what shared amplitude it would want in each interval. The common gains take a weighted mean of those curves and of 0. Each counts for as much as another agrees with it, so two steady sources correct a true drift, and one variable source counts for nothing. [A rule by the steadiest part](bugs/gains-flatten-a-variable-source.md#a-variable-core) has since replaced that mean.
2. A direction still fits what is left, so the run's image has no artefacts of it. Its model is scaled to the mean flux, and not to the mean logarithm.
3. When the gains leave the run, reading takes that curve out of them. This needs no detection, so it holds for any shape. An image of all the times keeps it in, and so does [an exported residual](bugs/light-curves-go-to-the-wrong-uses.md), whose image was otherwise 100 times further from ours than is promised.
4. Large data are fitted in blocks of intervals, between which the same is done by a median.

| tried | what happened |
|---|---|
| whole steps for the light curves, since no model can take them too | on an east-west array, whose sources overlap in each dump, a curve swung ever wider: 6, -10, 19 and -59 mJy. Only the handing over from the common gains is now undamped |
| a vote for the rest of the sky, however faint | it held a remnant of the variable source, and led the gains to take 10% of a ramp. It now needs 1% of a direction's power |
| steady gains if any part allowed them | a part too noisy to show a drift would overrule all the others. Now two parts must show it, and the steadiest only limits it |
| gains of its own for a lone bright source on any array | with the VLBA's ten antennas, those of M87's core took 4% of the flux, and the residual rose by 14%. It now takes 20 antennas |
| deleting the search for a direction's flares | eight flares lost 1 to 24%, where they lose up to 3%, since the model then holds their mean. One beside sources with errors lost 74%. So it stays |

## The shared amplitude in frequency

The sums for the bandpass are not kept for each part of the sky, so no vote is possible. The mean of the antennas' amplitudes is fitted robustly with a polynomial, and with the ripples that their own bandpasses have. Bins that depart from that fit take its value.

| tried | share of their depth that seeds 0, 2, 8 and 15 kept |
|---|---|
| nothing | 0.62, 0.69, 0.84, 0.91 |
| bridging the bins that depart from a polynomial | 0.93, 0.83, 0.85, 0.92 |
| also shrinking the mean apart from the antennas' own parts | 0.94, 0.81, 0.85, 0.90. The gains took nothing, but the ripple that they share by chance was now left in |
| **also fitting their ripples to the mean** | 0.96, 0.92, 0.89, 0.90 |
| also fitting those ripples to each antenna | 0.97, 0.93, 0.90, 0.90, which was not worth changing every bandpass for |

## Results

Seeds 100 to 111 showed more faults, which were mended. Nothing was tuned on seeds 200 to 211.

| of those twelve skies | 61a1122a | now |
|---|---|---|
| a transmitter leaves under 1.2 times the noise | 0 | 8 |
| a variable source keeps its changes within 7% | 2 | 11 |
| an absorption line keeps its depth within 5% | 6 | 12 |

Two were worse at that point. Transmitter 210, in half the band on 64 antennas, went from 14.2 times the noise to 22.4, and transmitter 204 from 13.5 to 13.7. The two others that miss have 12 antennas, and went from 13 to 1.5 and from 109 to 3.7.
Seeds 5000 to 5059 of `benchmarks.no_harm` came to no harm before or after, and only 5017 was over 4% worse, with 3.34 sigmas for 2.85. That trial preceded the last fixes.
Nothing was compared with `111f88ec`, and the guide's six skies were not run again.

## The cases that were worse

| sky | 61a1122a | now | cause |
|---|---|---|---|
| transmitter 210 | 14.2 | 0.94 | [mended](bugs/transmitter-passes-for-sky.md) |
| transmitter 204 | 13.5 | 13.6 | Both take it for a flare in the first survey |
| `no_harm` 5017, on five antennas | 2.85 | 3.34 | The solves move the sky to and fro between two places. 61a1122a did so twice in its last cycle, and slightly different amplitudes now keep that going to the end. We did not find what decides it. Cleaning with the true gains gives 8.5 |
| flare 902427 | lost 9.0% | 9.9% | More major cycles give 8.9%. On the twelve skies from 902420, the mean error fell from 4.1% to 3.3%, and five were worse, by at most 2.1% of the flare |

Seeds 300 to 329 were used for the last fixes. Those from 400 were then run once, on both releases.

| | 61a1122a | now | misses |
|---|---|---|---|
| of 8 transmitters, under 1.2 times the noise | 1 | 6 | 400 has 1.7, and 402 has 30, in both. That one fills a dump of 27 antennas in a Y, and was not traced |
| of 8 variable sources, changes within 7% | 3 | 8 | 401 and 404 keep them only because both releases give up their gains, at 7 and 9 times the noise |
| of 4 absorption lines, depth within 5% | 2 | 3 | 401 keeps 0.86, and kept 0.64 |

The most that any got worse was the noise of variable sky 406, from 0.94 to 0.98.
In sky 404 the gains reached the noise, but a step of the brightest source had been taken for a flare. The judge then found 10% of the flux lost, probably since it does not count that flare's mean.

## Light curves for more sources

[Neighbours, and points beside extended emission, now have curves](bugs/gains-flatten-a-variable-source.md), and [the first survey tests for a transmitter](bugs/transmitter-passes-for-sky.md). That mends variable skies 210, 313, 320, 323, 401 and 404, and transmitters 13, 103 and 402.
Seeds from 600 were run once, before a review narrowed that test.

| | 54157aa3 | now |
|---|---|---|
| of variable skies 0 to 17, the least that any keeps | 0.944 | 0.956 |
| of variable skies 600 to 617, those within 7% | 16 | 18 |
| their highest noise | 10.7 | 1.4 |
| of transmitters 600 to 607, those under 1.2 times the noise | 7 | 7 |
| of `no_harm` 5000 to 5059, those that came to harm | 0 | 0 |
| `no_harm` 5017, in sigmas | 3.34 | 3.34 |
| the loss of flare 902427 | 9.9% | 8.4% |

Eight skies whose gains truly share a drift did not change. Transmitter 601, in half of the band, leaves 1.9 times the noise in both.
Some skies are worse. Variable sky 608 keeps 0.934 at 1.21 times the noise, for 0.995 at 0.99. Its step is no longer taken for a flare, so nothing makes the cycles wait for it to settle.
[They now do](bugs/gains-flatten-a-variable-source.md), and it keeps 0.99. Variable sky 614 keeps 0.984 for 0.998, the noise of variable sky 11 went from 1.13 to 1.22, and the error of `no_harm` 5056 from 2.54 to 2.61.

Seeds from 740 were run once, after [faint variable sources had been given curves](bugs/gains-flatten-a-variable-source.md). Twelve variable skies keep 0.98 to 1.00 of their changes, at up to 1.09 times the noise. Five of six absorption lines are within 5%, and one keeps 1.08.

## The rules in detail

A change of amplitude that all the antennas share is the sky's, unless the data show otherwise.

| a shared change | belongs to |
|---|---|
| in time, which the other parts of the image show too, to three quarters or more | the common gains |
| in time, of one source that is a direction | that source, whatever its shape, also where antennas that see little else have more of it. A turning beam's counts too |
| in a few bins of a spectral window, unless it is worst at an end | a line, which the bandpass passes over |

If a source clearly varies by over 5%, the last cycle solves its light curve at least four times. The final clean then begins again, since the cycles' model holds a part of the changes, which costs four to ten reads. It does not with `--model`, `--from`, or gains that are accepted on a sample.
The core of a halo or a jet becomes a direction only if the sky around it changes. It then has a light curve, but the common gains.

With 20 antennas or more that do not lie in a line, the model's next 64 peaks are also tested for changes, in the sample that is searched for sources outside. Up to four that vary by over 5%, at 10 sigma, and are not just dimmed by their own phases, become directions besides the `--directions` brightest. They are named `source-variable-1` and so on. `--directions 0` or `--no-outside` turns that off.
