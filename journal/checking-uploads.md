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

## Three copies against 4+2

These are bytes a visibility from `benchmarks.journey`, with the nodes' caches, after the changes. The run with three copies had half the data, so its CPU times have more that is fixed.

| | three copies: CPU s/GB | wire | disks | 4+2: CPU s/GB | wire | disks |
|---|---|---|---|---|---|---|
| push | 16.7 | 24.4 | 37.2 | 13.5 | 14.8 | 19.1 |
| first invert, which fills the caches | 18.3 | 15.0 | 28.7 | 16.8 | 22.9 | 27.4 |
| predict | 16.6 | 10.1 | 14.3 | 15.0 | 10.4 | 8.2 |
| fetch | 3.3 | 5.1 | 2.2 | 3.5 | 7.3 | 2.0 |
| all | 54.9 | 54.6 | 82.4 | 48.8 | 55.4 | 56.7 |

So the code takes 0.69 of the disks' bytes, and half of their room, for the same traffic. Filling the caches is about 12 of the invert's bytes. Runs without them (`--no-cache`) were not made.
**The default is still three copies.** `benchmarks.day` was not run on both, nor with faults, and four cores could not show a limit that is the disks'.
A default that depends on a site's size would also change under a site that grows, whose pools cannot. It would have to be written down when the site is made.
