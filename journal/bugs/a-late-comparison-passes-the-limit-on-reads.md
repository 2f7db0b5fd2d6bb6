# A late comparison passed the limit on reads

State: fixed. 31a3362e3 has the same code.

**How it showed.** A mock run with `--max-reads 4` read its data 4.19 times. An independent review brought that about in 7 of 51 mock runs, by flagging the first sample's gains. It was never seen on data.

**Cause.** A limited run judges its gains on its sample. If it has given that sample up, it judges them last, when its cycles have used every read. Cleaning alone then made its first residual without asking.
It had no read for a round either, so the rival was a dirty image, and the user got that if the gains were dropped.

**Fix.** With no read left, the run keeps its image, and warns that any gains are unproven. That warning is `out_of_reads`, so the image is at best doubtful.

[An earlier overrun](comparison-overruns-the-limit-on-reads.md) had another cause.

**Test.** `tests/workflows/test_deltas.py::test_a_run_that_gives_up_its_sample_keeps_its_limit_and_tells_that_it_has_no_rival`

**Cost.** Such gains are not held against cleaning alone. Keeping reads for that would take them from the cycles of every run that gives up its sample.
