# Ingest on a full link

## The problem

On six machines with links of 160 Mbit/s, an ingest did not end, and the store held four uploads for each object. Three mechanisms took slowness for a sick server:

- The client sent an upload to a second node after 2 s, and gave each try up after 10 s. It learnt longer times only from uploads that had succeeded, and its timeout never did.
- The API sent its own put a second time, by the same kind of guess.
- Every stripe went to Ceph at once, so all waited there, and all passed its deadline of 20 s together. Ceph still wrote them, and kept every attempt until the object was deleted.

Each repeat made the others slower.

## What was tried

`python -m tests.faults.slow_links` pushes 24 requests of 25 MB to a real site in network namespaces. With three copies, the links must carry about 1.8 GB.
Each row is one run, with the whole site on three cores of a crowded machine, so trust the bytes more than the seconds. Each adds to the row above.

| 160 Mbit/s, two uploads a sender | requests accepted | seconds | GB carried | uploads held |
|---|---|---|---|---|
| before | 16 | stopped at 120 | 9.9 | 99 |
| the client's times follow from an upload's size and from earlier large ones | 24 | 63 | 4.3 | 45 |
| whole puts queue in the API, and a put that loses deletes its stripes | 24 | 54 | 3.7 | 24 |
| the API forgets its first guess once it has a measurement | 24 | 36 | 2.3 | 24 |

That looked done, but a harder case still collapsed.

| 80 Mbit/s, four uploads a sender | requests accepted | seconds | GB carried | uploads held |
|---|---|---|---|---|
| as above | 16 | stopped at 150 | 6.2 | 35 |
| stripes queue, in place of whole puts, and a full link gets no second put | 21 | stopped at 150 | 5.8 | 36 |
| two stripes at first; a stored object is not sent again; a put that timed out is deleted | 24 | 170 | 6.8 | 25 |
| a late first upload is repeated only if its node is silent | 24 | 84 | 3.2 | 24 |

The first form of the last change did nothing, because the node refused a check that had no token. Its two runs gave 24 requests in 127 s and 22 in 130 s, which shows the scatter.
A log of every repeat found that.

## The design

A transfer is late only beside others of its size that have finished (`client/pace.py`, `store/pacing.py`). A process gives Ceph only about a second's worth of stripes,
judged by the lower quartile of recent ones, so one slow OSD does not narrow that window. Second attempts skip the queue, unless nearly all stripes are slow.
S3 needs no queue, since its deadline is for a lack of progress.

## What it costs, and what is left

- A first large upload to a frozen node was repeated after 27 s in place of 2, until [a review](bugs/full-link-stalls-ingest.md) mended that. By calculation, an API's first large put is repeated after 14 s in place of 6.
- A put of several stripes makes one more read of the index.
- At 80 Mbit/s the links still carried 1.8 times what they had to.
- The effect on fast links was not measured, nor were links below 80 Mbit/s. One stripe must still reach its copies within 20 s.

## Slow requests, in detail

On Ceph and S3, a request of up to 64 MiB that takes eight times as long as usual, and at least 0.5 s, is sent again by another route. The first answer wins.
A process has at most eight such second attempts at once, and a gridder [makes none of a large write](writing-to-a-busy-store.md#second-attempts-at-a-gridders-writes).
A request fails after 10 s, plus a second for each 4 MiB, or longer while the whole store is slow. An etcd member that is silent for 1.5 s is left for the next, and no commit is sent twice.

On a [full link](full-links.md), an ingest slows down. A process gives Ceph only about a second's worth of writes at once, and an attempt that loses deletes its own copy.
