# A sparse model travels as a list

**Problem.** In a residual pass the model was three quarters of all bytes. In the plan for 64 machines and 16,384 pixels, the exact read pulled 1,075 GB of it and sent 358 GB of sums. A thinned pass pulled 42 GB and sent 7.
Every unit asks every host for it, and so waits for the slowest. On [64 real machines](where-the-time-goes.md), gridders waited for the model for 45% of a thinned solve's stream.
Yet that sky had 300 sources, so its model would fit in a few hundred kilobytes.

## Options

| option | |
|---|---|
| a node fetches the model once for all its gridders | It would save about three quarters, if neighbouring units ran on one node at one time. Every unit would still wait for every host. Not built |
| homes for regions of the uv plane | About a quarter of the bytes, from two hosts and not 64. It needs a transposition in every pass, and copies of the dense core. Not built |
| send a subgrid's image without the facet's window, in fewer bits | The rounding would fill the guard bins, where the window magnifies it as before. Dropped on paper |
| a direct sum for each subgrid, as a product of matrices | By arithmetic it pays up to about 10,000 sources, at any size of image. That would have served our test and not the true run |
| **send the list once, and make contributions by a small non-uniform FFT** | Chosen. It pays up to about a million components |

A facet's contribution is a few Fourier bins of its pixels. The gridder spreads the listed pixels on a grid of 1.5 or 2 times those bins, transforms it, and divides by the taper.
The result is what the host would have sent, so nothing after it changes. Each shard decides by itself, from its own pixels, and answers a gridder's first request with its list.
A galaxy's facet is thus still pulled, while its neighbours are listed. The coordinator, the plans and the stored records know nothing of it.

A facet is listed if it has no more components than its largest subgrid has bins, which is about 16,000 in the true run. All the lists must also fit in the gridder's memory for contributions in flight.
Models are not listed on one machine, where we did not measure it, nor for results that cancel, nor with the regions of an H5parm.

## Accuracy

We feared the window, which magnifies errors at a facet's corner half a million times. But the spreading kernel's error is a faint ghost of a pixel, close beside it, where the window is much the same.
Only the FFT's rounding is magnified, and dividing by the taper adds up to 25 times to that. So the exact kernel has twice the cells, and no grid has fewer than 96.

| the pass's tolerance | taps, and cells for each bin | largest change of a prediction, with 4 to 64 facets |
|---|---|---|
| exact | 12, 2 | 9e-11 |
| 1e-5 | 12, 1.5 | 3e-8 |
| 2e-4 | 8, 1.5 | 4e-6 |

A lone facet erred by 1.2e-8, so it is never listed.

## What it gains

On a crowded Xeon, a contribution of 84 by 84 bins takes 50 to 70 microseconds, about as long as joining it. Each component adds 20 to 35 ns with 8 taps and 45 with 12, or up to 60 with AVX2.

The next table is one machine of the 64, talking to itself through TLS: its facet worker answered to 64 names, and so got as many calls and bytes for each of its gridders as a real one. These are single runs of 15 real units of a thinned residual that solves.

| for each unit | pulled | 20 components a facet | 4,000 |
|---|---|---|---|
| MB on the wire | 50.7 | 10.2 | 11.4 |
| the host's CPU, s | 0.245 | 0.078 | 0.066 |
| the gridder's CPU, s | 0.67 | 0.64 | 0.69 |
| its wait for the model, s | 0.166 | 0.002 | 0.003 |

The roofline is the unit's own arithmetic, about 0.45 s. The rest is cutting its sums for 64 hosts, and making the model's images.

`benchmarks.exchange --set size=12288 --set dumps=48` ran in turn on 32 quiet cores of an EPYC, with every answer within 1.1e-7. ed3e8ad10 has the release's speed, and the later code is 228b197e7, with all its other changes.

| | the residual, s | its gridders busy | the predict, s | its gridders busy |
|---|---|---|---|---|
| ed3e8ad10, with 64 points | 31.0, 25.7, 26.6 | 48 to 56% | 17.2, 15.7, 17.0 | 44 to 46% |
| the same model, with `--sparse` | 14.8, 15.1, 15.3 | 80% | 10.4, 9.8, 9.5 | 81 to 86% |
| a dense model, in one run | 20.9 | 49% | 17.0 | 37% |

**That is 1.8 and 1.7 times, where the aim was 2.** Gridders are now the limit. A dense model gained 1.3 times in the residual, and nothing in the predict, whose hosts still used 84 core-seconds for 18.5 GB.
That is the next thing to profile. The benchmark's default size did not fit in our time on that machine.

**The true run's final model may be too long.** A million sources of several pixels each exceed the limit, so its exact read would still pull. Its first cycles have only the bright ones. The rehearsal takes every model to be dense, unless it is given `--components`.
