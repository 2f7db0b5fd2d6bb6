# Cut-outs, and a client for notebooks

## A small region of a large image

A stored tile is a facet: 8,192 pixels square and 256 MB in a 65,536-pixel image. The lazy xarray view
was a Zarr store whose chunks were those tiles, so looking at one pixel fetched 256 MB.

| option | |
|---|---|
| keep fetching tiles | simple, and right for large regions |
| a new route that reads a byte range | a tile has one checksum, so a range could not be checked. The service would have to read the whole tile for every cut-out |
| **the finest level of [the viewer's pyramid](viewer-pyramid.md)** | it already keeps a checksum for every band of 256 rows, and its float32 is exactly what runs store. No new route |

One tile of 8,192 pixels in a directory store, client and service in one process, three images, on a
machine with a load of 100 on 32 cores (so take the ratios, and not the seconds):

| | seconds | sent |
|---|---|---|
| the whole tile | 2.07, 2.45, 2.44 | 256 MiB |
| 200 x 200 pixels, the first look, which indexes the tile | 0.67, 0.87, 0.93 | 1 MiB |
| 200 x 200 pixels elsewhere | 0.08, 0.09, 0.09 | 0.5 MiB |
| 2,048 x 2,048 pixels, as patches | 0.91, 1.07, 1.17 | 16 MiB |

A pixel costs about 7 times as much in a patch as in a tile. So `RemoteImage.region` takes patches
while they hold less than an eighth of the pixels of the tiles under them. A Zarr store has one chunk
size and cannot choose like that, so the lazy view became an xarray backend array over `region`, and
the Zarr view was removed (it is last in 78d923e's parent).

The price is that reading can write: the first look leaves the tile's index and coarse levels in the store.

## A second class, and not more methods

`Client` speaks in radians and ids, returns plain records, and must import quickly, because every
command is made of it. Accepting quantities there would have doubled each argument's meaning, and
returning handles would have changed every caller. So `skyfacet.client.notebook` is a thin layer above it,
beside the command: both turn the same words into the same request, through `client/wording.py`.

A cut-out is a `CCDData`, since that carries a unit and a WCS, slices, and writes FITS. `Cutout2D` has no
unit or header of its own, and wants the whole array. A test holds ours to what `Cutout2D` cuts from the
exported file, across a seam and over an edge.
