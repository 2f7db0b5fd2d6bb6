# What an upload costs, and how it is checked

**Problem.** At 20 GB/s a push must cost little beside the self-calibrations. With the code 4+2 it took 20.7 CPU seconds for a GB of visibilities, where the bare hops, cipher, checksums and writes need 3.4.
It moved 26 bytes a visibility on the wire and 31 on the disks, where the code needs 15 and 18. The API hashed each byte seven times, and read it back.

## What each change gained

One API with TLS and seven OSDs shared four cores of a crowded machine. Requests had nine chunks of 2.1e5 visibilities, two at a time. The versions took turns, three times each, and some chunks were read back and compared.
These are medians, in CPU seconds for a GB, with the OSDs' idle time left in. Each row includes those above it.

| | API | OSDs | the three totals |
|---|---|---|---|
| before | 8.4 | 11.6 | 19.4 to 21.7 |
| one hash of the body, passed down, and no copy for a second attempt (ce298f427) | 8.1 | 11.9 | 19.7 to 20.3 |
| Ceph's own checksum in place of the read-back (8bc27c2c7) | 7.2 | 7.9 | 15.1 to 16.1 |
| the body straight into its buffer (b58797cc4) | 6.4 | 8.4 | 14.3 to 15.1 |
| one stripe for a request (8a59a709c) | 6.3 | 7.7 | 13.8 to 14.4 |
| tcmalloc in the OSDs (287bf6bd7), on a second cluster | 6.1 | 6.6 | 12.3 to 13.5 |

`benchmarks.journey --redundancy 4+2`, once before and once after, on the same four cores:

| a push | CPU s/GB | bytes a visibility on the wire | on the disks |
|---|---|---|---|
| before | 20.7 | 26.2 | 31.5 |
| after | 13.5 | 14.8 | 19.1 |

**That is 0.65 of the CPU, and the aim of 0.6 is missed.** Two fifths of what the API still spends is in its event loop: TLS, three copies inside uvloop and the parser, and clearing the buffer.
A third is in checking, hashing and committing chunks, with many short calls of NumPy. The OSDs' largest item is their own CRC32C, at 14%.

**We guessed wrong about the hashes.** Dropping three of them and a copy gained less than the scatter. It stays because it closed a gap: the read-back had compared the object with a hash that was taken after the chunk table's, so a bit that flipped between the two was accepted.
Now both are held to the sender's checksum.

These gained nothing: a hint that has the OSD keep one checksum for each 64 KiB (13.3 to 14.3), and glibc's own settings for large blocks and huge pages in the OSDs (14.3 to 16.0).

A folder's put already read its file back from the disk, and `write` then read it again from the page cache. A put now returns the checksum that it has found, and `write` reads only if that is absent or wrong (1d580620e). That was not timed by itself.
A wrapper that changes the bytes therefore falls back to the read-back without knowing of any of this.

## Replacing the read-back

**This was undone, and every upload is read back again.** An [independent review](review-of-streams-and-writes.md) flipped one bit in a primary's memory, and a coded pool lost a chunk that had been acknowledged.
So the figures above that follow 8bc27c2c7 are too good by its gain, and a push moves the bytes that it did before. The rest of this section describes the design that lost.

The primary of a stripe takes the CRC32C of what it receives, and keeps it in its record of the object. Ceph's documented checksum reads the disk, and so saves little. The record costs no read, but is not documented. So:

- It is used only for uploaded chunks. Every other object is read back.
- Each process first stores two trial objects that differ in one bit, and must find each one's CRC at the same place in its record. Otherwise it reads everything back.
- An upload passes only if the key's entry names its stripes, each stripe's CRC agrees, and the bytes in memory still have the sender's checksum afterwards. Anything else is read back.
- The first upload and every 64th are read back too. After one of those fails, the process trusts no CRC again.

| fault | the read-back | now |
|---|---|---|
| in the API's memory, in librados or on the way to the primary | finds it | finds it |
| a wrong entry in the index | finds it | finds it |
| one disk stores other bytes than it was given | finds it on the primary, or on a part that holds data | only Ceph's own checksums find it, at a read or a scrub, and the other copies mend it |
| the primary's memory changes after it has taken the CRC | finds it | **only in one upload of 64.** The copies or parts may then all be wrong. The chunk is reported as damaged when it is read, and must be sent again |

The last row is the price. It needs a fault in the memory of a storage machine, within milliseconds of a write, so those machines should have ECC. It was run only on Ceph 16.2.15.
Every earlier test of a spoilt write passes unchanged, but those write plain bytes, which are still read back. `tests/store/test_ceph_digests.py` spoils uploads.

## With the read-back: what is left to remove

Seven APIs with TLS and seven OSDs with 4+2 shared four cores of a crowded Xeon. Each machine sent prepared chunks of 2.1e5 visibilities to its own API, and three were read back and compared after each push.
Other work changed the same code's cost by up to 60% from one minute to the next, so versions took turns on one site, on different ports.

| where the CPU time went, by `perf` | the API | the OSDs |
|---|---|---|
| copies in the kernel, and the network | 18% | 40% |
| copies and clearing in the process | 17% | 3% |
| decryption | 13% | |
| checksums: XXH3, and Ceph's CRC32C | 8% and 4% | 17% |
| Python and NumPy | 30% | |

The API hashes each byte four times: the body for the sender, each chunk and each section for the chunk table, and the read-back. Each serves a promise. We count about ten passes of CRC32C in the OSDs, which are Ceph's own.
Memory is slow on this machine, so every pass over bytes that have left the cache costs 0.15 to 0.25 s for a GB of visibilities.

| CPU s/GB | before | after | how it was measured |
|---|---|---|---|
| the API, with the four changes below | 5.6, 5.5 | 4.8 to 5.3 | two and five pushes, in the quiet half of four turns |
| the sender, with the transport of large downloads | 2.6, 3.1 | 2.4, 2.3 | two pushes each, including the start of its processes |
| the OSDs with blobs of 1 MiB for 64 KiB, over the sender's time | 3.3, 3.4, 3.2 | 3.1, 3.1, 3.3 | three turns; the gain is within the scatter |

The event loop now decrypts into the upload's buffer, which saves two copies of three. That buffer is not cleared first. Finite values are proved by one native sum, and the sub-bands of the same rows share their bounds. These four were not timed apart.

**So the site's push is about 7% cheaper, and the aim of 0.6 of 513317c5's is missed.** That release took 23 to 26 here while the machine was busiest. Scaled by the sender's time, which was then the same code, it had 1.2 times the cost of our starting point, so we are at about 0.75 of it.
**`benchmarks.journey` does not confirm even that.** On 14 cores of a starved host it gave 56 and 42 for the release's code, and 60 and 45 for ours, which had a second site beside it. None of those runs reached its checks in the time allowed.
Its senders generate their data on the site's cores, at twice the site's cost, and it subtracts an idle rate that was taken on a quiet machine. It should prepare its chunks first. On four cores it gave 20.5 before these changes, where prepared chunks took 12.

| tried | gain |
|---|---|
| reading back in parts of exactly 4 MiB, or in one part | none, and the first was a tenth worse in the OSDs in one trial |
| requests of 33 MB for 25 | 3%, which is within the scatter. Those of 66 MB gained nothing, and those of 13 MB cost a tenth more |
| no cache of reads in the OSDs, no logs in their memory, and no history of requests | none that showed |

What is left is mostly the bytes' own trips, and a coded read-back makes two. Only [fewer bytes](rounded-chunks.md) would change it much.

An OSD's sparse file never shrinks, and Ceph takes fresh blocks before freed ones. Pushing and deleting 1 GB at a time filled 60 GB of a shared disk, so give a trial site a small `disk_gb`.
On the starved host, seven senders that opened one name together kept voiding each other's fences, and in the first turn no push began within 105 s. That was not traced further.

## Three copies against 4+2

These are bytes a visibility from `benchmarks.journey --set dumps=4`, in the runs above, whose answers were not checked. Its chunks are small, and a coded pool reads whole rows of 256 KiB. With twice the dumps, a coded read took 23 on the wire and not 29.

| on the wire, and on the disks | push | first read | later read | a push and three reads |
|---|---|---|---|---|
| three copies, no caches | 25, 50 | 15, 16 | 14, 16 | 68, 98 |
| three copies, with caches | 25, 50 | 15, 29 | about 4, 15 | about 48, 109 |
| 4+2, no caches | 26, 31 | 29, 17 | 29, 17 | 114, 65 |
| 4+2, with caches | 26, 31 | 30, 29 | 4, 15 | 64, 90 |

The second row's run never began. Its first read is from an earlier run, and its later read is taken from the last row.

A node of the true site has a disk of 1 GB/s, and 0.63 GB/s of its rack's uplink. By the busier of the two, the four rows take 109, 109, 181 and 102 ns of a node for each visibility.
So the code with caches wins by 6%, and needs half the room. But the passes' exchange uses the links too, and a day on eight separate machines with 4+2 and no caches filled its links of 200 MB/s while half of the cores were idle.

**Three copies, with caches, stay the default at every size.** A site can never change its pool, and that margin is too thin to choose for it. The code without caches is the worst choice. Faults were not part of this comparison.

The other design is 7062bd612. Over 20 OSDs with a spare got 4+2 unless the site's file said otherwise, and from then on the pool itself settled the matter, so that a site could grow.

## A push in turn with the release's code

Seven machines in namespaces, with TLS and 4+2, shared four cores of a crowded Xeon. Each sent its share of 0.5 GB of `wedge` to its own API, three times on one site, after a push to warm it. The last observation was imaged, and erred by 5e-8 on both.
These are the CPU seconds of the APIs and the OSDs for a GB, less their idle rate. They leave out the senders.

| | APIs | OSDs | in all |
|---|---|---|---|
| ed3e8ad10, which has the release's speed | 15.9, 17.1, 17.8 | 12.7, 13.9, 15.6 | 28.6, 31.0, 33.5 |
| bf601033a | 13.2, 13.1, 13.4 | 9.4, 9.8, 10.4 | 22.6, 22.9, 23.9 |

**That is 0.74 of the CPU time by the medians, and 0.79 by the best of each. The aim of 0.6 is still missed.** The two sites ran one after the other, and other work of ours shared the cores during some pushes of both.
Pushes this small also carry fixed costs, so neither row is what a large one costs. We found nothing more to take from the API while every chunk is read back.
