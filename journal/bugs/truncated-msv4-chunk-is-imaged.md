# A truncated chunk of an MSv4 is imaged as garbage, or crashes the command

State: fixed. Found by: an independent tester.

**How it shows.** xradio 1.3.0 compresses with Blosc by default. With one file of `VISIBILITY`, `WEIGHT` or `UVW` cut short, as by an interrupted copy, `invert` exited 0 with errors of 0.05 to 1.8. With chunks of a few MB the command died of SIGSEGV, and said nothing.

**Cause.** The Blosc decoder trusts the length in the frame's header, and reads beyond its buffer. `Partition` asks only whether a chunk's file exists. Bytes 12 to 15 of a frame give its length, which nothing compares with the file's. Truncated Zstd chunks, which xarray-ms writes, are refused.

**Test.** `tests/formats/test_damaged_recordings.py::test_a_blosc_chunk_that_is_cut_short_is_refused`

**Fix.** Before an array is read, each of its Blosc files is held against the length in its own frame. That costs one small read for each file. An independent review then cut a shard whose index is at its start, which is now held against that index, and a gzip chunk, whose error gave a traceback.
