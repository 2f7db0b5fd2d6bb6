# Fault campaigns

Every campaign is listed, failed ones too. [The promises](../docs/promises.md) says what is checked.

## On one machine

Each ran `python -m tests.faults campaign` from a copy of its commit, three or four at a time, on
32 cores that other work kept at a load of 20 to 150. Campaign 5 also had harness changes
that were committed a minute later. OUTSIDE is every kind but those at a step of a commit:
`'kill-*,pause-[!b]*,restart*,isolate*,split*,cut*,*clock,*store,empty*,roll*,damage*'`.

| | commit | seed | cluster | options | faults | runs complete/cancelled/failed | violations |
|---|---|---|---|---|---|---|---|
| 1 | c00e746 | 11 | directory | `--faults 41 --only OUTSIDE --rest 5` | 41 | 26/7/10 | **378** (A) |
| 2 | c00e746 | 12 | seaweed | `--faults 46 --only OUTSIDE --rest 5` | 45 | 26/5/3 | **3** (B) |
| 3 | c00e746 | 13 | directory | `--faults 51 --only 'crash-*,pause-before*' --rest 4 --overlap 3` | 47 | 45/6/0 | 0 |
| 4 | c00e746 | 14 | up | `--faults 36 --rest 5` | 35 | 45/9/0 | 0 |
| 5 | 35e62cb | 15 | directory | `--faults 2 --only 'unmount-store' --rest 3 --overlap 1 --settle 120` | 2 | 1/2/17 | **546** (A) |
| 6 | c95b081 | 15 | directory | `--faults 2 --only 'unmount-store' --rest 3 --overlap 1 --settle 120` | 2 | 9/1/0 | 0 |
| 7 | c95b081 | 11 | directory | `--faults 41 --only OUTSIDE --rest 5` | 41 | 25/14/2 | **1** (C) |
| 8 | c95b081 | 16 | directory | `--faults 51 --only 'crash-*,pause-before*' --rest 4 --overlap 3` | 49 | 20/14/0 | 0 |
| 9 | 5a3c33d | 12 | seaweed | `--faults 46 --only OUTSIDE --rest 5` | 46 | 25/20/3 | 0 |
| 10 | 5a3c33d | 17 | seaweed | `--faults 70 --nodes 4 --rest 4 --overlap 3` | 67 | 27/16/1 | 0 |
| 11 | b4f00d7 | 11 | directory | `--faults 41 --only OUTSIDE --rest 5` | 41 | 17/12/1 | 0 |
| 12 | b4f00d7 | 18 | directory | `--faults 10 --nodes 2 --only '*clock' --rest 3 --overlap 1` | 10 | 9/10/0 | 0 |
| 13 | b4f00d7 | 19 | directory | `--faults 60 --nodes 5 --cores 2 --only 'kill-[gfrcn]*,pause-[gfn]*,cut-w*,cut-one*,split*,*checkpoint*,*tile*,restart-cl*' --rest 5 --overlap 3` | 57 | 12/19/0 | 0 |
| 14 | 30936be | 20 | directory | `--faults 36 --rest 5` | 35 | 32/18/2 | 0 |
| 15 | 30936be | 21 | seaweed | `--faults 30 --rest 5` | 30 | 20/15/0 | 0 |
| 16 | 30936be | 22 | up | `--faults 30 --rest 5` | 30 | 41/20/0 | 0 |

In all, 578 faults of all 97 kinds, 578 of them begun while a run was under way;
449 were in the 12 campaigns with no violation. The histories hold 237,731 requests,
18,300 acknowledged chunks, 24,907 reads of predicted chunks, 13,937 reports of progress
held against the store, and 39 inverts that resumed after every node was killed. Outside campaigns
1 and 5, each failed run named a chunk that the harness had damaged. A trap that no process reached
in 45 s is not counted as a fault.

Before these came eight trial runs of the harness, of two faults each with seed 1. Five never
started, through mistakes in its `ip` commands; the other three, one on each cluster, were clean.
The share in the test suite was run twice, and was clean: with the seeded bugs it took 234 s on two
busy cores, and its two larger campaigns took 126 s side by side.

### Repeated after the later changes

Two copies of each checkpoint, rebalancing, the fixes to admission and the faster transform all came
after campaign 16. These ran four at a time, with `--rest 5`, on a machine at a load of 20 to 45.
`e704ce1` has the last change to `src/`.

| | commit | seed | cluster | faults | runs complete/cancelled/failed | violations |
|---|---|---|---|---|---|---|
| 17 | a0519b3 | 101 | directory | 39 | 35/25/0 | 0 |
| 18 | a0519b3 | 102 | directory | 40 | 50/25/0 | 0 |
| 19 | a0519b3 | 103 | seaweed | 38 | 49/23/0 | 0 |
| 20 | a0519b3 | 104 | up | 40 | 33/28/0 | 0 |
| 21 | e704ce1 | 201 | directory | 55 | 67/30/0 | 0 |
| 22 | e704ce1 | 202 | directory | 56 | 47/31/1 | 0 |
| 23 | e704ce1 | 203 | seaweed | 56 | 49/27/0 | 0 |
| 24 | e704ce1 | 204 | up | 56 | 53/31/0 | 0 |

That is 223 faults on the last code. The checker accepts a failed run only if it names a chunk that
the harness damaged. These users send one chunk in a request; the audit's recorder also sends
several, as the client does. From campaign 9 to 24 the harness allowed a SeaweedFS repair 900 s
instead of 300. The audit found that needless, and it is 300 again.

### With the crowded workload

`--crowded` adds what the audit found lacking: parcels of chunks, more w-planes than slots, and runs
that wait for memory. These shared four cores, and had `--rest 4` unless they say otherwise. Campaign 25
ran just before its harness was committed. LOSSES is
`'kill-[gfn]*,pause-[gfn]*,cut-*,split*,isolate-node,damage-check*'`.

| | commit | seed | cluster | options | faults | runs complete/cancelled/failed | violations |
|---|---|---|---|---|---|---|---|
| 25 | 6bb8ce2 | 301 | directory | `--crowded` | 23 | 8/11/1 | 0 |
| 26 | 1267daa | 302 | directory | `--crowded --nodes 4 --only LOSSES` | 30 | 18/7/0 | **7** (D) |
| 27 | f840fc4 | 302 | directory | the same | 30 | 18/13/0 | 0 |
| 28 | f840fc4 | 303 | up | `--nodes 2 --users 1 --only kill-facet-worker --rest 2 --overlap 1` | 60 | 9/11/0 | 0 |
| 29 | 19998de | 304 | directory | | 39 | 29/19/0 | 0 |
| 30 | 19998de | 305 | up | `--crowded` | 36 | 23/24/0 | 0 |

Setting it up showed that the planner refused runs which would have fitted with fewer slots, because
it shared out the memory for slots before taking off the messages' (c28c80c).

Once runs had steps, and the queue users, four more ran side by side on a busy machine, each with `--rest 5`:

| | commit | seed | cluster | options | faults | runs complete/cancelled/failed | violations |
|---|---|---|---|---|---|---|---|
| 31 | bd6daa2 | 9101 | directory | `--cores 4` | 55 | 86/29/0 | 0 |
| 32 | bd6daa2 | 9102 | seaweed | | 54 | 72/29/0 | 0 |
| 33 | bd6daa2 | 9103 | directory | `--crowded` | 55 | 47/33/0 | 0 |
| 34 | bd6daa2 | 9104 | up | | 55 | 42/32/1 | 0 |

And again once a predict's receipts came by a second call, and the local catalog had a new server:

| | commit | seed | cluster | options | faults | runs complete/cancelled/failed | violations |
|---|---|---|---|---|---|---|---|
| 35 | 7d345f1 | 501 | directory | `--cores 4` | 55 | 93/27/0 | 0 |
| 36 | 7d345f1 | 502 | directory | `--crowded` | 54 | 39/26/0 | 0 |
| 37 | 7d345f1 | 503 | seaweed | | 55 | 59/30/0 | 0 |
| 38 | 7d345f1 | 504 | up | | 55 | 50/31/1 | 0 |
| 39 | f23dc62 | 601 | directory | `--cores 4` | 55 | 63/29/2 | 0 |
| 40 | f23dc62 | 602 | directory | `--crowded` | 55 | 42/30/0 | 0 |
| 41 | f23dc62 | 603 | seaweed | | 55 | 71/38/1 | 0 |
| 42 | f23dc62 | 604 | up | | 55 | 66/41/1 | 0 |
| 43 | bcc325e | 701 | directory | `--cores 4` | 53 | 76/30/2 | 0 |
| 44 | bcc325e | 702 | directory | `--crowded` | 55 | 39/28/0 | 0 |
| 45 | bcc325e | 703 | seaweed | | 54 | 46/24/0 | 0 |
| 46 | bcc325e | 704 | up | | 55 | 72/36/1 | 0 |

Later campaigns have the audit's users too, and [its journal](audit.md#a-sixth-audit-a-hundred-faults-on-separate-machines) gives their figures. These are the latest.
The runs are those of the first set of users.

| commit | seed | cluster | faults | runs complete/cancelled/failed | violations |
|---|---|---|---|---|---|
| 5ef2fc4 | 3101, 3102 | directory | 10, 9 | 11/8/1 | 0 |
| 5ef2fc4 | 311 | separate machines | 105 | 52/34/0 | **1**: the witness did not know that chunks can be packed |
| 27967b6 | 3103 | ceph | 50 | 6/13/0 | **1**: a predict did not count what it read from a cache |
| 597794d | 3103 | ceph | 52 | 11/18/2 | 0 |
| ebc1d6c | 312 | separate machines | 70 | 39/20/0 | 0 |
| ebc1d6c | 3105 | directory | 62 | 18/25/0 | 0 |
| ab25b3d | 3107, 326 | directory, `--crowded` | 30, 30 | 41/28/0 | 0 |
| ab25b3d | 313 | separate machines | 112 | 56/28/0 | 0 |
| ab25b3d | 321 | directory | 55 | 9/22/0 | 0 |
| ab25b3d | 322 | ceph | 52 | 6/14/0 | 0 |
| ab25b3d | 324 | up | 21 | 9/11/0 | 0 |
| 9097f0e | 327 | ceph | 24 | 20/10/0 | 0 |
| 9097f0e | 401 | ceph | 33 | | 0 |

### What they found

**A. A node that restarted while the directory store was unmounted lost acknowledged data.**
Opening the store created it, so the node made a new, empty one on the bare mount point. Every
other process then took that for the store: runs failed on "lost" plans, and chunks accepted
meanwhile vanished under the next mount. The store's own test had unmounted it only under a process
that was already running. Now the catalog records that its store exists, and nothing creates it
again (c95b081; `test_a_catalog_creates_its_store_only_once`). Campaigns 6 and 7 repeat 5 and 1.

**B. SeaweedFS's repair could not succeed under load.** It had restored every copy, but its
confirmation wanted one look at which all volumes agreed, and a put under way makes its volume's
copies differ: each of its two looks found one object missing, in a different volume. Now a volume
lacks a copy only if it differs at every look (5a3c33d; `test_seaweed_repair.py`). The error ended
the campaign before its runs could finish, and those are its three violations. A fault that will
not heal is now a violation in itself, and the campaign goes on. Campaign 9 repeats 2.

**C. The harness was wrong.** One request got HTTP 500 on a node with a skewed clock, because
libfaketime 0.9.10 makes Python 3.11's `time.sleep` fail with EINVAL, and our wrapper slept. Faking
the monotonic clock too made timed waits hang instead. The hooks now sleep by a timed wait on such
a node (b4f00d7); the checker is unchanged. Campaign 11 repeats 7.

**D. The new workload's cap was wrong.** It was sized for runs of 4 facets. On four nodes, those of 9
did not fit even with one slot, and were rightly refused, as they are with no fault at all. The cap
now covers both (adc9091): 343 MiB instead of 335 on four nodes, and unchanged on three.

### What they do not show

- Under libfaketime, Ray's workers abort at a timed wait as they start, probably because the kernel
  does not share their idea of the time. So `skew-clock` gives a wrong clock to a working supervisor,
  API, head and coordinator, but not to working gridders. `jump-clock` reaches those, in Python only.
- A kill drops no unsynced writes, and the store's disk is a tmpfs. Power cuts need real machines.
- Faults on etcd's members never overlap each other, nor do those on the store's servers.
- The runs are small: 512 pixels, 60 chunks, and one w-plane unless crowded.

### Choices in the harness

- **Slow reads instead of large data.** The first workload was planned as 2 units, which left no
  middle for a fault to land in. A wider field and 256 subgrids gave 9, and 1,024 subgrids no more,
  at 2.4 times the estimated cost. The hooks instead delay each chunk read by 0.25 s and ask the
  planner for smaller units.
- **A user who only ingests.** With three users in step, 4 of campaign 3's 51 traps were never
  reached, and its faults seldom met an ingest.
- **The store is consulted at once.** Waiting for a crash to expose a false claim catches it only
  by luck. Four of the five seeded bugs are caught with no fault at all.
- **One sandbox for each campaign** (network, mount and process namespaces) instead of unique names
  and clean-up code, which a SIGKILL of the harness would skip.
