# A comparison with cleaning alone takes a small array past its limit on reads

State: fixed. Found by: reading the code.

**How it shows.** With 40 antennas, 128 channels and `--max-reads 3`, a run with no errors or with 5 degrees reads the data 3.75 times.
Beside a line, a flare, a surveyed source or interference, runs have read 4.5 and 6.25 times under a limit of 3, and 8.25 times under one of 4.3.

**Cause.** The sample can be no thinner than a quarter, and cleaning alone is never cut short. A shallower rival would let false gains pass, so the run spends time to keep its answer right.

**Tried.** [One more round from the gains' own model](../tight-limits.md#a-comparison-in-two-passes) kept the first two runs within their limit, but let rejected gains shape the image.

**Fix.** [A limit that is too tight for a comparison is refused](limit-on-reads-costs-answers.md), and cleaning alone keeps any other. The tests are `test_a_comparison_keeps_within_the_least_limit_on_reads` and `test_a_comparison_beside_a_line_keeps_within_the_limit_on_reads`.
