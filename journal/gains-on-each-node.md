# Fetching gains once for each node

**Problem.** The true run's table has 2.2 GB with its screens. A gridder keeps 32 MB of it, and its node 344. We had thought that a unit goes through the intervals in turn.
In fact its chunks follow the transform's order: the read's mean unit changes its interval 404 times, among 174. So nearly every chunk needed another tile, and waited for it with the core held.

| TB in one pass, by a replay of the true plans | gridders asked for | nodes fetched | once for each node |
|---|---|---|---|
| a wider solve with screens | 8.5 | 7.1 | 1.1 |
| the PSF, or a delta | 29 | 10 | 0.4 |

The replay misses that a solve reads each tile of screens twice, once for a batch's effects and once for the sums. Real units of the read asked for 107 TB. Only 64 homes serve what the nodes fetch.

## Options

| option | verdict |
|---|---|
| the table in each facet worker's memory | That takes 2.2 GB from the hosts of facets, which are short of slots for w-planes. |
| gathering a unit's solutions before it takes the core | They would take up to 240 MB, for each of two units. |
| chunks in order of time | Towers would be filled and transformed more often. Not tried. |
| the disk for everything that workers share | Every run would add a group to the cache's ledger, for objects that gridders keep anyway. |
| **the node's disk, for tables that a gridder cannot keep** | Chosen. |
| **reading three tiles ahead** | Chosen. A unit's coordinates are known before it begins, so even the first read overlaps the work. |
| **flags as bits** | Chosen. They are all that a PSF or a delta needs, and take 390 kB. |

Chunks are read past the kernel's page cache. So were tiles at first, which by the rehearsal added 280 s to the disks' 1,650 in the read. They now go through it, where the kernel may drop them at any time.

An entry's name has the object's key, its checksum and the job. Each read is checked against that checksum. So no entry is stale, and a pass that is repeated still finds what the store has lost.
A read that fails ahead of time is dropped, and the gridder then asks the store itself, so that an error is its own finding. With no cache, or a full one, tiles come from the node's facet worker as before, but ahead.

## The gain

These are three real units of each true pass, on one gridder with a real cache folder. A peer was made to answer in 10 ms, which is a guess. The images are the same to the last bit.

| | tiles asked for | fetched | seconds waited, in about 95 or 30 of work |
|---|---|---|---|
| a wider solve, before | 1,333 | 1,333 | 14.4 |
| with an empty disk | 1,333 | 467 | 1.0 |
| once the node has the table | 1,333 | 3 | 0.2 |
| the PSF, before | 580 | 580 | 6.0 |
| with an empty disk | 281 | 281 | 4.2 |
| once the node has the table | 281 | 1 | 0.3 |

The first and fourth rows give the node no memory, where the replay finds it a sixth and two thirds of the tiles. In a whole PSF a gridder now asks for at most 1,564 tiles, where it asked for 7,000.
Flags are not read ahead, so each tile's first reader on a node still waits. Nothing ran on separate machines.

## The cost

A tile takes 0.3 ms of CPU to read from the disk, and 0.6 to write. A gridder's plan has 31 MB more, if its table may outgrow it.
Each pass adds its table to the cache, within the cache's own limit, until the run's entries are the least recently used.

## What remains

On 24 machines, whose tables fit, gridders waited for shared objects for 6% of the thinned passes. Half of that was for tiles of density, and a quarter for the screens' sky. Neither is read ahead.
