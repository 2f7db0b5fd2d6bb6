# A screen for each antenna

**The problem.** Only a few bright sources had gains of their own. Behind an ionosphere of 10 degrees a deep field on 300 antennas ended at over three times the noise, with hundreds of false sources.
Degrees here are the rms at 1 GHz of the phase that differs both between antennas and between directions.

## What a screen acts on

| option | |
|---|---|
| The model of each pass, through the transform's own subgrids | It needs no list, and suits a million sources. But the effect must be the same on any plan, and a subgrid's image is right only near its own samples, so every plan would need wider margins. The corrected data would change with each model, so a delta would no longer be exact, and an export would need a second predict |
| Direct sums over a list | A cleaned model has 10,000 to 100,000 pixels, since points between pixels and Gaussians have many each. That is thousands of ns a visibility |
| **A list of the model's pixels that the gains keep, on a grid of its own** | Directions already keep their points in this way. The corrected data depend only on the table, so one line in `Subtraction` serves images, cubes, snapshots, dynamic spectra, exports and deltas |

The first two were not built. The price of the third is that the list lags the model by a pass, that it stops at 131,072 pixels, and that each gridder makes the grid for itself.

## Taps

A baseline's E conj(E) - 1 is fitted across the field by 13 by 13 waves, each of which shifts the visibilities by whole cells of a grid that is oversampled 1.5 times. A point gathers 16 by 16 by 4 cells, for a spectrum's mean and its slope.
The gradient is the same loop run backwards. The errors against a direct sum, as shares of the effect, are:

| one source, at | 10 degrees | 30 degrees |
|---|---|---|
| the middle | 0.55% | 0.69% |
| four other places | 0.3 to 0.6% | 0.55 to 0.9% |
| the very corner | 1.0% | 1.7% |

## The solve

Each antenna takes a Newton step with the others held still. One normal matrix, from 16,384 samples, serves them all. Each ring of modes has a prior, which is learnt from all the antennas.
A prior needs the gradients' noise, and that is mostly other errors and not thermal. So the baselines are summed in two halves: what the halves agree on is signal, and the rest is noise. That needs no model of the noise, and gives the test for whether there is a screen at all.

The first version converged, and then swung or drifted away. Each row below is one run, on 150 antennas with four dumps unless it says otherwise.

| what went wrong | cause | cure | noise over thermal, before and after |
|---|---|---|---|
| The steps of the innermost tenth of the antennas changed their sign each time | On a baseline of a few cycles across the field, all the sky adds up in one mode | Baselines count from 4 to 8 cycles on | 1.59, 1.40, with the next row's first cure |
| Amplitudes of 30% at the brightest source | The screen acted on the model less the directions' points. What those leave of a source is 1% of it, and soaks up its errors a hundred times enlarged | First, the screen was solved without the pixels near directions, but still applied to them | 3.06, 1.21 |
| A mode at a direction grew by 1.4 times in each step | Solving on one sky and applying to another is no least-squares problem, and had a negative eigenvalue | One sky for both, without the directions' patches | 1.43, 1.10 |
| False sources around the bright ones, under a residual at the noise | The model had fitted the early errors, partly where no baseline lies | The final clean begins again | 1.40, 1.02; and 1.75, 1.23 |
| The effect was 17% from a direct sum, on a sky of seven sources | With free priors a screen went wild between the sources, where taps cannot follow it | No ring may have more variance than in a Kolmogorov screen of 60 degrees | under 2% |
| At 20 degrees, 1.75 with eight dumps | Faint variables had gains of their own and the screen's too. Twelve rounds were too few | Their patches are left out, and slow screens get up to 24 rounds | 1.07, with the row above |

| wrong guess | what happened |
|---|---|
| The common gains follow what the directions leave, and so lead the screens astray. In 9d538da53 they took their step from the screens' sky | They changed half as much, but the image ended at 1.10 against 1.11. It was removed |
| The screen should have its own mean | It and the common gains chased each other for ever, by a degree in each pass |
| More points for each direction would leave less | A tolerance of 0.1% for 1% changed nothing. Six points cannot fit a source that cleaning has scattered |
| A wider hole around each direction, or a step of 0.4, would end the swing at 20 degrees | The screen's steps were calmer, but the residual swung as before. It does so with no screens too |

That swing is what limits strong screens. A direction's points, like the screen's list, are those of the model one pass earlier. So the flux that phases have hidden comes back by two interleaved series, each gaining only the lost share in two passes.
Listing them again between a round and its pass should halve the passes. It was not tried.

With no screen, but an early model, the halves agreed on 0.1 degrees at 18 times the noise. So a screen must also be over 0.5 degrees, and is sought only if the directions' phases differ by 2 degrees.
A run without those does just what it did before.

## Measured

`python -m benchmarks.screens SEED SEED+1 --set ...` makes each row. Every field has a dynamic range of 100,000, flags, uneven weights, extended sources and errors of pointing.
These are single runs, on seeds that guided the design unless they are marked as new. The aims were 1.2 times the noise, bright peaks within 3%, and at most three false sources.

| antennas | degrees | sources | other | noise over thermal | worst bright peak | false sources |
|---|---|---|---|---|---|---|
| 300 | 3 | 1,000 | new | 1.00 | 2.8% | 2 |
| 300 | 10 | 150 | thinned, 128 channels | 1.01 | 0.5% | 3 |
| 300 | 10 | 5,000 | new | 0.95 | 3.8% | 1 |
| 300 | 20 | 1,000 | new; it warns | 1.40 | 3.9% | 3 |
| 150 | 10 | 150 | | 1.10 | 2.3% | 3 |
| 150 | 10 | 1,000 | | 1.02 | 3.6% | 5 |
| 150 | 20 | 150 | eight dumps | 1.07 | 1.7% | 6 |
| 150 | 20 | 1,000 | | 1.26 | 3.3% | 6 |
| 150 | 20 | 150 | seed 13, whose directions do not converge either | 5.9 | | |

Nine more rounds made the row of 300 antennas at 20 degrees worse, at 1.53, so it is not a lack of rounds that limits it. Its cause was not found.

A rough screen, whose shortest wave is 3% of the field, ended at 1.45 against 2.67 with no screens. Its own estimate was 1.29, just under the limit for a warning, so that limit is now 1.2 where there are screens.

On the simulator's own ionosphere (`tests/test_screens.py`) the first two trials found nothing, since the model was still shallow. Only the third and last did. So trials now go on while the peaks lost would earn a warning.
That run gave the same image, to the bit, when a gridder, a facet worker and the leader were killed in three of its solves.

## Cost

At first a screen cost 116 to 2,700 ns a visibility on true units, and images of 16,384 pixels or more got none. [Long rays](screens-on-long-rays.md) has what mended both.

## Their form

A screen's phase goes as 1/f and has up to 2.5 cycles across the image, and its log amplitude goes as f² and has up to 1.5. Each scale is shrunk by as much as its noise explains. What all the antennas share is left to the sky, so a screen takes no source's changes.
One pass lists the model, the next solves, and the third applies them. A refinement keeps them, and a plain solve drops them.

[Halos](halos.md) later mended most of what limited strong screens and thinned data.
