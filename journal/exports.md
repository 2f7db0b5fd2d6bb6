# The way out: predictions, images and cubes

**Problem.** One client exported 0.2 to 0.3 GB/s to a disk that takes 1.1, and a cut began a file again. Fetching a prediction took a request and three calls of etcd for each chunk.

## Predictions

One request now brings up to 32 MiB of chunks (ee43b603f). Their receipts are read together, neighbouring ranges are read as one, and sub-bands of the same rows share one read of their coordinates. The values stay packed, and the client unpacks them.
`benchmarks.journey --redundancy 4+2`, once each on four cores, with the faster transport below:

| a fetch of 1.3 GB | the site's CPU s/GB | the client's | calls of etcd a GB | bytes a visibility on the wire | seconds |
|---|---|---|---|---|---|
| before | 11.3 | 5.5 | 1,682 | 15.1 | 30.1 |
| after | 3.5 | 2.4 | 50 | 7.3 | 5.4 |

The calls are what is left after subtracting an idle site's, so they are rough: half the data on three copies gave 83.
Requests follow the chunks' order and not the plan's units, since exports need that order, and a unit of the true plan has one sub-band of many rows. A request therefore reads the index of each unit that it touches.

## Images and cubes

`benchmarks.exports` writes an image of 12,288 pixels in four tiles, and a cube of 32 planes of 2,048. Here its client and two APIs shared four cores of a crowded machine. Every tile of every file was checked.

| GB/s, and the client's CPU s/GB | image | cube | image with TLS | cube with TLS |
|---|---|---|---|---|
| before | 0.22, 3.7 | 0.21, 4.6 | 0.20, 5.6 | 0.16, 6.6 |
| answers read straight into huge pages (566bd012c) | 0.37, 1.7 | 0.33, 2.5 | 0.29, 2.7 | 0.23, 4.2 |
| and the disk kept busy meanwhile (7748452a8) | 0.44, 1.8 | 0.41, 2.3 | 0.26, 3.1 | 0.30, 3.3 |
| the same, at the best of two in a quieter minute | 0.59, 1.6 | 0.67, 2.2 | 0.39, 2.8 | 0.40, 2.8 |

The first three rows took turns once. A plain write and sync ran at 0.8 to 1.1 GB/s. **That is about twice as fast, and the aim of four times is missed.** It was not timed on 32 cores, so the rehearsal still charges 4.6 s a GB.

httpx's transport parses and copies every 16 to 64 KB in Python, under the GIL. The standard library's `http.client` reads a whole answer into one buffer, so large downloads use that, behind httpx's interface.
Small pages then cost more to fault in than to fill: huge ones took the client from 2.3 s/GB to 1.6.

With TLS, Python's `ssl` still gives up the GIL for each record of 16 KB, so more threads gain little. Several processes are the next step, and were not built.
They must be started without importing the user's script again, which today's exports do not demand a guard for. An image of few tiles also waits for its first whole tile before it writes anything.

## Going on after a cut

| option | |
|---|---|
| a log of the finished tiles | not built: it must be synced after the pixels, and would still vouch for bytes that were later spoilt |
| **compare the draft's own bytes with each tile's checksum** | it needs no record and no order of writes. A second attempt reads what the first wrote |

The draft has one name for each file, in a private folder, and is locked. If it is in use, or could be another user's, the export goes on without it.
A tile that the window of an oblong image cuts has pixels that the file lacks, so it is always fetched again. Only exports of a GiB or more leave a draft, and none does if its disk has failed or is full.
