# Model and residual in the facet workers

## The problem

Up to 1df8ee2, each round of minor cycles read its residual and model from the store. A facet's margin touches
up to eight other tiles, and only a whole tile can be checked, so it read up to nine for each image. We had
argued that this is nothing beside a pass, and had not measured it.

On one machine it did seem to be nothing. At 4,096 pixels on 4 cores (671cda5), a run of 191 s spent 135 s streaming,
42 s in minor cycles, 5 s finishing, 4 s loading, 2 s restoring and 3 s between steps. Reading tiles was not among
the workers' 45 busiest lines, because they came from the page cache. Only separate machines showed the cost.

## Options

**Read from the store.** A round depends on nothing but finished steps.

**Read only the margins, by ranges.** Not built. A range has no checksum, and a left or right margin is a range
for every row. It would take a second object for each tile's rim.

**Hold the facets across steps, and save only some.** Not built. It would save writes too, but a lost worker would
cost whole passes, and steps could no longer be read or branched from.

**Keep a copy of what was saved** (cfd3cf2). A worker reads each tile back before the tile is named, and now keeps
those bytes, under the tile's name and checksum. Margins are cut by the neighbours' workers. Whatever is not found,
for any reason, is read from the store. So a copy cannot be stale, and commits and recovery are as they were.

Five machines of 8 cores with S3, 8,192 pixels in 16 facets, the same data and the same 23 passes. Both are 80fb1a0,
the first with keeping switched off. One run of each, in seconds:

| | whole run | minor cycles | restoring | loading | streaming | finishing | between steps | tiles read a round |
|---|---|---|---|---|---|---|---|---|
| from the store | 345 | 159 | 8.8 | 14.4 | 110 | 43 | 11 | 100 to 185 |
| kept | 197 | 40 | 2.2 | 2.5 | 105 | 37 | 10 | 0 |

A round fell from between 7.8 and 12.6 s to between 1.6 and 2.9 s. The restored images differ by 3e-7 sigma. We keep
the copies. The data here are small, 6e7 visibilities; the saving is the same number of seconds with more.

## Whose memory it is

The plan of a run that cleans has 4 more bytes a pixel in a pass, for the model, and 8 more in a round. The old
residual goes when the pass that replaces it begins.

But the coordinator promises a finished facet's memory to others at once, and its tiles are still there. Reserving it
would have given admission a third kind of tenant. Instead, before any facet of any run is loaded, its worker gives up
the tiles of all facets that are neither resident nor about to be. That is more often than is needed, so on a busy
cluster a run reads some tiles again; `tiles_read` says how many. Nothing pins a facet to a worker either: placing is
deterministic, so facets move only when the workers or their other tenants change.

## Other waste

From profiles of the workers, in 1df8ee2 and a206a55:

- Each survey restored whole boxes by FFT to find one peak. Now only the patches near components are convolved.
- A box's noise was found twice a round, at 32 ms each time. Now once, in 7 ms. Growing a mask took 26 ms, and takes 7.
- The coordinator read four tiles of the PSF and stored its middle again for every round.
- The collection after each step walked every library's objects, with the GIL: 4% of a profile's samples.

What remains outside streaming is mostly saving: an image takes 1.5 to 2 s to fold, write twice with a sync, and read
back. Starting the next step before that would let a step build on one that is not committed, so we did not try it.
