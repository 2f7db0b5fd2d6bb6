# One flipped bit killed an OSD at every read

Scripts: `site/flipped-bit-kills-osd`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Three reads of an object whose nearest copy was damaged killed that OSD three times, and never mended the copy.

**Cause.** Skyfacet read from the nearest copy, and from any copy at a second attempt. Ceph 16 can handle a failed read only on the primary.

**Fix.** Every read goes to the primary. The choice of a copy is gone, and so is the second session that told Ceph where the reader was.

**Test.** `tests/store/test_ceph_store.py::test_every_read_comes_from_the_primary_copy`, which replaces the test that reads are local.

**Cost.** More reads cross the network, and a second attempt at a read no longer avoids a slow OSD, which holds it up until it is fenced. We did not measure this. The published figures for reading from Ceph are from before it.
