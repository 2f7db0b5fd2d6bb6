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

## What went wrong on the way

- **Three new OSDs at once crashed the monitor**, on an assertion in Ceph 16 that no more OSDs are down than are in.
  It counts a new OSD on one side and not on the other. The test that empties three disks found it. A new OSD is now
  marked out until it boots.
- **Four watchers fenced one OSD in the same second, and each tripled the fence**, so it lasted 180 s and not 20. The
  length is now raised when a fence is lifted, in a way that is the same however many do it.
- **A small disk reached 100%.** The flag that makes a full pool answer with an error also bypasses the OSD's own last
  guard, so writes go on until the monitors have heard. Every disk now keeps at least 2 GB of slack.
- Turning off only the audit channel of the cluster's log crashes the monitor too. The whole log is off, and the watcher
  reports changes in health.
