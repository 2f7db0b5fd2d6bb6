# An MSv4 whose conversion was interrupted is imaged as whole

State: fixed. Found by: an independent tester.

**How it shows.** A set had two windows, in which a point had 1 and 3 Jy. xradio was killed within the second partition, or between the two. `invert` then exited 0 with half of the visibilities, and gave 1.000 Jy for 2.000. Unlike [lost flags](msv4-missing-chunk.md), both cases leave a trace.

**Cause.** xradio writes a partition's metadata, and then its arrays in turn, of which `UVW` and `WEIGHT` are the last. `check_complete` excuses an absent chunk of either because the other reads as NaN, although the visibilities are there and unflagged. The rows are then dropped as padding.
Only as its last step does xradio give the root the type `processing_set` and consolidated metadata. `find_all` looks for neither.

**Test.** `tests/formats/test_damaged_recordings.py::test_a_partition_with_visibilities_but_no_weights_or_uvw_is_refused` and `test_a_set_that_xradio_has_not_marked_as_finished_is_refused`

**Fix.** A NaN weight or uvw excuses the other's absent chunk only where there is no visibility either. A set of xradio's whose root has neither its type nor its index is refused, with the way to accept one that was put together by hand.

**What is left.** A conversion that adds to a finished set, and is killed between two partitions, leaves no trace.
