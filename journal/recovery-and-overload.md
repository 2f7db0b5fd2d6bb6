# What faults, slow workers, checkpoints and overload cost

Every answer below was checked, and the worst error was 3e-7. Input was generated as it streamed.
Unless it says otherwise, a figure comes from a 32-core machine that others were using heavily, so
the load average is given. The same pass varied about twofold in speed there.

## Losing a node

    python -m benchmarks.recovery standin --set size=1024 --set density_ratio=2 --set dumps=48 --set extended=0 --nodes 6

Six one-core nodes and three etcd members, in network namespaces, shared four cores at raised
priority. So the rate can return to 100% here, whereas six real nodes less one would reach 83%.
The fault struck at 40% of an invert, 15 to 39 s in. "Split" is cut off from the other nodes only.

**Streaming** is the seconds until the node's facets have new homes and the next 10 s grid at 80% of
the rate before. That counts replayed units. **Caught up** is when the lost work had been redone.

| | streaming, first series | second | predict | caught up, first | second |
|---|---|---|---|---|---|
| worker killed | 4 | 3 | 4 | 28 | 12 |
| worker paused | 19 | 9 | 9 | 30 | 12 |
| worker cut off | 18 | 9 | 10 | 19 | 23 |
| worker split | 18 | **34, a miss** | | 22 | 36 |
| head killed | 25 | 33 | 26 | 44 | 52 |
| head paused | 23 | 46 | 24 | 44 | 62 |
| head cut off | 51 | 50 | 28 | 55 | 45 |
| head split | spoilt | 59 | | | 74 |
| load | 46 to 254 | 49 to 80 | 189 to 352 | | |

- No checkpoint had been written, so all of the lost facets' work was replayed. A replayed unit costs
  the same for one facet as for all, so **catching up takes about as long as has passed since the
  checkpoint: up to 300 s by default**, and 150 s on average. A predict loses only units under way.
- Between the series we mended a wait of 10 s for the facet worker of a node that had left. After the
  head is lost, the next coordinator still waits that long for the old head's worker.
- The miss is not explained. The rate wandered between 43% and 90% for 35 s. The first series' last
  cluster, whose folder we had deleted by mistake, was still running on the same cores.
- An earlier try at ordinary priority never got back to 80% of its rate after a worker was killed,
  while the load rose from 71 to 162. That is why the priority was raised.
- Our first measure was too kind. On `standin` the first units are sparse, so the rate in
  visibilities doubled by itself. And `live.streamed` was a mean over facets, which hid a whole replay
  behind a small dip. It now counts only units that are in every facet.

## One facet worker at a tenth of its speed

A worker that just keeps up with the stream is never found by its effect on the stream, but takes
long to finish: 7.6 and 9.6 s against 1.7 (16 nodes on 8 cores, load 81). Hurrying the finish cannot
work, because the facet exists only there, and saving it needs the same FFTs. So it must be found
early. Each facet worker now times a fixed task of 18 ms every 3 s, and loses its facets if it is 4
times slower than the median three times running. We rejected, without building them, timing pings
(which measures distance) and timing the real work (too little of it early in an invert).

    python -m benchmarks.slowdown standin --set extended=0 --slow-after 0 0.5 --gridder-memory 1GiB --facet-memory 2GiB

At 67b12bb, on 16 one-core nodes, on a 32-core machine that ran nothing but the invert's cluster and
the predict's, side by side. The worker was stopped for 90 ms of every 100.

| | undisturbed, s | slow from the start | slow from half way |
|---|---|---|---|
| invert | 58.3, 55.9, 48.7 | -5.0%, -3.2%, +0.6% | -3.7%, -4.6%, -4.1% |
| predict | 47.0, 48.2, 41.4 | +3.1%, +9.6%, +6.6% | +8.0%, -1.1%, +8.0% |

The gains are not real. The undisturbed pass came first, on cold workers, and the two clusters slowed
each other, so allow several points. The passes were also a little under the minute that we aimed for.
With 1 worker in 4 and passes of 30 s (load about 60, once each), invert took 13% and 3% more, and
predict 3% more and 13% less. Before the probe, passes of 15 s had taken 44% and 64% more.

Probes raise false alarms: a sound worker's facet was moved in 3 of those 21 passes. On four nodes
one move seemed to lead to the next, so probes may now relieve only a quarter of the workers. They
need four workers or more. A worker that slows down in the last tenth of a pass is not moved.

## Checkpoints

No pass here lasted the default 300 s, so the cost at that interval is scaled from short ones.

| | every | added to the pass | scaled to 300 s |
|---|---|---|---|
| 4 nodes, 4,096 pixels, 22 s, load 37 to 67 | 5 s | +12.3%, +2.5%, -4.0%, +14.5% | at most 0.3% |
| 16 nodes on 8 cores, 8,192 pixels, 86 s, one copy, load 76 | 10 s | +40% | 1.4% |

The three trials on the quiet machine are void: they came out 20 to 25% *faster*, because the
predict's cluster had finished by then. Larger facets, and more w-planes, cost more.

**Starvation.** A run of 2.5e8 visibilities at 8,192 pixels had shown no durable progress 25 s after a
restart. On four cores its first units take 11 to 17 s, and progress appeared as soon as they were in,
so checkpoints were not starved. The stream could be: with an interval of 2 s a worker did nothing but
fold. It now rests for twice as long as each checkpoint took. Side by side, once, that gave 25
checkpoints and 83 s, against 76 and 92 s, with durable progress about 15 points behind instead of 5.

**Two copies.** Progress cannot be taken back, so one damaged checkpoint made it overstate. Reading a
checkpoint back does nothing about later damage, and keeping the previous one helps only if progress
lags by a whole interval. A second copy costs a write but no fold.

## Overload

    python -m benchmarks.overload standin --set antennas=100 --set channels=256 --set dumps=6 --set size=256 --set field=2 --nodes 1 --cores-per-node 4 --gridder-memory 640MiB --facet-memory 640MiB

Capacity was 0.71 runs/s. Forty users offered 451 runs in 60 s, and each ingested an observation, 8
chunks at a time, and then insisted on one more run. All 249 accepted runs were complete after 373 s.
All 259 refusals were 429 with `Retry-After`. No process was lost. Peaks in MiB, against budgets: API
127 of 1,068, gridder 202 of 640, facet worker 145 of 640, and the head, coordinator, supervisor and
raylet at most 137 of 300. Only runs are offered at a set rate: uploads go as fast as they are taken.

On two nodes, with larger observations and 6 s of offers, all 112 accepted runs completed too, with
similar peaks. They took 238 s with the 40 ingests, where 1.5 runs/s would suggest 75 s without them;
we did not find out how much of that was the ingests, and how much other users of the machine.
Neither trial came near the API's budget for uploads; [another did](api-back-pressure.md).

An earlier, larger trial was cut off by our own limit of 600 s, with 326 of its 378 runs complete and
the load above 250, so it has no verdict.

## Left undone

Nothing collects the objects of an ingest whose abandonment crashed. They waste space, and nothing
reads them. Crashing facet workers, interrupted uploads and the miss above were [taken up later](loose-ends.md).
