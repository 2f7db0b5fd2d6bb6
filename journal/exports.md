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

The first three rows took turns once. A plain write and sync ran at 0.8 to 1.1 GB/s. **That is about twice as fast, and the aim of four times is missed.**

httpx's transport parses and copies every 16 to 64 KB in Python, under the GIL. The standard library's `http.client` reads a whole answer into one buffer, so large downloads use that, behind httpx's interface.
Small pages then cost more to fault in than to fill: huge ones took the client from 2.3 s/GB to 1.6.

### Several processes

With TLS, Python's `ssl` still gives up the GIL for each record of 16 KB, and one thread wrote every tile. From 4 GiB, up to eight processes now each fetch a tile and write it into the draft.
An image of 32,768 pixels in 16 tiles came from a folder in memory, with TLS. The client and two APIs shared four cores of a crowded Xeon, and took turns. One file of the processes was checked tile by tile.

| | GB/s | the client's CPU s/GB |
|---|---|---|
| threads | 0.32, 0.47, 0.44 | 2.5 |
| four processes | 0.49, 0.58, 0.63 | 3.0 |
| a plain write and sync | 0.99 | 0.4 |

**That is 1.3 to 1.5 times as fast, and about 2.9 times the first table's start, so the aim of four times is still missed.** These cores can do little more, and it was not timed on 32, nor for a cube.
The rehearsal now charges the median, 1.7 s a GB, which makes the true export about 8 minutes for the aim of 6.

| option | verdict |
|---|---|
| `multiprocessing` | It imports the user's script again, which exports have never demanded a guard for. Ours start as a module, and get the file's descriptor through a socket |
| processes that only download, into shared memory | It would leave one thread to write everything. Not built |
| strips of rows, written past the page cache | It would also spare a small export its wait for the first whole tile, but needs a route that reads unchecked ranges. Not built |
| processes for every export | They take about half a second to start. The threshold of 4 GiB is by that arithmetic |

A writer that outlived its export could spoil the draft of the next. So the kernel kills them with their parent, even if they are paused, and a failed call kills its own and waits for them.
If one dies, the caller writes the rest itself. A client that has its own `transport` uses none.

## Going on after a cut

| option | |
|---|---|
| a log of the finished tiles | not built: it must be synced after the pixels, and would still vouch for bytes that were later spoilt |
| **compare the draft's own bytes with each tile's checksum** | it needs no record and no order of writes. A second attempt reads what the first wrote |

The draft has one name for each file, in a private folder, and is locked. If it is in use, or could be another user's, the export goes on without it.
A tile that the window of an oblong image cuts has pixels that the file lacks, so it is always fetched again. Only exports of a GiB or more leave a draft, and none does if its disk has failed or is full.
