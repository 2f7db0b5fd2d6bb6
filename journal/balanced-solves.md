# Solving against a model that lacks extended flux

On `demo` the default cycles left fluxes 10% wrong, even on data with no gain errors. Least squares weights a
baseline by the square of its flux. So the few short baselines that see hundreds of janskys outvote all the others,
and theirs is just the flux that a shallow model lacks. The inner antennas' amplitudes rise to supply it, the
corrected data lose it, and no later model finds it.

## Designs

From a throwaway script of one process, with ducc0 for the passes and our own minor cycles and solver. Each figure is
the residual over the thermal noise, for two seeds at 256 pixels. The last column is one seed at 768 pixels, with
the worst flux error.

| weights in the solve | `demo`, 48 antennas | with no gain errors | `cored`, 64 antennas | the whole `demo` |
|---|---|---|---|---|
| plain, as before | 1.74, 1.35 | 1.72, 1.25 | 1.11, 0.87 | 3.77, 4.8% |
| none under a tenth of the longest baseline | 1.05, 1.06 | 1.03, 0.99 | 1.21, 0.95 | 1.87, 0.75% |
| falling as the fourth power, under a fifth of it | 1.07, 1.09 | 1.06, 1.07 | 1.22, 0.94 | 2.61, 0.74% |
| **no baseline above the median** | 1.18, 1.17 | 1.16, 1.14 | 1.08, 0.90 | 2.39, 0.79% |
| less for baselines that fit badly, in four rounds | 1.17, 1.14 | 1.15, 1.18 | 1.40, 1.17 | |
| both of the last two | 1.10, 1.12 | 1.07, 1.09 | 1.82, 1.39 | |
| plain, with phases alone in the middle cycle | 1.15, 1.04 | 1.22, 1.08 | 1.22, 1.30 | |

The cut is the best on `demo`, and I had expected it to ruin `cored`, which it did not. But it is a guess about
the sky that is made from the array: one far antenna would put most others' baselines under it, and those antennas
would be flagged. The cap at the median (1e6e1b8) needs no length at all. It is taken from the sums in the solver,
follows whatever the model says is bright, and leaves every antenna all its baselines. On five kinds of point
sky it mostly changed the residual by a few percent, either way.

Weights from the misfit were my favourite, and lost: they reached 21 times the noise on one extended sky of 27
antennas. Phases alone left flux errors of up to 1.8% on `demo`, and doubled the residual of 20 antennas with constant gains.

## What it costs

It hurts where there are barely enough baselines. In 100 random cases, 10 ended above 1.5 times the noise with the cap, and 7
without it. The worst were single dumps: 14 against 2.0, for 32 antennas. The solver also holds a second copy of one
interval's sums. A single `solve` stays plain least squares unless it is asked, since its model is the user's.
