# A pixel's spectrum

## The problem

A cube is stored by planes, and a spectrum wants 4 bytes of each. A tile's checksum vouches only for the whole tile, so a checked
spectrum of 16,384 planes of 1,024 pixels read 69 GB.

## Options

| option | read for each plane of 1,024 pixels | |
|---|---|---|
| the whole tile | 4.2 MB | measured below. It remains for the few sub-bands that are steps of their own |
| 4 bytes, unchecked | the plane's record | not built: a damaged store would give a wrong answer |
| the viewer's pyramid, which has checksums for bands of 256 rows | 1 MB, by arithmetic | not built: the first click would still read every tile, and write two objects beside it |
| a second copy, stored by pixels | next to nothing | not built: it doubles the cube, and needs one more step |
| **checksums of 128 blocks of each tile, in the plane's record** | 37 kB | chosen |

The record must be read anyway, to find the tile, and the gridder has the pixels in memory as it writes it. So the blocks cost no further
request, either way. They add 2.7 kB to the record for each tile, and 0.3 ms of hashing for each 4 MB.

## Measured

`Client.spectrum` of 16,384 planes of 1,024 pixels, with the service and the client in one process on two cores of a busy machine, alternately.
The cube was made by `tests.support.images.name_as_cube`, and its planes shared 61 tiles, so every read came from the page cache. That flatters whole tiles.

| | read from the store | seconds |
|---|---|---|
| whole tiles | 68.7 GB | 13.5, 13.9, 13.1 |
| blocks | 0.60 GB | 6.2, 7.0, 5.0 |

In Chromium the same spectrum took 8.5 s, once, and was drawn as it came.

What is left is not bytes. Each plane takes one read of the catalog and two of the store, in turn, with three or four requests at once. At 5 ms a read, a remote store
would by estimate take a minute for so many planes. No remote store was tried. The step's list of records would spare the catalog, and threads would hide the rest.

## Bounds

An answer has at most 256 planes, and begins no plane after half a second. So no request holds a viewing slot for long, whatever the store does, and a click
on another pixel abandons little. The service keeps nothing between requests.

## What failed

The chart first appeared at the first click. That shrank the sky, so the source moved from under the pointer. Its room is now there from the start.
A plane that was not finished still showed the last plane's value under the cursor. Screenshots showed both, and no test had.

## What a spectrum reads

The service reads and checks a 128th of one tile of each plane, or one whole tile if the sub-bands were [imaged one after another](../docs/cubes.md#how-it-runs). Those have a spectrum only once their run is complete.
A spectrum of 16,384 planes of 1,024 pixels read 0.6 GB, and took 5 to 7 s on two cores from a store in the page cache.
