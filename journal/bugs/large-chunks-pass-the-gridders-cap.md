# A self-calibration of very large chunks killed its gridders for memory

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** An archive pushed chunks of 4.1 million samples. A run asked for gridders of 807 MiB, was given 810, and failed after twelve of them were killed at up to 947 MB.

**Cause.** The search among the outliers samples 16 times as densely as a survey, which for a small observation is every sample. It built a record for each before it dropped those that were no outliers.

**Fix.** The places and ranks are drawn as before, and records are built for 65,536 at a time. The sample is the same to the bit. The tester's run now completes with no kill.

**Test.** `tests/science/test_sample_memory.py`

**Cost.** One more copy of what is kept.

**Not done.** The other operations were not measured on the largest chunk at their least cap.
