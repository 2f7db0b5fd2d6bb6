# Ceph as the store

## The problem

On five separate machines, writing to SeaweedFS cost 22 CPU seconds a GB, which is more than all of a predict's
arithmetic. A silent storage machine added 85 to 132 s to a pass. Lost copies stayed lost until someone ran `repair`,
and deleted space stayed unusable for minutes. A prototype had shown that Ceph mends itself and stalls for about 6 s.

## The client

| option | for | against |
|---|---|---|
| Ceph's S3 gateway | no new backend | 9 to 12 CPU seconds a GB on loopback, against 5.5, and another server in the path |
| Debian's `python3-rados` | kept by Ceph | it is built for the system's interpreter only, and takes and gives only `bytes`, which costs a copy each way |
| **librados through ctypes** | any Python; reads land in the caller's array | 28 signatures to declare |

## Names, listings and whole objects

The contract wants a folder listed, and an object of several GB to appear whole. Ceph lists only a whole pool, and
takes at most 128 MB in an object. Every run's end lists its folder, so a scan of ten million objects was out.

| option | against |
|---|---|
| the key is the object's name, and stripes are `KEY#1`, `KEY#2` | it still needs an index for listings, and Ceph alone decides where each stripe goes |
| the key and one of K suffixes, with readers trying each | a local primary needs K near the number of machines, and so K questions for each read |
| **an index entry for each key, which names the stripes** | one small read before each read, and two small writes with each write |

We chose the last, because the index that listings need anyway also gives atomic objects and free names. A writer
draws names until one hashes to a placement group whose primary is its own machine. The same choice steers a second
attempt away from a slow machine, and steers writes away from a disk that is fuller than the rest.

Only gridders prefer their own machine. If uploads did, an observation that came through one node would have a copy of
every stripe on that node's disk, which would fill first, and under an erasure code every read would pass through it.

We do not cache index entries. A damaged object is mended by putting it again, and a cached entry would go on naming
the damaged stripes.

## Against SeaweedFS, and copies against a code

Seven storage machines of 4 cores, and three more for etcd and the monitors or masters. They are virtual, their network
goes through tunnels that use their own cores, and they differ in speed by up to a factor of two. Every figure is a single run.
SeaweedFS had two copies, as its launcher gives by default, and TLS, which it needs in order to authenticate. Ceph
authenticated its connections but did not encrypt them, so part of the difference is the price of encryption.

First the store alone (`benchmarks/store.py`): each storage machine put and then read 16 MB objects from four threads, for 10 s
and 5 s. Processor time is that of the whole machines. Each read back its own objects, which may have been in a cache.

| | write MB/s | CPU s/GB | read MB/s | CPU s/GB |
|---|---|---|---|---|
| SeaweedFS, two copies | 430 | 44.5 | 835 | 16.7 |
| Ceph, three copies | 790 | 17.4 | 2,060 | 7.6 |
| the same, with the primary on the writer's machine | 910 | 15.9 | 5,850 | 3.1 |
| Ceph, 4+2 | 780 | 20.5 | 1,000 | 13.8 |
| the same, with the primary on the writer's machine | **1,130** | **15.2** | 2,040 | 8.7 |

Then Skyfacet itself, with three gridders on each storage machine and no cache of chunks: 16 dumps of `standin` (4.1 GB)
at 2,048 pixels, so that the store weighs more than the FFTs. Each pass is timed from submit to complete, and every error was under 7e-8.

| | invert, s | gridders waiting for reads | predict, s |
|---|---|---|---|
| SeaweedFS, two copies | 14.4 | 36% | 20.3 |
| **Ceph, three copies** | **5.6** | 7% | **11.4** |
| Ceph, 4+2 | 8.2 | 19% | 11.4 |

Ingest took 35 to 39 s on all three, because one client of 4 cores generated the data.

**We recommend Ceph with three copies**, and 4+2 where disk is the limit. The code needs half the disk and writes a quarter
faster, but reads at half the rate, and a self-calibration reads its data several times and seldom writes them. The
predict did not gain from the faster writes, so something else held it to 360 MB/s: its gridders were busy for under 40% of the time.

We had expected a local primary to speed three copies up by a third, as in the prototype. It gave 15%.

One delete took 35 ms, since it is four requests in turn over a network with a round trip of 2 ms. That would have freed only
30 objects a second, so deletes now go 32 at a time.

## What went wrong on the way

- **Three new OSDs at once crashed the monitor**, on an assertion in Ceph 16 that no more OSDs are down than are in.
  It counts a new OSD on one side and not on the other. The test that empties three disks found it. A new OSD is now
  marked out until it boots.
- **Four watchers fenced one OSD in the same second, and each tripled the fence**, so it lasted 180 s and not 20. The
  length is now raised when a fence is lifted, in a way that is the same however many do it.
- **A small disk reached 100%.** The flag that makes a full pool answer with an error also bypasses the OSD's own last
  guard, so writes go on until the monitors have heard. Every disk now keeps at least 2 GB of slack.
- The library does not resolve a monitor's name once a protocol is put before it. Tests on loopback used numbers, so only the
  separate machines showed it.
- Turning off only the audit channel of the cluster's log crashes the monitor too. The whole log is off, and the watcher
  reports changes in health.
