# The memory that a refusal named was not enough

State: partly fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** A solve was told to give its gridders 674 MiB. With those it was told to give them 767, and its facet workers 1,008. On a site each figure costs a restart of every node.

**Cause.** The tester suspected the cutting of chunks, but the service's own refusal was right at once. The first figure was not the service's refusal of the solve. Before it uploads a model, the client has a plain invert of that size checked, and it passed that refusal on.

**Fix.** That early check now passes over a lack of memory, and leaves it to the run's own submission. It still heeds memory where it chooses between drawing a source list and summing it.

**Test.** `tests/service/test_named_memory.py`

**Cost.** A model is uploaded, and deleted again, before its run is refused for memory.

**What is left.** Passing over memory for every model had an image of two million pixels a side uploaded without end. So one of over 16,384 is still refused by the early check, whose figure may be too low for a solve. A check of the run itself, before its model is stored, would serve all sizes.
