# What the rehearsal left out, and a benchmark of the true passes

## The problem

The next designs aim at the exchange, the arithmetic and the disks, and are judged by the rehearsal. It charged nothing for three things that they change, and no standing benchmark timed the passes that users queue.

## The rehearsal

| cost | how it is charged | not chosen |
|---|---|---|
| filling the caches | Each chunk that a node fetches is also written to its disk, at the CPU cost of a read from the cache, which was not measured apart | charging a cube's scratch too, which is not cached |
| racks' uplinks | Every transfer also queues at its rack's uplink, for the share of the nodes that lie in other racks | following each transfer to its peer. The store's peers are not modelled, and copies of a model are spread over racks on purpose |
| the read for suspected lines | The recorded solves are given a narrow suspect, so the real workflow asks for the read | recording the run again, which might not suspect anything |

The self-calibration on 500 nodes went from 5.8 hours to 6.9. The added read is 0.7 of that. The rest was not separated from the solver's wider sums, or from the load on the machine.
The busiest uplink alone would need 1.4 hours, and the disks 2.5, which is as much as the cores. So the disks are already level with the arithmetic, though the facet workers still set the pace, at 6.3 hours.

## `benchmarks.true_pass`

A prototype built each kind of pass by hand, and added them up by a fixed schedule. That would go stale with the first change of schedule. The benchmark instead takes the real workflow to its end, with the rehearsal's recorded statistics, and times the last step of each kind.

Its first figure was half of what we expected, and we suspected its stand-in model. The cause was in the product: [the true run had lost its spectrum](bugs/overlaps-cost-the-true-run-its-spectrum.md).

Its roofline counts only the transform's multiply-adds. The count for rows and rays is too high, since that stage runs up to twice as fast as it allows, so read the towers' line by itself.

## The whole run

These are nanoseconds for each visibility, from `--units 8` on three cores of a crowded Emerald Rapids. Each is one run, and they were an hour apart, with more load on the later one. The unchanged PSF took 30.3 and 29.8.

| pass | ed3e8ad10: its reads | ns | with the new kernels and [deltas](deltas.md): its reads | ns |
|---|---|---|---|---|
| density | 2 | 3.7 | 2 | 4.5 |
| thinned, of the PSF and the survey | 0.03 | 151 | 0.03 | 185 |
| thinned, with a model | 0.13 | 647 | 0.14 | 430 |
| PSF | 1 | 30 | 1 | 30 |
| full, that also solves | 2 | 159 | | |
| full, that only images | 1 | 122 | 1 | 102 |
| delta, at a tolerance of 1e-5 | | | 2 | 55 |
| the whole run | | 563 | | 316 |

That is 1.8 times as fast, where the aim was twice. The benchmark printed 371, for the three deltas that its schedule then had.
The recorded statistics give its last thinned passes a tolerance of 2e-4 or 1e-5, so they gain less than [the coarsest kernel does](coarse-kernels.md). Side by side, the exact pass took 141 and 98 ns.

With [thin lattices](thin-lattices.md) and a schedule of one delta, the whole run takes 206 ns. That is one run at 77280fb9a on four cores, with screens turned off. Its density took 4.0 ns, its PSF 20, its exact read 73 and its delta 41. The thinned and the wider passes add up to 64.
The machine was quieter: the code whose read and delta had taken 102 and 55 now took 83 and 45. So that code's whole run would now be about 260, and not 316.
