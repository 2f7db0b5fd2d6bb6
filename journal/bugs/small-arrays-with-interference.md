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

## Weak amplitudes passed for large errors

Later, changes that only altered rounding made seed 907026 keep false gains, with fluxes 21% off where cleaning alone has 13.7%. Scaling its interference by a few millionths did so in seven of eight tries.
Its amplitudes end at 5.4% on one side of that edge, with a significance of only 2.1. From 5% they counted as large, so cleaning alone kept its interference, and the gains seemed to have more than halved the residual. That also excused their loss of flux.

Where outliers are rejected, amplitudes that are not clearly significant now count as slight, whatever their size. The limit is the one that early amplitudes already had to meet.
On both sides of the edge the seed now keeps no gains, and ends at 1.17 sigmas and 6.8%, in 32 reads for 24. These are 14 other draws of its noise and interference, numbers 11 to 24.

| | mean error, sigmas | mean error of fluxes | worst | keeps gains | harms |
|---|---|---|---|---|---|
| 513317c5 | 1.69 | 15.3% | 27.3% | 7 | 0 |
| before the change | 1.51 | 12.3% | 18.8% | 7 | 1 |
| after it | 1.46 | 11.6% | 18.8% | 6 | 1 |

The harm is draw 11, the only one in draws 1 to 28. It keeps no gains, but its fluxes are 17.4% off without the interference and 9.5% with it, where 513317c5 had 12.0% and 10.2%.
Slight false gains are still often kept, since on five antennas the residuals of two cleans differ by more than the 2% that gains must show.

**Draw 11 is within the scatter.** Twenty new draws, numbers 101 to 120, were run once at both commits. The fluxes of one draw differ by up to 17% of the sky between the two, and more often in our favour.

| | mean error, sigmas | mean error of fluxes | worst | draws in which it is over 5% of the sky worse than the other |
|---|---|---|---|---|
| 513317c5 | 1.66 | 15.6% | 24.2% | 6 |
| 31a3362e3 | 1.47 | 11.8% | 22.1% | 1 |

**Tests.** `tests/science/test_small_arrays.py`, and `tests/workflows/test_comparison.py` for the weak amplitudes.
