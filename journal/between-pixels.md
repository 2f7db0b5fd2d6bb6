# Points between pixels were restored too faint

With sources between pixels, a bright one's relative flux was often wrong by 1.2 to 1.7%, where the aim is 1%. Figures are
from a throwaway script of one process, with ducc0 for the passes. The service's are in [a page of their own](selfcal-measured.md).

## The cause

I suspected the measure, the corners, the mask and stopping early. But the worst source was always the one nearest to a corner
of its pixel, it was always too faint, and the true gains left it so. On 32 antennas with Briggs weights and a beam of
3 pixels, in 16 seeds:

| | worst flux error, median | runs above 1% | residual over thermal noise |
|---|---|---|---|
| the default cycles | 1.62% | 14 | 1.07 |
| cleaning with the true gains | 1.48% | 16 | 1.08 |
| the mask grows by 1, or by 3, in place of 2 | 1.45, 1.50% | 16, 16 | 1.16, 1.03 |
| no mask, to 3 sigma | 1.56% | 16 | 1.74 |
| to 0.3 sigma | 1.46% | 16 | 0.13 |
| a hundredth of the noise | 1.46% | 16 | 10.4 |
| a loop gain of 0.05, or of 0.5, in place of 0.2 | 1.52, 1.09% | 16, 10 | 1.09, 1.09 |
| pixels half as wide | 0.90% | 1 | 1.03 |
| sources on pixels | 0.03% | 0 | 1.01 |
| no cleaning: the true points, spread by Lanczos's kernel | 0.06% | 0 | 1.45 |

The last row clears the measure and the beam, and the measure is unchanged. The fault is Hogbom's model. It shares the
point among the four nearest pixels, which is too wide, and then mends only what the baselines see. The Gaussian
beam reaches further in uv than they do, so it shows the rest.

## The remedy

Before each deep round, the 11 by 11 pixels around a bright component are fitted with one point, spread by Lanczos's kernel.
That replaces them if it leaves less residual there, and radler goes on from it. On the same data, in 16 or 24 seeds:

| | worst flux error, median | passes |
|---|---|---|
| as it was | 1.52% | 31.0 |
| 4 pixels to each side, for points over 0.1 pixels off centre | 0.66% | 25.9 |
| **the same, over 0.02 pixels** | 0.26% | 21.8 |
| 3 pixels to each side | 0.37% | 22.8 |
| 2 pixels | 1.25% | 27.6 |
| a least-squares kernel of 11 pixels | 0.25% | 21.1 |

I had not expected to save passes. One fit does what took Hogbom several major cycles.

## Doing no harm

The kernel's wings widen the automatic mask, which trebled on one snapshot of 1,128 visibilities. That run then diverged.
Asking for a 30% better fit only moved the divergence to another of 80 random cases. Keeping the wings out of the mask left
10 to 12 of them above 1.5 times the noise, against 6 as it was and 3 with the wings.

In 200 more cases, 13 ended above 1.5 with the fit and 17 without, but it ruined three. Those, and the snapshot, had far
sidelobes of 0.089 or more. So there is no fit above 0.06, a limit that was chosen on these same cases.

## In the service

Three new seeds for each row, with the same data before (7d345f1) and after (8849cdd). The rows are the guide's.

| between pixels | worst flux error | residual | passes |
|---|---|---|---|
| 32 antennas, Briggs | 1.21, 0.52, 1.47% became 0.15, 0.61, 0.08% | 1.05 to 1.09 became 1.00 to 1.01 | 30 to 31 became 19 to 26 |
| 24, independent gains | 0.27% became 0.15% | 1.09 to 1.23 became 0.99 to 1.01 | 25 to 29 became 18 to 20 |
| 27, constant gains | 0.14% became 0.08% | 1.07 to 1.10 became 1.00 to 1.04 | 26 to 31 became 17 to 19 |
| the same, one channel | 6.0% became 5.9% | 1.12 to 1.30 became 0.96 to 1.03 | 28 to 40 became 21 to 25 |
| 64 antennas, 2,048 pixels, one seed | 0.41% became 0.07% | 1.05 became 1.02 | 26 became 16 |

One seed of `demo` went from 0.87% to 1.03%. So I ran 24 more both ways in the script: the mean was 0.335% in both, and no
seed moved by more than 0.03 points.

## What is left

Nothing is fitted beside a mask's edge or a brighter component. For multiscale, high sidelobes and the image's edge, see [the later trials](bugs/bright-point-near-the-edge.md).
Two points that are a beam or two apart keep Hogbom's error. Of the 200 cases, 53 still had an error above 1%, against 54. Most
of those that I looked at had one channel or a narrow band, and so [cannot be centred](centring.md#what-is-left).
