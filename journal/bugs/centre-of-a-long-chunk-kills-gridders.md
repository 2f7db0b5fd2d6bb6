# A chunk of millions of rows took memory that no plan counted

Scripts: `centre-of-a-long-chunk-kills-gridders`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** One pushed chunk had 4,179,000 rows and one channel. With gridders of 800 MB, an `invert --centre` was accepted, and failed after six kills for memory. Without `--centre` it peaked at 757 MB, and with Briggs weights or `--interval` it just passed the cap.

**Cause.** A gridder holds the whole of a chunk while it cuts parts out of it, which was 234 MB here, and the plan allowed nothing for that. It also copied the chunk's coordinates, read the next chunk before it let the last go, and made temporaries of all the rows to choose a part's. With a centre it rotated all the rows twice, with more temporaries.

**Fix.** A plan counts the largest chunk that it cuts, with what a selection, a centre or a search for outliers adds, and cuts parts for the room that is left. Rows are rotated once, and are rotated and chosen in blocks. The last chunk is let go first, and a long one's coordinates are not copied. The script's run with `--centre` is now refused at submission, with a sentence that asks for 931 MiB. At the memory that a refusal named, it completed with no kill, and so did a predict, a solve that rejects outliers, and an invert with a centre, chosen dumps and Briggs weights. That last peaked at 852 of 968 MiB.

**Test.** `tests/planning/test_parts.py::test_a_plan_leaves_room_for_the_whole_of_a_chunk_that_is_cut` and `tests/state/test_views.py::test_parts_of_long_chunks_are_read_in_the_memory_that_is_planned`.

**Cost.** On small gridders such a chunk is cut into more parts: the script's control took 96 s, against 42 s in 30df955. The refusal took about two minutes, since three sizes of part are tried, and it blames the image where it should blame the chunk. The allowance is cautious, so some runs that just fitted are now refused.
