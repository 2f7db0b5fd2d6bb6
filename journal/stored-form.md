# The stored form: sections, objects and the chunk table

Figures are from a shared machine at a load average of about 15.

## The problem

Until 964d72b each chunk was one object, with one checksum for its head and one for all of it.

- A density or PSF pass read 12 bytes a visibility and used 4, because weights could be checked
  only together with the visibilities. Times and antennas came last, so they could not be had alone.
- A residual pass read the head twice. The gridder along rays needs all of a unit's coordinates
  before its first sample, so every invert would have done the same.
- Compact chunks from input in time order are small, and the true run has 7e7 of them. Each cost a
  durable put and a commit.
- An open observation had one catalog key for each chunk. At 7e7 chunks and 250 bytes a key, that is
  17 GB, and etcd's quota is 8 GiB.
- A gridder read a whole page of the table, 440 KB, to find one chunk. A unit takes a few chunks
  from every dump, so nearly every one of its chunks is on a different page.

## Objects

| option | for | against |
|---|---|---|
| one object for each chunk | a chunk can be mended in place | the table below |
| **one object for each request, its body unchanged** | no copy, no state in the API, and one put before the acknowledgement | the sender chooses the size; a chunk cannot be mended in place |
| one object for each request, with like sections of all its chunks together | a request's coordinates could be read as one range | a unit takes one chunk from an object, seldom more, so nothing is saved; the API must copy |
| the API packs many requests into large objects | objects of one size | it must delay acknowledgements or hold accepted data in memory |

Only the first two were built. `Observations.accept_several` on four threads, into the directory
store and SQLite, in MB/s, the median and range of three runs:

| chunk | one to a request | many to a request |
|---|---|---|
| 0.26 MB | 117 (116 to 119) | 618 (593 to 670), with 48 |
| 1.1 MB | 420 (411 to 447) | 1,831 (1,744 to 1,881), with 48 |
| 8.4 MB | 1,633 (1,209 to 1,649) | 2,049 (1,771 to 2,480), with 6 |

**Mending.** Sending a chunk again used to overwrite a damaged object. With many chunks to an object
that would be a read, a splice and a write, and two of those at once could undo each other after both
had been acknowledged. So a mended chunk is a new object, which readers try second.

**Alignment.** Padding sections to 4,096 bytes would suit `O_DIRECT`, but would cost 6 KB a chunk
and put a property of one disk into the public format. They are padded to 64 bytes. A reader that
rounds a range outwards to whole blocks reads at most 8 KB more, and its arrays are still aligned.

**Times** were an index of 2 bytes a row into a list. They are now 8 bytes a row, which spares every
sender a sort and every reader a copy. A row's coordinates grew from 38 to 44 bytes. The difference is 0.03% of
a row of 2,000 channels, and 7% of one with 4.

## The table

A row has 88 bytes of summary and 100 of location, so the true run's table is 14 GB. A page keeps the
two apart. The planner reads only summaries. A gridder reads 128 locations, 14 KB, in place of
770 KB, and each location has its own checksum, seeded with the chunk's index.

A full page leaves the catalog at once. To notice that a page is full without scanning it after every
request, the request asks for 16 of its rows, the last among them, and scans only if all are there.
Whoever commits the page's last row passes that test, in whatever order the rows came. We first
thought of looking only when a page's last index arrives, but parallel uploads overtake each other, so
most pages would have been missed. Sealing now reads one small record for each page, with its tally.

## Chunks that are too large for a unit

| option | why not |
|---|---|
| cut wide chunks as they are accepted | how wide is too wide depends on the image, which is not known then. A chunk of whole rows would also become thousands of rows of the table |
| cut a chunk's box into squares, without reading it | the planner would not know how many rows each square has, and most would be empty |
| list each part's rows in the plan | 4 bytes a row in every plan |
| **read the coordinates, halve the chunk, and name each part by a box and a range of channels** | chosen: 69 bytes a part, and an exact footprint for each |

A part's membership takes only comparisons of stored numbers, so no two processes can disagree about
it. Floating-point sums of the parts' weights would not add up exactly to the chunk's. So one part
counts the chunk and its whole weight, and every part counts the visibilities that it really holds.

The price is that a pass reads a chunk once for each unit that has a part of it. At first it was once for
each part, on eight threads, which could have held eight chunks of 200 MB beside the plan's memory. That is why [regrouping](regrouping.md)
exists. A plan may have a million parts.
