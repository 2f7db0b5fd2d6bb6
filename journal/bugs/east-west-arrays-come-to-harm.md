# Two east-west arrays came to harm

State: open. Found by: `python -m benchmarks.no_harm 871000 871300`.

| seed | case | cleaning alone, sigmas | self-calibration | true gains |
|---|---|---|---|---|
| 871081 | seven antennas, 15 degrees, `--max-uv`, thinned | 18.3 | 34.1 | 1.19 |
| 871089 | 27 antennas, eight dumps, no errors, Briggs weights, no gains kept | 1.59 | 1.67 | 1.59 |

**Seed 871081 is a regression.** It had 5.97 sigmas at 5eb12ed9, and 34.1 at 72fcddc4, which places the sky by how the phases turn with the Earth. Its sources are 0.15 beams out of place, where they were 0.03, so that fit has probably taken a false shift for a significant one.

Seed 871089 is the same at 5eb12ed9. It has not been traced, and has no test. The expected failure for 871081 is `test_seven_antennas_in_a_line_come_to_no_harm`.
