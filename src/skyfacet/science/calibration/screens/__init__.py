"""Screens: each antenna's gain as a smooth function of the direction. See docs/calibration.md.

    V_pq = g_p conj(g_q) [M_pq + sum_i (E_p(l_i) conj(E_q(l_i)) - 1) S_i exp(2 pi i u.l_i) + ...]

The points i are the model's pixels when the screen was solved, less the sources that have gains of
their own. A table of gains keeps them, as it keeps its directions' points, so what it takes from
the data depends on no later model and on no plan.

| module    | holds                                                                  |
|-----------|------------------------------------------------------------------------|
| `modes`   | the functions of the direction of which log E is a sum                 |
| `sky`     | the choice of those points                                             |
| `kernels` | interpolation between cells, and along rays                            |
| `frames`  | coarse grids of u, v and w: one upright, and others along the long rays |
| `cells`   | the points' visibilities on those                                      |
| `taps`    | the sum above and its gradient, as a filter on those cells             |
| `lookahead` | the same for many of a unit's chunks at once                         |
| `sums`    | what a solve adds up for each antenna                                  |
| `misfit`  | what the taps leave of a screen, which is kept within the promise      |
| `fitting` | one step of Newton's method, with a prior that all the antennas teach  |
"""
