# A comparison with cleaning alone takes a small array past its limit on reads

State: partly fixed. Found by: reading the code.

**How it showed.** With 40 antennas, 128 channels and `--max-reads 3`, a run with no errors or with 5 degrees read the data 3.75 times.

**Fix.** Slight gains are now held against [one more round from their own model](../tight-limits.md), and both runs read 3 times, with the same errors.

**What is open.** Beside a line, a flare or a surveyed source, or if the gains may have moved or dimmed the sky, cleaning alone still begins from nothing and is never cut short. So does the clean that leaves out interference.
Such runs have read 4.5 and 6.25 times under a limit of 3, and 8.25 times under one of 4.3. The short comparison took one of their images from 5.5 to 8.7 sigmas, so they spend time to keep their answers.

The expected failure is `test_a_comparison_beside_a_line_keeps_within_the_limit_on_reads`.
