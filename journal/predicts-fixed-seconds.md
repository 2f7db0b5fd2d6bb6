# What a predict had lost

## The problem

A predict's fixed time had grown from 0.85 s to 1.8 s, and its gridders were busy for half of it or less. We timed every stage on a quiet machine of 32 cores, with 4 nodes and a model of white noise.
These trials used the benchmark's data but left out its check of the answer, which the tests and `benchmarks.main_job` make. They are one or two runs each.

| seconds, for 8,192 pixels | before | with packing, and the forecast's first two changes |
|---|---|---|
| choosing probes | 0.09 to 0.11 | 0.10 |
| summing the model for [the forecast](checked-predicts.md) | 0.93 to 1.02 | 0.50 to 0.53 |
| planning | 0.19 to 0.23 | 0.10 to 0.17 |
| loading the facets | 0.23 to 0.38 | 0.23 to 0.30 |
| from the last chunk to the end | 0.27 to 0.80 | 0.19 |

So the loss was the forecast, and not the check of the result, which costs nothing that we could see. **It took as long for 4,096 pixels**, 1.14 s, and then 0.15.

## The forecast

It sums 1,024 blocks whatever the image's size. Each took a dozen calls, for which four threads queued.

| change | a tile of 2,048 pixels in an image of 8,192, on one busy core |
|---|---|
| none | 100 ms |
| rows of blocks at once, and SciPy's FFT, which takes 0.20 s for the whole image against NumPy's 1.12 | 97, or 86 against 133 in an image of 4,096 |
| native phasors | 78 |
| views in place of copies, and one pass for the blocks' signs | 52 |

After the phasors, 16 threads still took 0.5 s for about one second of work. They gave up the GIL 10,000 times, and now do so 5,000. That last step was not timed on 32 cores.
The sums agree with the earlier ones to 2e-7, so the same kernels are chosen.

| not built | why |
|---|---|
| finding the blocks' peaks as a model is uploaded | it only moves the time out of the clock, and does nothing for a model that a run has made |
| planning beside the sums | the planner holds the GIL, which those threads need thousands of times |
| one native call for each tile | it should take the sums to about 0.1 s, and is the next step |

## Packing from the start

A gridder [packed its chunks](packing-for-a-disk.md) once half of its 128 MB were waiting for the disk. But 32 gridders have then queued 2 GB, and a short pass ends by waiting for those.
A pass of over 1 GiB on 12 cores or more now packs throughout. The two rules took turns on one cluster, with the new one first:

| | seconds, packing throughout | only when behind | gridders busy |
|---|---|---|---|
| a quarter of `standin` | 6.4, 7.7 | 7.1, 10.3 | 85, 69% against 76, 49% |
| a quarter of `wedge` | 2.2, 2.3 | 5.8, 2.7 | 49, 49% against 13, 32% |

The later runs of `standin` met [a slower disk](predict-waits.md#the-disk-has-a-debt), which took 2.1 GB/s when it was rested. Packing everything took 6 more CPU seconds there, and writing took 6 fewer.
On a machine with many cores and a disk of over 5 GB/s the rule may cost up to a fifth. The threshold of 12 cores is arithmetic, and was not measured.

`wedge` still misses 75%. That quarter has only 52 units for 32 gridders, and computes for 1.1 s of a pass of 1.6.

## The invert

A new cluster's first run waited 0.15 s in the coordinator, and as long in each process of the API, for the digest of the code's rules. Both now make it as they start.
The rest is planning, at 0.16 s, the facets' last transform and their tiles, at 0.45, and the manifest's sync, at 0.15.
