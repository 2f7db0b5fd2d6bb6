# What a tight limit on reads may cut

Each figure is from one run in one process. Nothing was tuned on seeds 906003 to 906005, 906101 and 906102.

## The last solves must not move the sky

Seed 904102 of `benchmarks.limited_reads` (32 antennas, 5 degrees, 4.3 reads) lost about 40% of its diffuse flux. We had blamed a lack of passes. In fact a late solve moved the sky by some hundredths of a beam, by its delays or by `pulled_shift`.
That left a dipole of a tenth of the brightest source. The last round then stopped above the diffuse emission, or was thrown away as diverged. Now the last thinned solve and those of all the data move nothing, unless four reads follow.

Cells have the error of diffuse flux, and the image's error over the noise. The last three rows have the short comparison below too, and neither change was run alone, except in the starred cells, where that comparison did not apply.

| change | a fifth | a seventh | an eighth |
|---|---|---|---|
| none | -39.5%, 1.61 | -43.5%, 1.58 | -0.8%, 1.37 |
| no centring on all the data | -11.7%, 1.31 | -6.1%, 1.25 | -46.4%, 1.63\* |
| nor in the last thinned solve | | | -38.3%, 1.69\* |
| **nor any pulling back** | -11.8%, 1.31 | -6.1%, 1.11 | +1.3%, 1.43\*, and +1.1%, 1.20 |

Seeds 906101 and 906102, with 5 and 25 degrees, give +2.9% at 1.04 and -1.3% at 1.05. [Some misses stay open](bugs/tight-limit-loses-diffuse-flux.md). Shifting the model along with the sky was not tried.

## A comparison in two passes

**This was built in 09ca3e0c, and taken out again.** It saved only time, and broke the promise that a run which keeps no gains gives the image of cleaning alone.
It also took the worst artefact of seed 904102 from 21 sigmas to 63. In this section, "now" means that commit.

Cleaning alone took five passes over the sample, which cost a whole read or broke the limit. Ending it once the verdict is certain would have saved only one.
Where there is no room for it, the rival now begins from the cycles' model, and has one round without gains. The cycles leave it those two passes. On seed 904501 its residual is 3.48 mJy, where cleaning alone reached 3.50. On seed 904102 it was up to a quarter higher, but still over twice that with gains.

| seed of `no_harm` | limit | error and reads before | now |
|---|---|---|---|
| 906200 | 3 | 1.16, 3.5 | 1.15, 3 |
| 906205 | 4.3 | 2.18, 4.25 | 1.66, 4.25 |
| 906210 | 3 | 1.51, 3.75 | 1.52, 3 |
| 906223 | 4.3 | 1.34, 4.25 | 1.18, 4.25 |

No verdict changed. The price is that a run which gives up its gains keeps a model that they began.
I tried it for all slight gains, but beside a line seed 906266 went from 5.54 to 8.66 and seed 906239 from 124 to 136. So it is not done beside surveyed sky or sky among the outliers, nor if sources have moved or dimmed. [Those runs can still pass their limit](bugs/comparison-overruns-the-limit-on-reads.md).

## Flares

These are `LineSky`'s faint flares with 24 antennas, 16 dumps and 128 channels from 1 to 1.42 GHz, whose sample is a quarter. Cells have the error of the flare's flux after `--gains` and `--subtract`.

| seed | 3 reads | 4.3 before | 4.3 now | 6 |
|---|---|---|---|---|
| 906000 | -62% | -11% | -6.6% | -0.2% |
| 906001 | -26% | -22% | -21% | -0.6% |
| 906002 | -17% | -20% | -1.8% | +0.1% |
| 906003 | -65% | | -18% | |
| 906004 | -32% | | -1.9% | |
| 906005 | -15% | | -15% | |

The search used to demand three whole reads after it, even in runs that would have only two. It no longer does. But a flare needs a search and about four solves, which so few passes cannot hold.
A run now warns if its limit left a likely flare unsought, or not given back. All twelve of these do, and seed 906004 with 3 reads had no other warning. It can be a false alarm, as for seed 930 of `limited_reads`.
[Limits of under 6.3 are now refused](bugs/limit-on-reads-costs-answers.md) for these data. Searching within the solve's own sample would save a pass, and was not tried.
