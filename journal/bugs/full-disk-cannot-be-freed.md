# With no service, nothing could be deleted once the home's disk was full

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** Another program filled the disk. `delete` then failed with "database or disk is full".

**Cause.** A deletion begins with a commit, and between commands SQLite's log has no pages to use again.

**Fix.** A catalog keeps a file of 6 MiB beside it. If SQLite finds the disk full, that is deleted and the write is made again. The file comes back when a catalog is opened with room to spare.

**Test.** `tests/embedded/test_alone.py::test_deleting_makes_room_on_a_disk_that_another_program_has_filled`

**Cost.** 6 MiB for each home.

**What is left.** A program that is still filling the disk can take that room first.
