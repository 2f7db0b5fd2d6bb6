# Times and antennas in chunks

**Problem.** Chunks are sorted by uvw, and knew only each row's number in its source. Selecting by
time and solving for gains need its time and antennas; selecting by window needs the window. With one
channel a row was 44 bytes, so what is added to a row counts.

| for each row | bytes | one channel | verdict |
|---|---|---|---|
| float64 time, two int32 antennas, as in a Measurement Set | 16 | +36% | not built |
| float64 time, two uint16 antennas | 12 | +27% | not built |
| **an index into the chunk's distinct times, and two antennas, all uint16** | 6 | +14% | kept |
| derive them from the row number | 0 | | true only of simulated data |

They go **after the weights**, not in the head. A predict reads only heads, so it reads no more than
before, and whatever needs times needs the visibilities too. The two new header fields fit in high
words that were always 0, so one parser reads both editions.

Measured on 1,990,000 rows of one channel, on a busy machine, three times each, alternately:

| | before | after |
|---|---|---|
| bytes a row | 44.0 | 50.1 |
| decoding, CPU-seconds | 0.004 to 0.006 | 0.013 to 0.017 |
| decoding and gridding, on one pinned core | 2.02 to 2.34 | 2.06 to 2.26 |
| `skyfacet ingest`, user CPU-seconds, at first | 7.4 to 11.5 | 8.6 to 12.5 |
| the same after the fix below | 10.2 to 15.2 | 8.2 to 11.2 |

Unpinned, gridding had seemed 12 to 31% slower, which ten milliseconds of decoding could not explain.
Pinned and in the other order, the difference went. Ingest really was a CPU-second slower in every pair.
Its profile showed something older: a bundle scanned all its rows once for each group, 2 s of 9. One
sort does that now. Ingest of 1,600 channels took 13.5 to 14.0 user seconds before and 14.6 to 16.5
after; a profile of its reading, encoding and checking shows 5% more.

**What an observation holds** (windows, dumps, antenna names) is an object in the store, named by its
record. In the record itself, 16,000 frequencies would be copied into every run, every checkpoint's
commit and every call to a gridder. The sender declares it, so the service checks every chunk against
it: a selection trusts it to leave chunks unread.

## MSv4

Sorting, staging and sending were lifted off the Measurement Set behind `formats/archive.py`, and an
MSv4 is a second reader of numbered rows. It uses zarr alone: xradio brings 27 packages, Dask among
them, and xarray behaves differently when Dask is there, so even the tests keep it apart.

5.2e7 visibilities of four correlations, four processes, three times each on a busy machine:

| | seconds | largest process |
|---|---|---|
| MSv2, Stokes I | 12.2 to 15.0 | 246 MB |
| MSv4 in xradio's default chunks of 103 MB | 14.5 to 15.3 | 420 MB |
| MSv2, IQUV, so four times the output | 37.9 to 43.7 | 253 MB |

IQUV keeps the blocks of Stokes I, and so takes four times the scratch. Smaller blocks would have kept
that down, but make chunks less compact for every later pass.
