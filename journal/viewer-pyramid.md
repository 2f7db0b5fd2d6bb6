# The viewer's pyramid

An image is stored as whole facets, of up to 8,192 pixels a side: 268 MB under one checksum. A
viewer wants 256 by 256 cells at any of nine levels, within tens of milliseconds. Its very first
tile, the whole image, depends on all 17 GB.

Everything here was measured on a machine that other work kept at a load of 19 to 46 on 32 cores.
S3 is SeaweedFS on that machine. Lists are repeats.

## When to make it

Each option's own work was timed on one facet of 8,192 pixels, in ms. Only the last was built into
the service.

| | folder | S3 | |
|---|---|---|---|
| no pyramid: read the whole facet for a tile | 157, 135, 131 | 897, 885, 964 | the overview needs 64 of these, each time |
| no pyramid: 256 ranged reads, one for each row | 6, 7, 6 | 3,792, 3,557, 3,345 | nothing to check them against |
| one ranged read of a band of 256 rows, with its checksum | 5, 3, 3 | 34, 29, 34 | serves only the finest levels |
| on the facet worker, from memory, as the run ends | 230, 245, 240 | 445, 346, 299 | added to every run |
| (writing the facet and reading it back, for scale) | 1,845, 1,009, 523 | 2,543, 3,019, 2,956 | |
| **when someone first looks, kept in the store** | 362, 336 | 1,660, 1,921 | once |

On the facet workers the whole pyramid would be ready at once, for a quarter of a second on each.
That is nothing in a day's run. But it lies between submit and complete in every run: 19 to 22 ms
for each facet of 2,048 pixels, against 37 to 96 to write it. Every product would also take a twelfth
more of the store, looked at or not, and older images would still need the lazy path. So there is
only the lazy path. Its price is 19 to 22 s at the first viewing of 65,536 pixels, behind a progress
bar. On our S3, two at a time, 64 facets would take about a minute; we did not run that.

Ranged reads were kept for the two finest levels, which would otherwise double the storage. They
could not be checked, since the only checksum is the facet's. The lazy pass reads and checks the
whole facet anyway, so it now notes each band's checksum on the way.

| levels stored | size | to make, S3 | its memory | a tile of level 1, folder | S3 |
|---|---|---|---|---|---|
| 1 and up | a third | 2,320, 2,606 | 117 to 144 MB | 2 to 3 | 22 to 34 |
| **2 and up** | a twelfth | 1,660, 1,921 | 34 to 44 MB | 13 to 19 | 78 to 94 |

No job builds it. A request for a tile builds what it lacks for half a second, and answers 202 if
that was not enough. So there is no state to recover, any node can carry on, and the work stops when
the viewer leaves. Nothing in the catalog names the result, so a run could be deleted under a
builder: each request looks for that as it ends. A process that dies in just that moment leaves an orphan.

## What a coarse cell holds

We put 64 point sources, with a beam of 3 pixels, into 8,192 pixels of noise, and counted those
whose cell is brighter than 99.9% of the cells of noise alone.

| | 7 sigma, cells of 16 | of 256 | 20 sigma, cells of 16 | of 256 |
|---|---|---|---|---|
| one pixel of the cell | 1 | 0 | 0 | 0 |
| the mean | 4 | 0 | 45 | 0 |
| **the greatest** | 63 | 60 | 64 | 64 |

With the usual mean, a wide field looks empty. The greatest has two costs. The background rises, to
2.6 sigma at 16 and 4.2 at 256, so the limits follow the view. And negative sources vanish, so the
least is offered too, as a second pyramid. Maxima also combine in any order, which lets facets of any
size be reduced apart, and still give exactly the cells of the whole image.

## In the browser

Tiles are sent as float32 and coloured there. They are larger than pictures would be, but a new
stretch fetches nothing, and the value under the cursor is exact.

With no GPU, OpenSeadragon's canvas drawer gave 31 and 52 frames/s, and its WebGL drawer 7.7, so we
use the canvas. We could not measure with a GPU. The Python packages that we found to carry
OpenSeadragon are whole applications, so its one minified file is kept in the tree.

## What we got wrong

- We first left out the two coarsest levels, so that the overview would appear piece by piece. That
  drew 1,024 cells on 948 pixels of screen, which skips one row and one column in 13, and the
  sources in them. Now a cell is never smaller than a pixel of the screen.
- Four requests for the overview were meant to keep both builders busy. It took over 30 s, most
  likely because a browser makes like requests wait for one another; its cache is now turned off.
- We put north up by turning and mirroring OpenSeadragon's view. A test that double-clicks on a
  source lost it: the double-click ignores the mirror. Tiles are now flipped as they are coloured.
- Limits that reached to the brightest cell left a field of 2,560 sources nearly black. They now
  stop at 300 times the background's spread.

## What the maps cost a pass

The coordinator adds one number for each unit and facet (67 ns), and once a second looks up 4,096
sampled chunks (0.4 ms for a million units). The bits take 512 bytes of the live record, where one
for each unit would have taken 125 KB a second. Nodes' memory goes with the reports that they already made.

## The viewer at 111f88ec

`python -m benchmarks.viewer FOLDER` measures it on a stored image of 65,536 pixels (17 GB, in a
folder, out of the page cache). Three runs, with one API process, on a machine that was busy with
other work, in a 1,600 by 1,000 window with no GPU:

| | |
|---|---|
| first viewing | 19, 19 and 22 s; the pyramid takes 1.4 GB |
| later viewings | 0.4 to 0.9 s |
| zooming from the whole image to its pixels, then dragging | 56, 49 and 51 frames/s; the slowest frame 117 ms |
| a tile of the two finest levels | median 25 to 45 ms, worst 78 |
| a coarser tile | median 7 to 14 ms, worst 24 |
| status calls meanwhile | 99% within 26 ms, worst 218 |
| the API process | grows from 95 MB to at most 407 |

That is over loopback. A tile is 256 KB and a screenful about 30 of them, so a slow link sharpens slowly.

## What a pyramid costs

The first viewing of an image reads all of it once, and leaves a **pyramid** beside it in the
store. That is a twelfth of the image's size, and as much again if someone asks for troughs. It
does not count against quotas, is made again if it is damaged, and is deleted with its run.

## The times that left the guide

By `python -m benchmarks.viewer`, the first viewing of 65,536 pixels took 19 to 22 s with one API process over loopback, and later ones under a second.
