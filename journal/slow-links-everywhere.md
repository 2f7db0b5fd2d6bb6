# Runs on a site whose links are all slow

## The problem

On 38 machines with every link at 200 Mbit/s, an invert had saved 4% after 457 s: [the bug](bugs/slow-links-everywhere-stop-a-run.md). `python -m tests.faults.slow_site` shows it on one machine.
Five network namespaces each have an OSD and a node with two gridders, the code is 2+2, and there are 25 million visibilities. At 20 Mbit/s each gridder has less than a third of what it had on the 38.

Every rule that finds a sick machine took slow for dead, and most answered by sending more.

| rule | what it did on full links | what it does now |
|---|---|---|
| timing the OSDs | Each storage machine sent its peers 2 MiB a second, which is most of such a link. It was found last, by counting each process's bytes | The probes halve while even the quickest is slow |
| timing a node's link | Every probe was slow, so every node was examined again and again, with 32 MB each time. Abandoned exchanges were still sent | The second probe also times two other nodes. If they are slow too there is no examination, and probes become up to 64 times rarer |
| a worker's ping of its peer | It waited behind the peer's own replies, so the peer was called unreachable, and its facets moved | It waits for as long as the kernel receives bytes from that peer |
| the laggard | One window of 4 s held about one delivery, so chance chose a host | The window lasts for three of a unit's usual waits |
| the slow processor | A busy node was compared with its peers' latest probes, which might be idle ones | It is compared with each peer's slowest of three |
| a node without the store | It was dismissed if most others' checks had passed, however barely | Those must also have taken under a second |
| the coordinator's pings | Five lost packets in a row silence a connection for over 6 s | A lone packet is sent six times before TCP's waits begin to double |
| a unit's deadline | It ran out while the unit was reading | It moves on while the gridder's reads are answered |
| the usual time of a request | It followed a slowing only after 24 slow requests | A slow one outdates all that ended before it began |
| Ceph's 20 s | One stripe of 8 MiB could never arrive in time | Stripes shrink, to 512 KiB at least |
| reads in flight | Nothing limited them | A gridder's reads wait while those under way need over a second. If requests time out on a quarter of the nodes, the cluster's units are halved (`scheduler/overload.py`) |
| a checkpoint that timed out | It was repeated beside the same stream | Its pass hands out no units during its first three repeats |

## Measurements

Each is one run, with the whole site on four cores that also ran tests. "Needs" is the time in which the fullest link carries what it carried with no cap. The capped invert also saves a checkpoint every 20 s, which the uncapped one is too short for.
By a mistake in the campaign, the inverts marked * read from the nodes' caches, which the uncapped one did not. They can be compared only with each other.

| code | job | Mbit/s | seconds | needs | bytes, over the usual | timeouts | facets moved |
|---|---|---|---|---|---|---|---|
| the release | invert* | 20 | stopped at 309, with nothing saved | | 4.7 | 158 | 6 |
| all but the first and the last two rows above | invert* | 20 | 141, with no checkpoint | | 2.0 | 9 | 0 |
| and a checkpoint goes first | invert* | 20 | 122, with two | | 1.7 | 17 | 0 |
| | predict | 20 | 403, of which submitting 130 | 77 | 6.1 | 103 | 0 |
| and the window of units | predict | 20 | 312, of which submitting 41 | 76 | 4.6 | 33 | 1 |
| and smaller probes of OSDs: all of it | invert* | 20 | 41 | | 0.45 | 0 | 0 |
| | invert | 20 | 169, with five checkpoints | 82 | 2.0 | 23 | 0 |
| | predict | 20 | 180 | 66 | 1.9 | 11 | 0 |
| | ingest | 20 | stopped at about 260, unfinished | 90 | | | |
| | invert | 200 | 17 | 8 | 1.5 | 0 | 0 |
| | predict | 200 | 14 | 7 | 1.0 | 0 | 0 |
| | ingest | 200 | 31 | 9 | 1.3 | 0 | 0 |

No worker was retired in any. The last inverts, and the predict of 403 s, were within 1e-6 of the uncapped ones. The other predicts' campaigns were stopped before that check.

## Tried in vain

**A longer deadline in Ceph while it answers late.** That would keep work that is now discarded. But librados 16 reads `rados_osd_op_timeout` only as it connects: a request to paused OSDs failed after the old 2 s, although 8 had been set. The predict was no better, and the change was removed.
A second connection with a longer deadline would be opened by thousands of processes after each loss of a machine. Asynchronous requests that we cancel ourselves are the way, and are untried.

## What it costs

- A slow processor is found more seldom while its peers are busy, and a laggard later.
- A node that alone lacks the store is dismissed up to 30 s later, if the store has just been slow for most.
- A short outage of the store can halve the window. That leaves each gridder one unit in place of two, for a minute.
- No limit on a dead machine's silence has changed.

## What is left

- An ingest at 20 Mbit/s, straight after one on quick links, kept timing out in Ceph. The cause was not traced. Neither the window of units nor the turns of reads apply to the API.
- The aim is 1.3 times the usual bytes, in twice the time that the links need. The table shows what misses it. A request that times out still costs its whole unit or checkpoint, and slow units are repeated as if their gridders were at fault.
- The OSDs' leases wait behind their data, so groups turn "laggy" and hold up reads. Ceph's settings are unchanged, since longer leases delay the recovery from a dead machine. No OSD was marked down here, so the 41 reports on the 38 machines are not reproduced.
- The workers of one node whose link alone is slow are still retired, and not moved, since a replay is quicker than a checkpoint through that link.
- A facet's save is given up after ten minutes and a second for each MB, even while it is moving.
- The trial on separate machines has not been repeated.
