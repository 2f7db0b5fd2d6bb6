# Beside the releases, ducc0 and WSClean

**The question.** The swept lattice, the shards and the cubes were timed in parts, on a few cores of a crowded machine. What do whole runs gain on 32 cores?

**The answer.** An invert of `wedge` is 1.22 times as fast as at 111f88ec, which is no more than [before those changes](against-111f88ec.md). The other passes are within the release's range, and the smallest jobs are slower. Cubes only match WSClean.

Each section had a fresh VM with 32 AMD EPYC processors and AVX2. Commits took turns, the older first, with no warm-up, and both used each round's new seed. Every run is here, and every answer that Skyfacet finished passed its check.
"Waiting" is how long the VM's processors waited for the host's, summed over a whole round. [The guide](../docs/performance.md) has the commands. Errors are in units of 1e-7 unless they have an exponent.

## The main job, at 6a551bbd

The seeds were 730521 to 730523. Waiting was 23, 1 and 11 s for 111f88ec, and 29, 12 and 17 s for 6a551bbd, whose rounds also held the comparison with WSClean.

| seconds | 111f88ec | 6a551bbd | errors at 111f88ec | at 6a551bbd |
|---|---|---|---|---|
| `wedge`, generating and ingesting | 12.89, 8.10, 9.41 | 13.08, 11.21, 9.99 | | |
| `wedge`, invert | 1.72, 1.62, 1.73 | 1.46, 1.41, 1.39 | 0.4, 0.3, 0.5 | 0.3, 0.4, 0.5 |
| `wedge`, predict | 3.15, 2.62, 3.25 | 2.67, 2.63, 3.95 | 1.1, 1.2, 1.2 | 1.8, 1.6, 1.6 |
| `standin`, generating and ingesting | 7.00, 5.55, 6.73 | 6.53, 6.80, 7.16 | | |
| `standin`, invert | 3.97, 3.11, 3.76 | 3.21, 3.41, 3.35 | 0.4, 0.4, 2.2 | 0.4, 0.4, 1.6 |
| `standin`, predict | 3.56, 3.21, 3.58 | 3.35, 3.21, 3.65 | 1.1, 1.0, 1.1 | 1.4, 1.4, 1.4 |

The gridders were busy for 60 to 65% of `wedge`'s invert, where they had been for 74 to 76%, and for only 23 to 32% of its predict. So a faster transform shows little in passes this short.

`tiny_run --nodes 1 --cores-per-node 8 --repeats 3` draws its own seeds. Both jobs were slower in every round, and the cause was not traced.

| seconds | each round's median | least and most | the cluster's first |
|---|---|---|---|
| invert, 111f88ec | 1.16, 1.10, 1.12 | 1.10 to 1.34 | 1.48, 1.12, 1.14 |
| invert, 6a551bbd | 1.19, 1.13, 1.44 | 1.10 to 1.51 | 1.24, 1.27, 1.37 |
| predict, 111f88ec | 1.27, 1.17, 1.23 | 1.11 to 1.38 | 1.53, 1.14, 1.30 |
| predict, 6a551bbd | 1.34, 1.37, 1.59 | 1.25 to 1.63 | 1.40, 1.41, 1.32 |

Beside WSClean, on all 32 cores and with one set of seed 730500, ingest took 7.28, 5.05 and 5.01 s, invert 2.86, 2.84 and 3.22, and WSClean 30.56, 29.25 and 29.05. The errors were 0.6 and 260.
**The guide had said 5.4 to 5.9 times as fast, and this is 3.0 to 3.7.** That figure was from before 111f88ec, when writes were not read back: ingest took 2.9 to 3.3 s, and invert 1.9 to 2.2.
111f88ec itself was not run in this way, so we do not know how much of the loss came after it. On 8 cores, below, the two commits are alike.

## The main job against a0e91b4, at df98b573

a0e91b4 is [the baseline](baseline.md). It has no `wedge`, so half of `cored` took its place, on 4 nodes of 8 cores. Each commit used its own simulator and benchmark, so a seed need not give both the same chunks.
The seeds were 730631 to 730633. Waiting was 352, 166 and 7 s for a0e91b4, and 292, 29 and 8 s for df98b573, so the second round favours the later commit.

| seconds | a0e91b4 | df98b573 | errors at a0e91b4 | at df98b573 |
|---|---|---|---|---|
| `standin`, generating and ingesting | 12.36, 12.38, 7.22 | 15.90, 8.30, 7.32 | | |
| `standin`, invert | 17.21, 16.81, 11.11 | 5.23, 3.84, 3.28 | 0.8, 0.5, 0.4 | 0.3, 0.3, 0.3 |
| `standin`, predict | 16.50, 11.32, 8.62 | 5.51, 4.11, 3.42 | 0.9, 0.8, 0.8 | 1.7, 1.6, 2.0 |
| `cored`, generating and ingesting | 5.53, 5.56, 4.36 | 8.34, 6.22, 7.18 | | |
| `cored`, invert | 4.71, 3.53, 2.90 | 2.15, 1.55, 1.62 | 1.0, 0.6, 1.1 | 0.5, 0.4, 0.4 |
| `cored`, predict | 3.13, 3.75, 2.91 | 2.27, 2.14, 2.09 | 0.9, 0.9, 1.0 | 1.7, 1.3, 1.5 |

Generating and ingesting `cored` was slower in every round. The two parts were not timed apart.

## Beside ducc0 and WSClean on 8 cores, at 32d87d02

Four benchmarks ran at once, each on its own 8 processors: the two inverts, the two predicts one after the other, and the comparison with WSClean.
The seeds were 730411 to 730413, and 730400 for the Measurement Set. Waiting was 169, 173 and 1 s for 111f88ec, and 249, 1 and 18 s for 32d87d02, so only the third round compares the commits on a quiet host.
ducc0 was the published wheel, with AVX2. It was within 1e-6 at the first setting tried, 4e-6, with an invert's sums in double precision. Looser settings were not tried again.

| seconds | 111f88ec | its peer | 32d87d02 | its peer | worst errors: 111f88ec, 32d87d02, the peer |
|---|---|---|---|---|---|
| `wedge`, invert | 3.63, 4.21, 3.58 | 36.06, 29.63, 28.73 | 4.12, 3.04, 2.72 | 32.27, 29.17, 28.61 | 0.4, 0.5, 8.3 |
| `wedge`, predict | 4.48, 5.22, 3.40 | 19.64, 19.53, 20.39 | 3.73, 3.26, 3.23 | 20.57, 19.03, 19.47 | 1.3, 1.7, 8.3 |
| `standin`, invert | 7.75, 9.33, 7.68 | 63.05, 47.98, 42.18 | 9.30, 7.42, 7.95 | 50.81, 44.68, 44.54 | 0.4, 0.4, 5.2 |
| `standin`, predict | 22.86, 7.35, 6.61 | 28.73, 28.07, 24.72 | 8.26, 5.90, 5.94 | 30.08, 26.15, 26.51 | 1.2, 1.5, 8.7 |
| ingest of the Measurement Set | 6.16, 24.28, 23.49 | | 27.04, 19.97, 25.31 | | |
| its invert, and all of WSClean | 3.70, 6.32, 6.73 | 44.14, 59.51, 49.44 | 5.83, 4.80, 5.70 | 64.37, 52.48, 52.53 | 1.1, 0.5, 880 |

**Sharing the disk was a mistake.** In five of the six runs, the timed ingest began together with three others. In the first, it came later, since the set had to be written, and it took a quarter as long.
Of the predict that took 22.86 s, 17 s were outside its streaming, and the cause was not traced.

## Cubes, at 5c00ef65

`python -m benchmarks.cubes --nodes 4 --cores-per-node 8` ran at its full size. 111f88ec cannot make these cubes. One plane of each run was drawn and checked.

| seed | waiting, s | case | ingest, s | invert, s | WSClean, s | plane | its error | WSClean's |
|---|---|---|---|---|---|---|---|---|
| 516555140 | 2,887 | dirty | 5.4 | 39.9 | 37.9 | 501 | 0.6 | 2.4e-2 |
| | | snapshots | 5.1 | 15.5 | 8.7 | 93 | 0.9 | 3.4e-2 |
| | | cleaned | 5.4 | 224.5 | 146.8 | 154 | 0.7 | 1.2e-2 |
| 957012345 | 7 | dirty | 3.0 | 24.4 | 27.6 | 469 | 0.6 | 5.7e-3 |
| | | snapshots | 2.9 | 8.6 | 4.9 | 3 | 0.8 | 7.2e-3 |
| | | cleaned | 2.9 | 122.5 | 138.0 | 111 | 0.7 | 9.6e-3 |
| 958142841 | 6 | dirty | 2.9 | 24.9 | 27.4 | 149 | 0.6 | 1.8e-2 |
| | | snapshots | 2.8 | 9.0 | 5.0 | 41 | 0.9 | 5.2e-3 |

We had allowed 21 minutes for all three rounds. That ended the last cleaned case after 143 s, where both programs together need about 280, so it has no figure.
The residuals' rms was 0.0122 and 0.0123, and WSClean's 0.0122 and 0.0124.

**The aim was twice WSClean's speed, and it was missed.** Smaller cases on three cores had given 1.2, 1.2 and 0.8 for snapshots.
For snapshots the ingest alone takes over half of WSClean's time, so no faster imaging could meet the aim. These runs were not profiled.
