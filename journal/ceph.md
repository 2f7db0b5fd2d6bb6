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

Index entries are cached for only ten seconds. A damaged object is mended by putting it again, and a cached entry goes on naming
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

## Slow machines

Ceph never marks a slow OSD down. In the prototype, reading from another copy did not help, and neither did `osd down` or `osd out`
alone. Keeping the OSD down with `noup` did. What remained was to decide who is slow.

| option | against |
|---|---|
| Ceph's own figures for latency and heartbeats | they are averages over 5 s to a minute, and a heartbeat is too small to feel a slow link |
| clients report the OSDs that keep them waiting | a write waits for all its copies, so a client cannot tell which one is slow; and nodes would need the right to fence |
| a pool with one copy, to probe each OSD alone | losing a disk would lose that pool's groups for good, which blocks Ceph's own checks of what is safe to stop |
| **each machine sends four peers half a megabyte with a command to write one block** | 2 MB/s for each machine, however large the cluster |

Hedging, in `store/hedged.py`, is one wrapper for Ceph and S3. It covers the seconds before a fence only in part, because a key's
index entry has a fixed place. It copies what it puts, since the losing attempt outlives the call. It hedged 1% of the requests below.

## Faults on separate machines

The same machines, in single runs. A client put, read and deleted 8 MB objects without pause, retrying until each succeeded, and
at the end checked all that remained. With three copies, Skyfacet also ran inverts of 4.0 s and predicts of 4.6 s back to back, on
machines that held no objects. The code and SeaweedFS ran later, side by side, on seven and five of the machines, with that client only.

| fault | longest request, s: three copies | 4+2 | SeaweedFS | added to a pass with three copies, s |
|---|---|---|---|---|
| a machine is silent for 18 s | 5.1 | 4.5, and then 12.5 | 18.2, the whole fault | 10 |
| a disk falls to 20 operations a second for 18 s | 7.7 | 5.8 | 5.2, again and again for the whole fault | 8 |
| a link falls to 100 Mbit/s for 20 s | 4.2 | 5.4 | 2.6 | 4 |
| one machine loses power, and restarts after 3 s | under 2 | | | 0 |
| every storage machine loses power, and restarts after 3 s | 14.3 | 10.8 | 13.0 | 13.5 |
| a machine is destroyed | 5.4 | | | 7 |
| another is, a minute later | 5.0 | | | 10.5 |

No object was lost or damaged in any of them. All 50 passes had exact counts and errors under 7e-8, and a scrub that read every byte
found nothing. The copies were back 47 and 61 s after the two machines were destroyed, of which 30 s is the wait before rebuilding.
While they were being rebuilt, passes took up to 6 s longer. The tool that cuts power keeps direct writes, so it tests Ceph's
syncing only weakly.

Two things were changed afterwards, and have been tried only on one machine.

- **A pass lost 10 s where the busy client lost 5.** A client of Ceph hears of a new map from the OSDs that answer it. One whose only
  requests are to the dead OSD asks the monitors only when a request is 10 s old, and looks every 5 s. With those set to 1 s and
  0.5 s, an idle client's stall fell from between 11.8 and 14.5 s to 4.6 s. The code's second stall of 12.5 s has the same length,
  and may have had the same cause, but pausing an OSD on one machine did not reproduce it with either setting.
- **One fence was a false alarm.** It struck the OSD that was catching up after its power cut. An OSD now has 15 s after it starts.
  There was none in the four minutes or so of full load without faults, which is far short of a proof.

Not tried: more than seven storage machines, a fault on a monitor's machine over a real network, a clock that jumps there, destroyed
machines under a code except on loopback, and the cost of `encrypt`.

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

## A test that gave an object up too soon

On a crowded machine, `test_one_bad_copy_is_passed_over_beside_an_object_with_no_sound_copy` once waited in vain for its group to become clean. The logs show the new primary trying the object's copies again in the second in which the test
told it to give up its unfound objects. It had none yet, so the command did nothing. The test now waits until that primary lists the object, as an operator who reads `ceph health detail` does. It asserts what it did before.

## Remains of writes, fences and keys, in detail

When disks are lost, a write that was never acknowledged may be left with too few parts. The site deletes such remains by itself, unless a stored object in the same group has no sound copy either.

One slow machine can hold up nearly every client, so the storage machines time each other. An OSD that keeps taking eight times as long as the next slowest is **fenced**:
it is kept down, provided that everything can be read and written without it. The first fence lasts 20 s, and each later one three times as long, up to an hour.
A fence ends early if the OSD is needed. `serve` logs each one. Ceph's flag `noup` on an OSD counts as a fence, so keep one down by stopping its `serve`.

Later releases have a sound kind, `aes256k`, with which `prepare` has the monitors sign every ticket. `site keys` makes the nodes' key of that kind if its own machine has such a release, which the nodes then need too.
`site status` says if the nodes' key should be replaced. The keys that stay on the storage machines are of the older kind, so Ceph's health still reports `AUTH_INSECURE_*`.
