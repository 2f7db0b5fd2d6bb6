# The baseline

**Commit `a0e91b4`** is the first that does the main job with `python -m benchmarks.main_job`.
Later versions are measured against it. The comparisons below ran its `src/` with the
`benchmarks/` of `77e33be`; [docs/benchmarks.md](../docs/benchmarks.md) has the commands.
[The performance page](figures-at-111f88ec.md#the-main-job) compares the latest code with it.

The machine was an otherwise idle VM: 32 AMD EPYC cores with AVX2, 125 GB, one disk. The cluster
was 5 nodes of 4 gridders, with all its processes confined to 20 cores, and every worker capped at
1,000 MiB (the full grid is 1,024). ducc0 and WSClean had 20 threads. Chunks were durable, but had
just been written, so they could be read from the page cache.

## `standin`: 2.04e9 visibilities, 8,192 pixels

Every run that was made is here. There are too few to give a range.

| | seconds | visibilities/s | per core | MB/s | error, all pixels |
|---|---|---|---|---|---|
| ingest, generating included, run 1 | 29.6 | 6.9e7 | 3.4e6 | 550 | |
| ingest, run 2 | 24.0 | 8.5e7 | 4.2e6 | 679 | |
| invert, run 1 | 40.8 | 5.0e7 | 2.5e6 | 400 | check cut off |
| **invert, run 2** | **43.1** | **4.7e7** | **2.4e6** | **378** | 4.9e-8 |
| ducc0 invert, `mixed:4e-6`, data in memory | 97.8 | 2.1e7 | 1.0e6 | 167 | 5.2e-7 |
| predict, dense model, run 2 | 38.2 | 5.3e7 | 2.7e6 | 426 | check cut off |

Run 1's invert and the predict hit the measurement's time limit while their references were being
computed, so they are unchecked, and their seconds are sums of the phases below. ducc0's predict
was not reached, and `cored` and `wide` were not run.

| | fixed s | marginal /s/core | gridders busy | gridder peak / plan, MiB | facet worker peak / plan |
|---|---|---|---|---|---|
| invert, run 1 | 2.9 | 2.69e6 | 93% | 397 / 920 | 586 / 797 |
| invert, run 2 | 2.6 | 2.52e6 | 93% | 415 / 920 | 593 / 792 |
| predict | 1.5 | 2.77e6 | 78% | 481 / 920 | 658 / 792 |

The disk took 4 GB of fsynced 8 MB files at 584 MB/s from 16 writers, and straight afterwards at
2,857 MB/s from 64. The first came just after 32 GB had been written; neither is a sustained rate.

## A sixteenth of it: `--set dumps=4 --set size=2048`

The same visibilities per pixel and the same w depth; one run each, all checked.

| | seconds | error | times ours |
|---|---|---|---|
| invert | 3.40 | 8.4e-8 | |
| ducc0 `mixed:4e-6` | 4.49 | 8.9e-7 | 1.32 |
| ducc0 `single:4e-6`, `double:8e-6` | 3.51, 4.30 | 1.2e-6, 1.7e-6: too large | |
| predict | 2.84 | 7.6e-8 | |
| ducc0 `single:4e-6` | 2.92 | 7.8e-7 | 1.03 |
| ducc0 `single:2e-6`, `double:2e-6` | 3.54, 3.82 | 3.3e-7, 4.3e-7 | 1.25, 1.34 |
| Measurement Set to FITS: `ingest` 8.83 + `invert -o` 4.19 | 13.02 | 4.9e-8 | |
| WSClean 3.1, the same files | 17.58 | 8.0e-7 | 1.35 |

The inverts' errors are of sampled pixels, and the last two of all. On a busy machine at 1.3e7
visibilities and 8 cores, WSClean was the faster: 4.2 s against our 11.3 s.

## Being fair to ducc0

- Its epsilon is cautious, and its errors were 2 to 18 times smaller. Asking for 1e-6 in double
  precision would have flattered us. Of 13 tunings for invert and 9 for predict, tried at 1,024
  pixels, the loosest that passed were 4e-6 (mixed) and 8e-6 (double) for invert, and 4e-6 (single)
  and 2e-6 (double) for predict. Those went on to the table above, and its winner to the full size.
- We guessed that single precision could not reach 1e-6. With sums in double it does, also at
  8,192 pixels. `double` at the full size, and epsilons between 4e-6 and 8e-6, were not tried.
- We guessed that the wheel was built for SSE2. Version 0.42 chooses at run time: AVX-512 on a Xeon,
  AVX2 on the EPYC. On a busy Xeon, eight alternating one-thread calls took a median of 3.6 s
  (invert) and 3.5 s (predict) from the wheel, and 3.1 and 2.9 s from a build for that processor;
  the best were 2.5 and 2.0, against 2.4 and 1.9. The calls varied twofold, so that shows no
  difference, but does not rule out a sixth. The tables use the wheel.

## What checking costs

Our first whole-image check called ducc0 once for each band of channels, paid for all its FFTs
each time, and had not ended after 7 minutes on 32 cores. It now joins the bands.
