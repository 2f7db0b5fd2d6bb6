# Direct sums in native loops

## The problem

On 5.7e6 visibilities and four cores, a solve against 10 listed points took 9.0 s where DP3 took 1.6, and a predict of 2,000 took 13.5 s where DP3 took 12.
NumPy's sum cost 45 ns a fringe, so both lists were drawn on images of thousands of pixels, and transformed. That took about 14 core seconds, and for the long list several more in the client.

## Options

| | why |
|---|---|
| The calibration's sweep | Its loops are in single precision and have no Gaussians, and a list is held to 1e-6 even where its sources cancel |
| Turning each phasor by a complex product, as an earlier trial did | Six operations for each fringe |
| **z[k + 1] = 2 cos(step) z[k] - z[k - 1]** | Four. Its error grows as the square of the channels, so it begins again every 64 |

One generator of fringes serves the sum over sources and its adjoint, which makes dynamic spectra. Uneven channels take a phasor each.

| ns for each fringe, on 1,000 rows of 64 channels | NumPy | native | difference |
|---|---|---|---|
| 20 points | 55 | 2.2 | 1e-12 |
| 200 points | 46 | 0.46 | 7e-13 |
| 20 Gaussians | 178 | 9.0 | 4e-13 |
| 1,000 places of a dynamic spectrum | not timed | 0.16 | |

These are single runs on a crowded Xeon with AVX-512. Four operations on eight lanes at two a cycle would take 0.1 ns. The lists' figures include Python's set-up for each chunk, and the copies around the sum.

## Sharing the sums

The planner saw only the transform of a list's blank pixels, and so made one or two units. On 32 cores a predict of 2,000 points into 6.8e6 visibilities streamed for 5.3 s, with one or two cores busy.
A plan's costs now include 0.4 ns for each point and visibility, and the same pass takes 0.5 s. The first version shared that cost between a residual's two sets of subgrids, although a predict has one, and a test caught the factor of two.

## Choosing between a sum and a drawing

A list is summed if its fringes number under 2,000 for each pixel that a drawing would have, where a Gaussian counts as 40. That ratio is rough: it comes from the one profile above.
The limit rose from 256 sources to 4,096, which take 1.2 MB of the model's record in the catalog. If a user's quota refuses that, the list is drawn.
That fallback hid a mistake. The API's limit of 256 KiB refused any list of over about 900, and only the benchmark showed that 2,000 were still being drawn. A model's description may now take 2 MiB.
A list of over 256 is summed only for its cost, and not for its accuracy, since the list goes with each call to a gridder.

The client's own time now [counts too](whole-commands-on-32-cores.md#what-each-change-gained), for a list of over 256. It draws on one core, so each source is charged as 1e7 fringes.
