# Small arrays with interference came to harm

State: fixed. Found by: `python -m benchmarks.no_harm 907026 907027`, in which 3.44 sigmas became 59.7, with no gains kept.

## Cleaning diverged

We guessed that interference had passed for a flare. That was wrong: with no interference, a plain clean ended at 69 sigmas. Two of the five antennas are so close that their baseline lifts the whole PSF by 0.1.
Minor cycles cut that off at the PSF's edge, so each round took away more than twice what the baseline measured.

[Continuing the PSF](../cut-psf-and-edges.md) mends that for joined sub-bands, and the seed now goes from 3.04 to 2.25. But radler takes no PSF wider than its image, so single bands still diverged.
Padding its images would take four times the memory. Instead a single band goes to Clark's CLEAN if the mean of its PSF's rim is over 0.75 of the rim's rms. Other runs are unchanged.

We cleaned 60 skies from seed 908600, with 5 to 12 antennas, two of which were under 2% of the array's length apart. These single bands ended above 1.25 sigmas, before or after.

| the rim's mean over its rms | radler | Clark |
|---|---|---|
| 0.95 | 1.46 | 0.94 |
| 1.70 | 81.9 | 0.90 |
| 1.74 | 1.46 | 1.06 |
| 1.76 | 0.94 | 1.45 |
| 1.96 | 1.53 | 1.29 |
| 1.99 | 119 | 1.29 |

The limit was chosen with these in view. An `mgain` of 0.3 left the first seed swinging at 2.2 sigmas, and more damping of the Gaussians left 25 or more.

## Rejecting interference vouched for false gains

Next we gave interference to the 72 unthinned skies with up to seven antennas among seeds 908000 to 908599. One came to harm: 908400, from 2.55 to 4.15 sigmas.
It has no errors, but kept amplitudes of 1.4%, because its residual lacked the interference that cleaning alone still had.

Slight gains are now held against a clean that leaves interference out too, as gains beside a line already were. The seed keeps no gains, and ends at 1.60, in 39 reads for 28. A run with a limit on reads goes without that clean, whose first step took one from 3 reads to 3.25. With limits of 30 and 100 reads, this seed came to no harm.

**Tests.** `tests/science/test_small_arrays.py`.
