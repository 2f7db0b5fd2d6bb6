# What SeaweedFS 4.48 needed, beyond fsync and two copies

Each was found by a test or a trace, and each had looked fine until then.

- **One paused gateway stalled the other.** Filers of a group route each key to an owner, so failing
  over in the client did not help. Skyfacet needs no locks from the store, so each gateway is now a
  group of its own, sharing only etcd. Each then makes its own volumes.
- **That silently turned off fsync.** Ten puts through the first gateway made 20 fsyncs on the volume
  servers; ten through the second made none, although `fs.configure` had been run on both. A filer
  reloads its settings only when it changes them itself. `prepare` now makes a distinct change
  through each, and a test counts the syncs.
- **The standard repair left a rolled-back server behind, and exited 0.** `volume.check.disk -apply`
  declines to copy objects that might have been deleted. When the test then destroyed the other
  server, acknowledged objects were gone. `repair` now passes `-resurrectMissingNeedles` with no
  threshold, and fails unless a second check finds all copies equal.
- Pinning gRPC ports broke the embedded S3 gateway, which never came up. We keep port + 10000.
- The cleaner of empty folders has lost acknowledged puts in recent versions (SeaweedFS issue 10779).
  We did not reproduce that, but turn it off.

One client on loopback, 8 MB objects, one at a time: 72 MB/s put and 290 MB/s get. With the filers'
etcd paused or dead, gets and listings timed out, rather than reporting objects as absent.
With one of three volume servers paused, two gets were unaffected and a third failed after 40 s.
With three masters, each killed in turn, the next put took 20 s, 0.01 s and 20 s.

## Why the launcher was deleted

Four of its bugs stayed open, since a repair or a restore of SeaweedFS's folders could delete the only sound copy, and no launcher could tell. Each guard had needed another.
Ceph does the same job without them. The S3 client stays, and its tests use one plain SeaweedFS server.

A site leaves by copying its store. `test_a_store_is_copied_to_another_and_used_there` does that with the objects that 111f88ec wrote.
