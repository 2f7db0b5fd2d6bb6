# Calls to workers over streams

**Problem.** In the rehearsal nearly every pass waited for its busiest facet worker, which makes one call for each unit. Between namespaces with TLS, a call through Ray cost each end
1.5 ms and 2 ns a byte, and one process served 0.28 GB/s at most. On 500 nodes a predict took 1.25 hours against a roofline of 0.34. A new coordinator also had to ask Ray's new head
for every worker, and on 1,000 nodes a lost leader stopped all work for 40 s.

The protocol of pulls, ledgers, logs and commits is unchanged. Only what carries the calls is new. Ray still lists the nodes and starts the processes.

## Choosing a transport

These are single runs of `benchmarks/transports.py`, which is in ca3b5aad7, on two cores of a crowded Xeon with AVX-512. Each had one connection between namespaces, 16 calls in flight,
and replies of 1 KiB or 4 MiB. Allow 25%. The last three rows share our framing and threads, and differ only in the channel.

| transport | ms a call: caller, host | ns a byte: caller, host | GB/s | |
|---|---|---|---|---|
| gRPC 1.86, with mutual TLS | 0.33, 0.43 | 1.52, 1.54 | 0.54 | copies every array into and out of `bytes`, and needs a port for each worker |
| ZeroMQ, with CURVE | 0.06, 0.07 | 1.38, 1.56 | 0.56 | not TLS. It had no pool of threads here, which flatters its calls |
| nng, with TLS | | | | stopped with a "cryptographic error" on our certificates; we did not find out why |
| the standard library's `ssl`, in a Python loop over records | 0.18, 0.25 | 1.05 to 1.12, 1.09 to 1.15 | 0.8 | the system's OpenSSL 3.0 encrypts 3.1 GB/s |
| **pyOpenSSL, in a native loop over records** | 0.18, 0.24 | 0.66, 1.10 to 1.17 | 0.7 | its own OpenSSL encrypts about 10 GB/s |
| no TLS, which is the floor | 0.16, 0.22 | 0.20 to 0.27, 0.35 to 0.38 | 2.1 to 2.4 | |

The kernel's TLS was not tried, since this kernel lacks it. An earlier prototype with its own AES-GCM records took 0.67 ns, and was ruled out as cryptography of our own.

**We expected 0.3 ns a byte from the native loop, and were wrong.** The cipher is only 12% of the profile. Half is the kernel, and a sixth is OpenSSL's copy into or out of each record.
The sender also pays for the whole of a virtual link, which a real card would spare it. OpenSSL makes one `write` and two `read`s for each record of 16 KiB, and the binding offers no way to buffer them.
So on an idle host the native loop gains little over the standard library. It was kept because it takes no GIL: a Python loop would wait for that 256 times in a reply of 4 MiB, beside threads that compute. We did not time the standard library under such contention.
The price is one private attribute of pyOpenSSL, `Connection._ssl`, which `tests/runtime/test_streams.py` would notice losing.

| change, by itself | gain |
|---|---|
| waking the receiver only for 512 KiB of a long message (`SO_RCVLOWAT`) | the caller's 0.95 ns a byte became 0.66 |
| CUBIC in place of BBR, which was this machine's default, and paces a mostly idle connection as a slow one | 128 KiB replies from 0.09 to 0.30 GB/s, and 1 MiB from 0.66 to 1.2 |
| one curve, and not sending the authority's certificate | a first contact from 1.9 ms of the host to 1.5 |
| up to four threads for a process's sockets | not timed alone. With them one host used 1.7 cores, and served 1.5 GB/s on three cores that it shared with its caller |
| batches of the model as large as a credit, since nothing is copied | a quarter fewer calls, by arithmetic |

## One port for each node

A site's firewall opens its cores plus 19 ports, and Ray takes one of those for each worker.

| option | |
|---|---|
| a second port for each worker | does not fit beyond about five cores, and a wider range would break sites that followed the guide |
| all workers share one port by `SO_REUSEPORT`, and forward to each other | a paused worker would stall its neighbours' callers |
| a proxy on each node | copies every byte twice more, in one process |
| **a router that passes the socket itself to the worker** | it reads 32 bytes and is done. A paused supervisor delays only new connections |

The router's address is known before a worker starts, so it is part of the worker's name. Rosters, offers and lists of hosts thus carry addresses with no new field, and nothing is looked up.
That removed [a whole class of fault](bugs/ray-forgets-a-surviving-worker.md). A worker listens only on a Unix socket, whose name and greetings are derived from the secret and its own name.
The name includes its raylet's random id, because two copies of one home have the same secret and would count their workers alike.

**We first used abstract sockets**, which need no folder and no tidying, and checked the peer's user (ca3b5aad7). The test of strangers forbids any socket that another user can even connect to, and we had not run it.
They are now files in each node's private folder. So two `skyfacet node`s on one machine call each other through their routers.

Callers on the same node, or in one local cluster, connect to that socket directly, without TLS, at 0.26 to 0.30 ns a byte. So the shared-memory path, which still paid for a call through Ray, was deleted.

## Peers that do not read

A reply that the socket does not take stays in the worker's memory, uncopied. Each pool of threads stops beginning a link's calls at 4 MiB unsent, and all calls at 64 MiB.
The second limit alone would let a lost rack stop a host. So while calls wait for it, links whose replies are 2 s old are closed, oldest first.
Closing only those that make no progress was considered, but a node with a slow link would then hold the room for ever. A caller that was merely paused finds its connection closed, so a peer's call is made once more before anyone is blamed.
That also covers a connection that died in a partition long ago. A ping that fails is not repeated, so finding a real cut takes no longer than it did.

## A new leader

Calls need no head, so a new coordinator takes the raylets from the rosters, adopts the workers, and attaches to Ray beside that. Its heartbeat still waits for the head, since the supervisor takes it as proof that the head is up.
Tests stop the new head: a real pass goes on, and a simulated run completes. **This was not timed on a large cluster.** What is left there is the election, the coordinator's start, and one handshake with each worker.

## The coordinator

On 500 nodes, a profile of a thinned residual gave 15% to offers and their answers, 13% to sending calls, and 26% to the ticks, of which 6% timed the running units.

- **Parcels.** Among over 32 hosts, the units of one tick that go to the same shards are encoded and handed out together, and answers come back as arrays.
  The prototype also answered by the parcel. We did not, because one silent gridder would then have filled 31 others' outboxes.
- **Fewer units.** With a serial cost c for each unit and total work W, a pass ends soonest if units last about the root of cW. No unit is cut shorter than that beyond 200 gridders.
- The running units are timed at most 4,000 a second.

**The arrays first made things worse.** A finishing shard looked at every unit in the outboxes, and an array's row costs ten times a set's look-up. On 1,000 nodes that loop took 37% of the coordinator, until it too became one operation on arrays.

| a thinned invert and survey, estimated | units | the coordinator needs, s | the pass, s |
|---|---|---|---|
| 500 nodes, with streams for the workers, but Ray's cost for the coordinator | 27,067 | 77 | 99 |
| with the coordinator's cheaper calls, fewer units and parcels, and coarser kernels | 20,553 | 56 | 88 |
| 1,000 nodes, with the slow loop | 32,368 | 56 to 81 | 64 to 87 |
| without it | 32,368 | 59 | 71 |

The two figures with the slow loop are the same code on a busier and a quieter machine, so the last two rows do not show a gain. Only the profile does. We did not rehearse parcels or fewer units each by itself.

## The rehearsal

`python -m benchmarks.calls` gave these on three cores of the same crowded machine, in single runs.

| | ms a call in a burst: caller, host | alone | ns a byte | GB/s |
|---|---|---|---|---|
| 64 connections with TLS | 0.24, 0.30 | 0.42, 0.42 | 0.55, 1.04 | 1.53 |
| 4,000, while BBR still paced them | 0.16, 0.19 | 0.51, 0.51 | 0.71, 1.06 | 1.40 |
| on one node | 0.16, 0.21 | 0.42, 0.43 | 0.26, 0.30 | 3.96 |

A connection holds 35 to 45 kB. The aim was 0.4 ms and 0.8 ns, which the host misses for bytes, and both ends for lone calls.

| the rehearsal charges | from |
|---|---|
| 1 ms a call between workers, at each end | a lone call, doubled as Ray's was [for a real network](selfcal-on-32-machines.md#why-the-rehearsal-was-too-hopeful) |
| 1 ns a byte at each end, over 1.7 cores of a host | the dearer end, and the cores that one host used |
| 0.24 ms of the coordinator's loop, and 0.7 ms of other threads | a call in a burst, and the rest of a doubled lone one |
| 0.8 ms for a coordinator's handshake | half of a first contact's 1.5 ms, since OpenSSL's half of the profile needs no GIL. It was not timed alone |
| 10 s until a new coordinator runs | the most that a small cluster [lost to a frozen leader](five-hundred-machines.md) |

With the same plan and units, the transport alone takes a thinned residual on 500 nodes from 637 s to between 245 and 254, and its busiest host from 625 s to 171. A predict goes from 1.25 hours to 0.45.
With one read, three deltas and coarse kernels too, the self-calibration took 3.57 hours there. Its passes were as follows. They took the units' costs from before the last gains of the transform.

| estimated seconds | 500 nodes of 8 cores | its limit | 1,000 of 16 | its limit |
|---|---|---|---|---|
| two densities | 860, 467 | disks | 438, 242 | disks |
| a thinned residual | 141 to 163 | the model's hosts; cores are 38 to 53% busy | 100 to 105 | the hosts, and the coordinator; cores 14 to 23% |
| the PSF | 532 | coordinator, disks, cores | 275 | the coordinator, and disks |
| the read | 2,740 | disks, and cores, which are 94% busy | 1,372 | disks |
| a delta | 1,324 | cores, 90% busy | 587 | the coordinator |
| a round of minor cycles | 82 | the hosts | 45 | the hosts |
| the export | 1,264 | one client | 1,264 | one client |

With two deltas, 1,000 nodes add up to about 1.9 hours, against an aim of 1.25. Two thinned passes were not rehearsed there, and count as 100 s each. A lost leader adds 41 s to a thinned residual there, against an aim of 15. Of that, 18 s are the greetings of 17,000 workers.

## Real passes

**Real passes gained about 1.2 times, where the aim was 2.** This is one run of each of `benchmarks.exchange --seed 7301`, on 32 cores of an AMD EPYC, with only the transport changed.
The processors waited for the host's for 311 s in the first and 188 s in the second, which is enough to explain much of the difference. The first run's check of its predict was stopped for lack of time.

| | residual: streaming, s | gridders waiting for hosts | predict: streaming, s | waiting | the coordinator's CPU, s |
|---|---|---|---|---|---|
| through Ray | 43.1 | 22% | 24.9 | 40% | 17.1, 10.4 |
| streams | 36.2 | 24% | 20.1 | 35% | 9.5, 6.5 |

**On that machine a host paid 3.3 to 3.7 ns a byte**, and a caller 1.0, by `benchmarks.calls`. A host served 1.33 GB/s over 64 connections, and 0.66 over 4,000. A call took 0.30 to 0.55 ms, and a first contact about 2 ms of wall time.
So the rehearsal's 1 ns and its 0.8 ms for a handshake hold only for the three cores on which they were measured, and **its estimates may be too hopeful**.

**The cause was BBR, which we thought we had replaced.** We first suspected an allocation for each record, or fresh pages. But a profile on that kind of machine had a third of both ends' time in arming timers and in their interrupts, and a call graph here led to `tcp_write_xmit`.
An accepted socket begins with its listener's congestion control, and keeps BBR's pacing after it is given CUBIC. In a virtual machine each timer costs an exit to the host. The router's listener now has CUBIC before any connection is made.
On four cores of the Xeon, in one pair of runs, a host's cost fell from 0.97 ns a byte to 0.53 and a caller's from 0.54 to 0.40, and a host served 2.5 GB/s for 1.7. On 32 cores of an EPYC, two runs then gave a host 1.12 and 1.19 ns, a caller 0.77 and 0.86, and 1.85 and 1.62 GB/s. Two runs on another such VM just before the change gave a host 2.9 and 3.1 ns.
One run with 4,000 connections gave 1.32 ns, 0.95 ns and 1.47 GB/s. So the host still misses the aim of 0.8 ns. The rehearsal's 1 ns is unchanged, and is about the mean of the two ends.
Its cipher alone takes about 0.25 ns at each end, for lack of AVX-512. Gathering records into larger writes was designed and not built, since the real machines' hosts were [bound by their links](fewer-bytes.md).

On one quiet node of 32 cores, two inverts of a quarter of `standin` took 3.75 and 4.04 s with streams, against 3.73 and 3.61 without. Two predicts took 4.96 and 4.55 s, against 4.22 and 4.54.
That is one alternation, in which the streams' run waited five times as long for the host's processors, so a loss of up to 8% is neither shown nor ruled out.

## What is left

- **The model's bytes.** A thinned residual sent 19 TB of model, which [packing](fewer-bytes.md) has since halved. Neighbouring units need much the same subgrids, so a node should fetch them once. That was not built.
- The 26 TB of sums for gains were left alone, since the usual schedule no longer solves on all the data.
- A standby that kept connections to the workers would spare a new leader its handshakes.
- The coordinator's ticks still walk all workers and shards, four times a second.

## Two simulated stories that the streams changed

The full suite failed two stories, and neither was the product's fault.

- A worker's name now has its raylet's id. The simulation fails the first requests of each kind of sender, and took each worker for a new kind. Over eight seeds, following runs then made 45 batches for 180, and the test's seed checked no interim mean. The kind again has only the node and the role.
- A pass begins once every term has one copy. With quicker calls, the first units of one story began before the spare copies had loaded, so the host that died cost them a repeat. That story now waits for all the copies, with the same assertions.
