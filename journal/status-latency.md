# Why status calls were slow

**Problem.** With [forty users](sharing.md) on 28 cores, the slowest 1% of status calls took 263 to
349 ms, against an aim of 200, and a listing over half a second. Nobody had profiled it.

Unless it says otherwise, each figure is from a harsher setting: the same users and one API process
for each node, with the cluster on 4 cores and the askers on those and 2 more, of a busy machine.

    python -m benchmarks.sharing standin --set dumps=8 --set size=2048 --nodes 2 --cores-per-node 2 --seconds 20

## Where the time went

Profiles of the APIs showed no hot spot, and neither used half a core. But the process that serves
SQLite used 0.44 of one. A probe from outside then showed that **one read of the catalog took 40 ms**
under this load (95%: 86 ms), where it takes 1 ms at rest. A status made up to three reads in a row,
and a listing four, with another for each running run.

The server started a thread for each call, and each call was a new connection. That is a dozen system
calls on either side. Each gives up the GIL, and on busy cores the thread that gets it next may itself
be waiting for a core. [That price](catalog-backends.md) had been measured only at rest.

| option | verdict |
|---|---|
| cache statuses for a moment | two nodes could show progress going back, and a pause would not show at once. Not built |
| clients read SQLite's file, and only commit by the socket | 0.01 ms, but a paused reader stops the log from being reset. Not built |
| plan in another process | more memory for each API, and a chunk table to hand over. Not built: a shorter turn at the GIL did enough |
| **one event loop serves the catalog, on lasting connections** | a read takes 0.9 ms under the load (95%: 5), and a commit 3.9 instead of 45 |
| **a status is one read**, `get_many` | run, live figures and standing, as of one moment. It helps etcd as much |
| **a listing keeps each run's JSON** | it still reads which runs there are, and every record that can change, so it is never stale |

| status calls, ms | median | 99% | listings' median |
|---|---|---|---|
| before | 113, 151 | 571, 740 | 667, 794 |
| those three | 14, 11 | 175, 193 | 58, 42 |
| and a turn at the GIL of 0.5 ms instead of 5, with `gc.freeze()` | 10 | 106 | 44 |
| and the askers on 2 cores of their own | 13 | 117 | 50 |

The last two settings were not measured apart. They helped most in the first 4 s, when everyone's runs
are planned at once: 296 ms became 110. I expected much of the tail to be the askers' own, since forty
threads share a GIL. Cores of their own changed nothing, and the aim was met with that GIL still
counted, so **the benchmark's load and measure were left as they were**.

## etcd

It missed at first, with 284 ms. Each listing fetched 200 ended runs through the JSON gateway, and each
scan began with a read to find a live member. Now a listing asks for their `versions` alone, and fetches
only those that are new to it. A scan is first tried with a get's short timeout, and looks for a member
only if that fails, so during an outage it gives up 1.5 s later than it did. The first change alone
took listings from 197 ms to 117, and left the slowest status calls at 309.

A call costs 1.4 ms of CPU in httpx, 0.9 in urllib3 and 0.5 in `http.client`. That seemed too little for
changing a client whose failures the fault campaigns have tried.

## Before and after

`81b8b8f` and `9194df2` in turn. Every run was complete and within 8e-8. etcd's three members shared the
six cores.

| | before | after | etcd, before | after |
|---|---|---|---|---|
| status calls: median, ms | 121, 100, 90 | 10, 9, 8 | 58, 70 | 27, 21 |
| **99%** | 362, 506, 401 | **100, 42, 64** | 684, 756 | **206, 184** |
| worst | 428, 626, 583 | 457, 225, 223 | 982, 1,040 | 294, 330 |
| listings: median | 662, 556, 547 | 34, 28, 25 | 298, 435 | 120, 75 |
| 99% | 1,263, 1,300, 918 | 211, 203, 139 | 2,254, 2,439 | 566, 367 |
| runs done | 108, 111, 118 | 138, 154, 163 | 95, 92 | 115, 130 |
| light users' runs: median, s | 3.7, 3.4, 2.9 | 1.2, 1.2, 1.0 | 4.3, 4.6 | 2.8, 1.8 |
| busy users' runs | 16, 17, 11 | 11, 10, 9 | 12, 11 | 22, 14 |

With etcd the aim is only just reached on so few cores, and was missed once. etcd, the APIs and the
coordinator then want over two cores between them. With 6 gridders on the 6 cores it was 506 ms, before
scans were made one request. Listing *all* 5,000 runs still takes 1.2 to 2 s.

In five early runs on SQLite, the busy users' runs took 26 to 37 s, against 20 and 23 for the old code.
The machine's load average was then 42 to 147. It did not recur in the pairs above, and I found no cause.

### On the quiet machine

    python -m benchmarks.sharing standin --set dumps=40 --nodes 4 --cores-per-node 7 --seconds 25 [--etcd]

The setting of the problem. The runs at `fc8722b` were in the order SQLite, etcd, SQLite, and were not
alternated with the old code, whose figures are the earlier ones. Every answer was within 8e-8.

| | `cfaadaa`, three runs | `fc8722b` | with etcd |
|---|---|---|---|
| status calls: median, ms | 79 to 97 | 7.9, 8.7 | 15.8 |
| **99%** | 263 to 349 | **37, 40** | **57** |
| worst | | 136, 130 | 132 |
| listings: median | 558 to 774 | 38, 46 | 86 |
| 99% | 1,041 to 1,349 | 113, 139 | 238 |
| runs done | 160 to 188 | 308, 285 | 208 |
| light users' runs: median, s | 1.3 to 2.0 | 0.7, 0.8 | 1.5 |
| busy users' runs | 4.7 to 6.6 | 3.4, 4.2 | 7.4 |
| the two large runs | 32 to 39 | 32, 35 | 33 |

Two fault campaigns on the new code found no violation: seed 7 with 14 faults on `up`, and seed 8 with
12 on etcd, its network, the API and the coordinator.

## The fixed seconds of a run

Medians in ms, on 2 nodes of 3 cores, `81b8b8f` against `9194df2`. The tiny run has 128 pixels, and
`cored` 2 dumps. The machine's speed varied by a third from minute to minute.

| | tiny, before | after | `cored`, before | after |
|---|---|---|---|---|
| from the call until the plan is stored | 35, 35 | 29 | 87 | 81 |
| until the coordinator has started it | 32, 34 | 20 | 47 | 20 |
| from the last unit until the manifest is stored | 36, 34 | 39 | 209 | 201 |
| commits | 6, 6 | 7 | 7 | 6 |
| until `wait` hears | 19, 23 | 21 | 27 | 18 |
| all but the streaming | 127, 135 | 111 | 366 | 327 |

- **Planning** cut the units for a guessed layout, chose a layout, and cut them again, even if the guess
  was right. For 32 gridders, `cored` now takes 49 ms instead of 80, and `standin` 76 instead of 116,
  with the same plans byte for byte. `wide`'s guess is wrong, so it gains little.
- **The coordinator** read an empty queue every 50 ms. It now does so as often as every 10, if the read
  is cheap. With the cheaper server, the two still use 0.1 of a core when idle.
- **`wait`** could hear 8 ms sooner by asking every 10 ms, but that would double the calls of every short
  run. It was left alone.
- The rest is work. Of `cored`'s finish, 30 ms deliver the last unit, 140 to 200 fold, write and read
  back the facets, 10 free the workers and 4 store the manifest.
