# Compact weights, which were not adopted

One flagged sample makes a chunk store a weight for every visibility, so 12 bytes in place of 8. Two lossless forms were tried.

- **Levels and bits:** each row's one weight, a bit for each flag, and in full any row that has several weights. It was built through accepting, reading, mending, copying and regrouping.
- **zstd** at level 1 on the weights' section, which was only timed.

Each preset gave 30 chunks. Reading is a chunk's weights and visibilities from a folder in the page cache, checked and decoded, three times in turn on one shared core.

| weights | bytes: plain | levels and bits | zstd | ns to read: plain | levels and bits | ns for zstd to decode |
|---|---|---|---|---|---|---|
| `standin`, a tenth flagged | 4.00 | 0.14 | 0.13 | 4.8, 4.0, 3.7 | 5.2, 4.2, 4.6 | 4.5 |
| `faint` | 4.00 | 0.25 | 0.05 | 5.9, 5.2, 4.5 | 6.8, 5.5, 5.5 | 2.6 |
| `karoo` | 4.00 | 4.00 | 0.01 | 4.1, 3.4, 3.4 | 3.6, 3.5, 3.8 | 0.9 |
| random | 4.00 | 4.00 | 3.58 | 4.2, 3.6, 3.6 | 4.1, 3.7, 3.7 | 6.2 |

All figures are for one visibility. Levels and bits also add 5 to 12 ns at ingest where they apply, and under 1 ns where they do not.
They saved nothing on any of our four small real sets, whose chunks have one channel or one weight for each row already.

We expected the smaller read to pay for the decoding. In NumPy it does not: two ways of expanding the bits both left a warm read 0.1 to 1 ns slower. A native loop was not tried, and neither was a cold or remote read, where a third fewer bytes should win.

Levels and bits gain nothing on `karoo`, whose weights vary along a row. zstd's gain there is an artefact, since that preset's weights repeat every eight channels. On flags, zstd would double the time of a read.
Its output may also change with its version, while a chunk that is sent again to mend it must come out as the same bytes.

So neither clearly wins, and chunks are still stored as they were sent. Whoever goes on should know these things.

- A row's checksum must stay that of the chunk as it was sent. Resumed ingests compare it, and so does the search for the same data under two names. Damage is then checked by section.
- An object's key must depend on the stored form. Otherwise a repeat after an upgrade would replace a plain object by a compact one, under rows that give the old offsets.
- A regrouping reserves twice its source's stored bytes, which would be too little while its scratch is plain.
