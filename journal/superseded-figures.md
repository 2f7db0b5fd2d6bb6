# Superseded figures for one machine

This was the performance page until rows were gridded along rays. [The present one](../docs/performance.md) replaces it.
Figures from before `20ae00c` are for chunks that the simulator had sorted over the whole observation, which no real
ingest can do, unless they begin with a Measurement Set. The aims are those of the time.

| aim | reached | commit | |
|---|---|---|---|
| `standin` invert, 2.5 times as fast as ducc0 | 3.9 and 9.4 on a crowded host; 6.2 and 5.9 before | `7d345f1`; `cfaadaa` | met |
| `standin` predict, 2.5 times, or 80% of the disk's rate | 2.77; 2.23 and 2.46 before | `7d345f1`; `cfaadaa` | met, in **one run** |
| `cored`, 5 times | invert 4.8, predict 2.0, in one run | `7d345f1` | **missed** |
| `wide`, 1.5 times | invert 7.3, predict 3.0, in one run | `cfaadaa` | met |
| no shape of 1e8 visibilities slower than ducc0 | 1.5 to 3.3 in two shapes; few channels 2.1 to 3.5 | `bce6124`; older | met |
| cores busy for 85% of a pass, `standin` | invert 93% to 96%; predict 90% in one run, and 77% to 84% on a Xeon | `7d345f1`, `bcc325e` | **missed** in three predicts of four |
| the same, `cored` | invert 84% to 85%; predict 67% to 73% | `21fc391`, `7d345f1` | **missed** for predict, and two inverts of six |
| no slower than `30c1d17` | `standin`'s means are equal, and its medians 2% and 6% slower | `bcc325e` | within the noise; on S3 the predict **may be 10% slower** |
| Measurement Set to FITS, 3 times as fast as WSClean | 3.8 to 3.9 on 8 cores, 3.6 on 16, 2.2 to 3.0 on 32 | [three](#beside-wsclean) | **missed** on 32 cores |
| ingest at 600 MB/s on 8 cores | 425 to 625 from a Measurement Set | `814a026` | narrowly missed |
| the exchange, 10,000 contributions/s on 16 cores | invert 10,400 to 12,100, predict 13,700 to 14,000 | `bd6daa2` | met |
| a tiny run in under 2 s | 0.8 to 1.3 s | `bce6124` | met |

The **quiet machine** below is a VM of 32 AMD EPYC cores with AVX2 and 125 GB, which ran nothing
else. Its host had other tenants, and like runs differed by up to 30%.

## Beside ducc0

    python -m benchmarks.beside_ducc standin --nodes 4 --cores-per-node 8
    python -m benchmarks.beside_ducc wide --nodes 4 --cores-per-node 8 --invert mixed:2e-6
    python -m benchmarks.beside_ducc cored --nodes 4 --cores-per-node 8 --first-right \
        --invert mixed:8e-6 mixed:4e-6

We go from stored chunks, which the page cache may hold, to a durable result. ducc0 0.42 goes from memory
to memory, on the same 32 cores of the quiet machine. Our errors were 2.5e-8 to 6.3e-8.

**The three rounds at `7d345f1` met a crowded host.** The VM's cores waited for it for 1,215, 443 and 85 s
in all, against 2 to 27 s in the shorter [paired runs](#against-earlier-commits). Time limits ended the first two
rounds (a dash below) before any predict had ended. So the earlier figures stay.

| | commit | seconds | ducc0, s | its error, 1e-7 | times as fast |
|---|---|---|---|---|---|
| `standin` invert: 2.04e9 visibilities, 8,192 pixels | `7d345f1` | 17.40, 25.80, 22.26 | 162.79, -, 87.63 | 4.0, -, 5.5 | 9.36, -, 3.94 |
| | `cfaadaa` | 16.11, 15.15 | 100.16, 89.56 | 5.4, 6.4 | 6.22, 5.91 |
| `standin` predict | `7d345f1` | 14.62 | 40.57 | 4.1 | 2.77 |
| | `cfaadaa` | 18.89, 17.61 | 42.21, 43.38 | 3.3, 3.3 | 2.23, 2.46 |
| `cored` invert: 5.1e8, 4,096 pixels | `7d345f1` | 5.10, 4.34, 2.56 | -, 16.05, 12.22 | -, **13**, 6.8 | -, 3.70, 4.77 |
| | `bce6124` | 3.27, 2.99, 3.11 | 12.75, 14.08, 12.90 | 8.8, 7.0, 8.1 | 3.90, 4.71, 4.15 |
| `cored` predict | `7d345f1` | 3.33 | 6.77 | 7.8 | 2.04 |
| | `bce6124` | 3.81, 3.70, 4.14 | 6.87, 7.43, 7.95 | 8.7, 8.2, 8.2 | 1.80, 2.01, 1.92 |
| `wide` invert: 2.0e8, 4,096 pixels, 30 degrees | `cfaadaa` | 11.13 | 81.71 | **12** | 7.34 |
| `wide` predict | `cfaadaa` | 11.19 | 33.11 | 3.5 | 2.96 |

- `standin`'s invert was slower than at `cfaadaa` even in the third round, when ducc0 was not. We suspect the
  host, since [paired runs](#against-earlier-commits) show no such loss, but they were on other machines.
- ducc0 predicts at `single:4e-6`. It inverts `standin` at `mixed:4e-6`, and `cored` at `mixed:8e-6`
  (`mixed:4e-6` in the run of 14.08 s). Its errors in bold exceed 1e-6, and no tighter setting was timed there.
- Its settings come from [a search on a smaller `standin`](baseline.md), so a passing one may be
  faster. On `cored` the next looser ones saved 6 to 8%, and `single:4e-6` inverted in 9.2 to 11.5 s, but
  they erred by 1.3e-6 to 1.5e-5.

| runs in order | commit | fixed seconds | busy, % | awaiting the store | facets | between units | gridder's highest peak / plan, MiB | facet worker's |
|---|---|---|---|---|---|---|---|---|
| `standin` invert | `7d345f1` | 0.54, 0.99, 0.81 | 96, 94, 95 | 0 | 0 | 4, 5, 5 | 672/1,158 | 619/981 |
| `standin` predict | `7d345f1` | 0.59 | 90 | 0 | 1 | 9 | 693/1,158 | 674/984 |
| `cored` invert | `7d345f1` | 0.60, 0.44, 0.29 | 85, 85, 84 | 1 | 0 | 14 | 358/695 | 305/588 |
| | `21fc391` | 0.35, 0.31, 0.34 | 85, 85, 84 | 1 | 0 | 13, 14, 15 | 339/687 | 310/586 |
| `cored` predict | `7d345f1` | 0.29 | 70 | 2 | 3 | 26 | 398/695 | 307/584 |
| | `21fc391` | 0.36, 0.34, 0.34 | 73, 73, 67 | 1, 2, 2 | 4 | 22, 21, 27 | 395/683 | 329/584 |
| `wide` invert | `cfaadaa` | 0.64 | 94 | 0 | 0 | 6 | 408/963 | 707/918 |
| `wide` predict | `cfaadaa` | 0.42 | 92 | 1 | 3 | 5 | 424/963 | 709/918 |

### What bounds them

    python -m benchmarks.disk --gigabytes 16 --writers 32

- **`standin`'s predict** wrote 1,115 MB/s. At the start of each round that disk took 16 GB at 1,136, 1,457 and
  1,121 MB/s. Such disks [slow to a quarter after 12 GB](predict-waits.md#the-disk-has-a-debt), so a
  predict straight after its ingest has taken up to 31 s.
- **`cored`'s predict** spends 21 to 27% of the gridders' time between units, although a core
  [no longer waits for its unit's writes](predict-waits.md). With none of that it would still be
  under 3 times as fast as ducc0.
- **`cored`'s invert** lasts 3 s, of which 0.3 are fixed, and gridders spend 13 to 15% between
  units. The rest is [the arithmetic of the samples](sparse-towers.md#what-bounds-it-now).

### With every worker capped below the full grid

    python -m benchmarks.main_job standin --nodes 5 --cores-per-node 4 \
        --gridder-memory 1000MiB --facet-memory 1000MiB

One run on 20 cores of a Xeon that had other work, with the `src/` of `e704ce1`. The grid is 1,024 MiB.

| | seconds | MB/s | error | busy | gridder's peak / plan, MiB | facet worker's |
|---|---|---|---|---|---|---|
| ingest, generating included | 25.7 | 635 | | | | |
| invert | 25.1 | 650 | 9.2e-8 | 94% | 499 / 920 | 590 / 863 |
| predict | 20.4 | 801 | 6.0e-8 | 88% | 568 / 920 | 646 / 863 |

### Against earlier commits

    python -m benchmarks.main_job cored --nodes 4 --cores-per-node 8
    python -m benchmarks.main_job standin --set dumps=24 --nodes 4 --cores-per-node 8

Before and after weighting, users and self-calibration, in turn on one quiet machine. Errors were at most 6.7e-8.

| seconds | `30c1d17` | `21fc391` | change in the median |
|---|---|---|---|
| `cored` ingest, generating included | 14.17, 8.80, 9.11 | 6.73, 6.14, 6.10 | -33% |
| invert | 3.05, 2.92, 2.85 | 3.10, 2.83, 2.89 | -1% |
| predict | 3.40, 3.59, 3.59 | 3.72, 3.33, 3.68 | +3% |
| `standin`, 24 dumps, ingest | 14.50, 13.57, 13.90 | 7.23, 6.90, 7.13 | -49% |
| invert | 10.17, 9.40, 9.79 | 10.65, 9.62, 10.14 | +4% |
| predict | 11.45, 9.74, 9.89 | 10.27, 10.07, 10.86 | +4% |

`standin`'s invert was slower in all three pairs, and by 15 to 25% at full size. The cause was that idle gridders no
longer [kept their memory faulted in](sparse-towers.md#memory-faulted-in-beforehand), so now they do again.
The whole `standin` then, in turn on 32 idle cores of a Xeon with AVX-512. Errors were at most 6.7e-8.

| seconds | `30c1d17` | `bcc325e` | means | change in the median |
|---|---|---|---|---|
| ingest, generating included | 24.76, 26.12, 22.75 | 18.96, 14.89, 15.53 | 24.5, 16.5 | -37% |
| invert | 11.60, 11.88, 13.15 | 12.56, 12.75, 11.22 | 12.2, 12.2 | +6% |
| predict | 12.51, 13.14, 13.13 | 13.38, 11.53, 14.10 | 12.9, 13.0 | +2% |

Each pass was slower in two pairs and faster in one, so these runs cannot tell the commits apart. Nor do they show a
gain from freeing the core during a predict's writes: its gridders were busy for 77 to 84%, against 79 to 82%. With S3
as the limit, that change [may cost a tenth](predict-waits.md#it-may-cost-time-on-s3).

The baseline, `a0e91b4`, inverted the whole `standin` in 37.43 and 44.26 s (and 35, unchecked), in turn with
19.38 and 23.48 at `50ea9d2`.

### Other shapes

    python -m benchmarks.beside_ducc standin --nodes 4 --cores-per-node 8 --set NAME=NUMBER ...

Each has about 1e8 visibilities. Three runs each on the quiet machine, at `bce6124`. Our errors were at most
6.3e-8, and ducc0's 2.9e-7 to 8.6e-7, at the settings used for `standin`.

| shape | `--set` | | seconds | ducc0, s | times as fast | busy, % |
|---|---|---|---|---|---|---|
| snapshot | `dumps=1 antennas=360 size=4096` | invert | 1.86, 1.65, 1.83 | 5.09, 5.28, 5.39 | 2.7, 3.2, 2.9 | 72, 72, 72 |
| | | predict | 2.25, 2.53, 2.23 | 3.38, 3.93, 3.58 | 1.5, 1.6, 1.6 | 48, 45, 51 |
| 4 visibilities a pixel | `dumps=4 size=5632` | invert | 4.18, 4.33, 4.78 | 13.38, 13.61, 15.59 | 3.2, 3.1, 3.3 | 87, 88, 87 |
| | | predict | 4.45, 4.55, 5.03 | 8.26, 9.14, 8.70 | 1.9, 2.0, 1.7 | 80, 78, 80 |
| few channels | `channels=4 dumps=1280 size=2048` | invert | 3.05, 2.82, 3.50 | cut off | | 82, 86, 85 |

With few channels, each run met a limit of 130 s, set-up and checks included, before ducc0's invert had been
checked. So that shape's ratios are older: on 8 cores of a busy Xeon at `5b4e2b2`, invert took 12.3 s against
42.9 (3.5 times) and predict 11.5 against 36.3 (3.2); on 8 of the quiet machine at `bbb6ac2`, predict took 9.46
against 19.76 (2.1). At `8eb0300`, on 6 cores of the Xeon, invert took 22.2 against 60.8 (2.7).

## Time order

    python -m benchmarks.time_order standin
    python -m benchmarks.time_order wedge

Over chunks as ingest cuts them, the transform took 1.005 times as long on `standin` as over chunks of all the
rows sorted together, and 0.98 times on `wedge`. The aim was 1.05. These are medians of three rounds of CPU time,
over every unit in both directions, without the store or the network.

Whole inverts of generated input on 8 cores, in alternating rounds, from submit to complete:

| | time order, s | sorted, s | ratio of the means | median ratio of a round |
|---|---|---|---|---|
| `wedge` | 11.0, 9.9, 8.4, 9.8 | 10.0, 9.9, 9.3, 9.2 | 1.02 | 1.03 |
| `standin` | 21.1, 18.7, 19.8 | 18.3, 18.0, 19.3 | **1.07** | 1.04 |

So `standin` is at the edge of the aim, and like runs differ by more than 5%. Predicts and stored input have not
been compared in this way.

## Ingest

    python -m benchmarks.ingest cored --nodes 1 --cores-per-node 8 --ingests 3 [--untiled]

The whole `skyfacet ingest` of a Measurement Set of `cored` in time order, from the page cache to a directory
store, ordering included. The command and the cluster share the cores. MB/s counts 8 bytes a visibility.

| machine | cores | visibilities | seconds | MB/s |
|---|---|---|---|---|
| the quiet one | 8 | 5.1e8 | 9.6, 7.3, 6.5 | 425, 558, 625 |
| the quiet one | 32 | 5.1e8 | 6.4, 5.4, 5.0 | 635, 752, 816 |
| a slower one, with every stored sample checked | 8 | 3.2e8 | 13.7, 7.3, 6.6, 7.2 | 187, 348, 385, 356 |

**The aim of 600 MB/s on 8 cores was met in one run of three**, and not at all on the slower machine. The first run on
a new machine is slow, because its memory has never been touched. On 32 cores the disk is the limit
([the details](gathering-rows.md)). For each visibility, 48.7 bytes are read from the set, none go through
scratch files, 12.3 are sent and 12.3 are stored. [Many machines](../docs/scaling.md) are measured apart.

## Beside WSClean

    python -m benchmarks.beside_wsclean cored --set dumps=12 --nodes 4 --cores-per-node 2

From a Measurement Set of 1.9e8 visibilities to a FITS image of 4,096 pixels, on the same cores, with
new data and a new cluster each time. WSClean 3.1 uses its wgridder at 1e-6.

| cores | commit | ingest + invert, s | WSClean, s | times as fast | our error | WSClean's |
|---|---|---|---|---|---|---|
| 8, of a busy Xeon | `8522628` | 7.63 + 8.10 | 59.17 | 3.76 | 6.1e-8 | 3.2e-5 |
| | | 7.69 + 7.15 | 57.67 | 3.89 | 7.6e-8 | 6.3e-5 |
| | | 6.75 + 6.58 | 52.39 | 3.93 | 4.1e-8 | 4.0e-5 |
| 16, of the quiet machine | `e8a8bdd` | 4.44 + 3.44 | 28.55 | 3.62 | 3.9e-8 | 1.9e-5 |
| all its 32 | `e8a8bdd` | 6.71 + 3.74 | 23.28 | 2.23 | 5.1e-8 | 9.1e-6 |
| | `682d234` | 4.98 + 3.46 | 25.15 | 2.98 | 6.5e-8 | 7.6e-6 |
| | | 5.38 + 3.25 | 24.72 | 2.86 | 4.6e-8 | 1.0e-5 |

**The aim of 3 times was missed on 32 cores**, where neither command was faster than on 16, and ingest
[kept few cores busy](ingest-on-many-cores.md#still-unexplained). The catalog's server has become
cheaper since, but a repeat at `7d345f1` ran out of time. Ingest is paid once, however many images are made.

## A tiny run

    python -m benchmarks.tiny_run --nodes 4 --cores-per-node 8 --repeats 3

Whole commands, on three clusters on the quiet machine at `bce6124`. The medians were 0.86, 0.98 and 0.85 s
for `invert -o`, and 1.04, 1.05 and 1.21 s for `predict` from that FITS file. The slowest command, a
cluster's first, took 1.33 s.

While another user attacks the service (`python -m benchmarks.hostile --nodes 2 --cores-per-node 2`, on a shared machine),
that invert takes 1.4 s in place of 0.9 s. Cancelling the attacker's endless runs frees their cores in 0.7 s.

## The exchange alone

    python -m benchmarks.exchange --nodes 4 --cores-per-node 4

64 facets x 1,024 subgrids at 8,192 pixels: 65,536 contributions of 72 x 72 bins, 5.4 GB. Times are
from submit to complete, with every FFT and the durable results. Errors were below 1e-7. Each row is of
16 cores of another quiet machine:

| | invert, contributions/s | predict |
|---|---|---|
| `8704d69` | 7,005, 8,158, 8,947 | 9,594, 9,672, 11,204 |
| `bd6daa2` | 10,422, 11,661, 12,074 | 13,900, 13,960, 13,740 |

[The journal](exchange.md#two-more-causes) has what changed between them.

## Beside ducc0 at a3649ad

We go from stored chunks, which the page cache holds, to a durable result. ducc0 0.42 goes from memory to memory, on the same cores,
at its fastest setting within 1e-6. The two took turns for three rounds, at `a3649ad`. This is how many times as fast we were in the
**worst round**, on 8 cores:

| | visibilities, pixels | invert | aim | | predict | aim | |
|---|---|---|---|---|---|---|---|
| `wedge` | 2.0e9, 4,096 | 11.4 | 12 | missed in one round | 9.5, on 3 cores | 10 | missed in one round |
| `standin` | 2.0e9, 8,192 | 7.6 | 10 | **missed** | 5.4 | 6 | **missed** |
| `cored` | 5.1e8, 4,096 | 7.9 | 10 | **missed** | 4.1 | 6 | **missed** |
| `wide` | 2.0e8, 4,096 | 7.0 | 5 | met | 3.4 | 5 | **missed** |
| 4 visibilities a pixel | 1.3e8, 5,632 | 6.7 | 5 | met | 3.9 | 5 | **missed** |
| a snapshot | 1.0e8, 4,096 | 6.1 | 5 | met | 4.1 | 5 | **missed** in two rounds |
| 4 channels | 1.0e8, 2,048 | 3.6 | 5 | **missed** | 3.1 | 5 | **missed** |
| 32 channels | 1.0e8, 2,048 | 3.3 | | | 2.0 | | |

Our errors were 3e-8 to 9e-8, and ducc0's 3.3e-7 to 9.5e-7. Here is every round. "Busy" is the gridders' share of the pass, and "fixed" is
the time before the first unit and after the last, each in its worst round. Memory is the highest peak and the plan's figure, in MiB.

| | | our seconds | ducc0's | times as fast | busy, % | fixed, s | gridder | facet worker |
|---|---|---|---|---|---|---|---|---|
| `wedge` | invert | 8.65, 9.74, 7.86 | 117.9, 111.1, 107.7 | 13.6, 11.4, 13.7 | 87 | 0.6 | 717 / 1,134 | 451 / 1,430 |
| | predict, 3 cores | 15.90, 17.28, 18.03 | 194.7, 182.3, 171.1 | 12.2, 10.5, 9.5 | 71 | 0.5 | 797 / 1,394 | 452 / 1,427 |
| `standin` | invert | 22.04, 24.61, 18.48 | 240.6, 186.6, not finished | 10.9, 7.6 | 91 | 1.8 | 921 / 1,884 | 1,779 / 3,222 |
| | predict | 23.58, 23.88, 21.66 | 127.1, 132.2, 124.8 | 5.4, 5.5, 5.8 | 70 | 1.2 | 968 / 1,866 | 1,930 / 3,157 |
| `cored` | invert | 5.04, 3.89, 3.78 | 39.9, 37.6, 37.3 | 7.9, 9.7, 9.9 | 82 | 0.7 | 724 / 1,359 | 683 / 1,592 |
| | predict | 4.30, 4.11, 5.39 | 20.7, 24.4, 22.1 | 4.8, 5.9, 4.1 | 63 | 0.5 | 733 / 1,359 | 645 / 1,592 |
| `wide` | invert | 19.17, 18.27, 19.67 | 145.2, 149.1, 137.9 | 7.6, 8.2, 7.0 | 78 | 4.7 | 891 / 1,884 | 2,581 / 3,419 |
| | predict | 17.63, 15.64, 17.33 | 60.0, 62.0, 64.8 | 3.4, 4.0, 3.7 | 91 | 0.8 | 857 / 1,860 | 2,574 / 3,458 |
| 4 a pixel | invert | 3.98, 4.17, 4.03 | 27.9, 28.1, 27.2 | 7.0, 6.7, 6.8 | 79 | 0.7 | 749 / 1,334 | 986 / 2,068 |
| | predict | 4.57, 4.33, 3.94 | 19.7, 16.7, 18.0 | 4.3, 3.9, 4.6 | 78 | 0.5 | 778 / 1,334 | 1,040 / 2,068 |
| a snapshot | invert | 1.89, 2.06, 1.82 | 11.9, 12.6, 12.3 | 6.3, 6.1, 6.7 | 66 | 0.6 | 531 / 919 | 724 / 1,582 |
| | predict | 2.15, 1.58, 1.99 | 8.7, 8.6, 8.9 | 4.1, 5.4, 4.5 | 65 | 0.6 | 532 / 919 | 619 / 1,582 |
| 4 channels | invert | 6.25, 6.65, 6.01 | 26.6, 23.8, 27.0 | 4.3, 3.6, 4.5 | 86 | 0.6 | 770 / 1,121 | 286 / 1,185 |
| | predict | 6.33, 5.40, 5.49 | 19.3, 17.5, 18.8 | 3.1, 3.2, 3.4 | 86 | 0.5 | 736 / 1,121 | 293 / 1,185 |
| 32 channels | invert | 5.08, 4.74, 4.79 | 19.9, 16.8, 15.6 | 3.9, 3.5, 3.3 | 88 | 0.5 | 745 / 1,122 | 287 / 1,182 |
| | predict | 4.09, 4.36, 3.48 | 8.9, 8.5, 8.6 | 2.2, 2.0, 2.5 | 87 | 0.4 | 763 / 1,122 | 310 / 1,182 |

- Up to four of these ran at once, each on its own cores, so both programs shared the memory's bandwidth with others.
- A time limit ended `standin`'s invert during ducc0's third round, so it has only two ratios.
- `wedge` is predicted on 3 cores, because 8 would write faster than the disk can.
- ducc0 predicts in single precision with an epsilon of 4e-6. It inverts with sums in double, at 4e-6, or 2e-6 for `wide`.
  Those come from [a search on a smaller `standin`](baseline.md), which was not repeated for each shape.

### On 32 cores

Four nodes of 8 cores, with nothing else on the machine. This is **one round** each, at `9f2ed07`. Time limits ended `wedge` and `standin`
before the figures that are missing.

| | | our seconds | visibilities/s | ducc0's seconds | times as fast | busy, % |
|---|---|---|---|---|---|---|
| `wedge` | invert | 4.40 | 4.6e8 | 49.9 | 11.3 | 81 |
| | predict | 11.03 | 1.8e8 | not measured | | 20 |
| `standin` | invert | 9.70 | 2.1e8 | not measured | | 87 |
| | predict | not measured | | | | |
| `cored` | invert | 2.07 | 2.5e8 | 14.1 | 6.8 | 76 |
| | predict | 2.61 | 2.0e8 | 7.9 | 3.0 | 47 |

Both predicts wrote about 1.5 GB/s, which is all that the disk takes. The inverts are only about twice as fast as on 8 cores. ducc0 gains 2.2 to 2.7 times,
so part of that is the machine, whose processors may be hyperthreads.

## Against earlier versions

This is the main job on 32 cores, with the latest code (`d32fd0f`) and `748e812` taking turns. Every answer was checked, and errors were at most 8e-8.

| seconds | `748e812` | `d32fd0f` | by the medians |
|---|---|---|---|
| invert | 21.9, 22.3, 18.2 | 12.5, 10.7, 11.9 | 1.8 times as fast |
| predict | 26.8, 23.5, 19.4 | 13.8, 11.8, 20.2 | 1.7 times as fast |

The last predict was slower than the earlier code's best, with its gridders busy for only 40% of it; we did not find out why. The host was busier during
the first three of the six runs, two of which were the earlier code's. Among the last three alone, inverts gain 1.5 to 1.7 times, and predicts 0.96 to 1.65.

`748e812` spread every sample in three dimensions, and its simulator sorted all the rows together, which favours it.
No shape has become slower. These are seconds on 8 cores, one run each, with exact counts but no check against a reference.

| | invert, `748e812` | `7c98706` | predict, `748e812` | `7c98706` |
|---|---|---|---|---|
| `standin` | 48.5 | 26.6 | 49.8 | 30.3 |
| `cored` | 6.5 | 4.4 | 8.1 | 7.0 |
| `wide` | 24.0 | 19.0 | 29.6 | 21.6 |
| 4 visibilities a pixel | 8.2 | 5.5 | 9.2 | 6.1 |
| a snapshot | 3.3 | 1.8 | 7.9 | 1.9 |
| 4 channels | 8.5 | 5.5 | 9.3 | 5.5 |
| 32 channels | 5.1 | 4.6 | 6.3 | 4.1 |

Three ran at once on different cores and shared the disk, which slowed some predicts.

[The baseline](baseline.md), `a0e91b4`, inverted `standin` on 8 cores in 71.2 s, in one unchecked run on another VM of the same kind.
The three rounds beside ducc0 above are 2.9 to 3.9 times as fast. Its predict was not timed again.

## Beside WSClean at 7c98706

This goes from a Measurement Set of `cored` in the page cache (5.1e8 visibilities, 25 GB) to a FITS image of 4,096 pixels.
We run `skyfacet ingest` and `skyfacet invert -o` as whole commands, on a new cluster that is already up. WSClean 3.1 uses its wgridder at 1e-6.
The aim of 5 times was met, at `7c98706`.

| cores | ingest + invert, s | WSClean, s | times as fast | our error | WSClean's |
|---|---|---|---|---|---|
| 8 | 6.04 + 4.02, 7.45 + 4.74, 5.93 + 4.07 | 90.6, 91.8, 90.3 | 9.0, **7.5**, 9.0 | 5e-8 | 8e-5 |
| 32 | 6.86 + 2.99, 6.35 + 3.79, 5.22 + 3.02 | 62.0, 65.7, not finished | **6.3**, 6.5 | 5e-8 | 2e-5 |

A time limit ended the third round on 32 cores before its image was checked. Ingest is paid once, however many images are made.
