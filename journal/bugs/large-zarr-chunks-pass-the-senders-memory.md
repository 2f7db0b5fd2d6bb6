# Large Zarr chunks take a sender past its memory

State: open. Found by: an independent tester.

**How it shows.** The manual promises that a sending process holds under 1 GB, and accepts Zarr chunks of up to 2 GB. With one chunk of 464 MB the process held 1.22 GB. With xradio's default chunks it held 0.58 GB.

**Cause.** A chunk is held both compressed and decompressed while it is decoded, and `LARGEST_ZARR_CHUNK` is twice the whole allowance.

**Test.** `tests/formats/test_damaged_recordings.py::test_the_largest_zarr_chunk_that_is_accepted_is_read_within_a_gigabyte` is expected to fail.
