# Wrong answers that exited 0

Real observations and outside checks found results that were wrong although their commands succeeded. The
transform was not at fault. This entry covers those outside self-calibration's policy. The simulator had hidden
most of them: its fields are narrow, its sources are points, and its only reader was ourselves.

## A small image of the whole sky

`invert lwa --size 64 --scale 4000asec --niter 1000` took 170 s, left 4 times WSClean's residual, and reported
3.5 times too little noise. `skyfacet plan` showed the one cause: 256 facets of 4 by 4 pixels. A facet's padding
must stay above the horizon, so a field of 71 degrees needs small facets, and cleaning used the same ones. Each
took the noise from its own 16 pixels, far less than a beam. Each got 3 of the 1,000 iterations, and spent
them on the whole image. Each read the tiles of all the others.

| | facets of passes, of cleaning | seconds | reported noise of the dirty image, Jy/beam | residual rms |
|---|---|---|---|---|
| before | 256, 256 | over 170 | 1.56e5 | 4 times WSClean's |
| now | 64, 1 | 6.7 | 5.63e5 | 8.8e4 |
| WSClean | | 0.3 | 5.63e5 | 1.0e5 |

Cleaning now has facets of its own, of at least 128 pixels, whenever those of the passes are smaller. Two other
cures were considered and not built. Measuring the noise over a box's margin too would have left the iterations
and the time as they were. Refusing such fields would have turned away an instrument that people use.
The planner also stops making facets smaller once they are 32 pixels or less, unless the horizon requires it.

What is left of the time is about 0.8 s for each of seven passes, most of it the coordinator's fixed cost for 64
facets. Boxes still share a round's iterations equally, so a small `--niter` on a large image takes more major
cycles than in WSClean.

The field's limit was given as 81 degrees by the geometry, where the corners pass the horizon, and as 63 by the
planner. Neither is the limit, which depends on how the size divides into facets: these 71 degrees work. Both
refusals are now one sentence, which advises the 63 degrees that work at any size.

## The source list

It had a row for each island of components, with a round Gaussian of the island's spread. M87's core and jet
became one Gaussian, whose visibilities were 1e-10 Jy where the data have 1.45. Fitting better shapes would
still not predict the model, and a reader of WSClean's format subtracts the list or calibrates against it. So the
list now has a point for each pixel of the model. The islands are still useful to people, and went to a
catalogue in another format, which no calibration program will mistake for a model.

The old list rounded right ascensions to 1.5 milliarcseconds, which is 7 of M87's pixels. Positions now carry all
that double precision holds. codex-africanus reads and sums the list to within 1e-6 of our predict on a field of
20 degrees, and within 2e-6 on M87, where the last bit of a right ascension is 6e-7 radians of phase.
Tried once by hand on a simulation, DP3 6.6 predicted from the list to within 6e-8 of ours.
A model of Stokes Q had been listed as Stokes I, and now has its own column.

The cost is that a multiscale model gives a long list. WSClean writes a Gaussian for each multiscale component,
but we keep only the sum of the components.

## Models

WSClean ignores a model's unit, and we had copied that. Even `simulate --model` labelled its sky as Jy/beam.
Multiples of the jansky are now converted. Jy/beam is refused: dividing by the beam's area would give the right
total, but a sky that is convolved twice. `MJY` is refused because it may mean milli or mega. B1950 is refused,
since the pixels would have to be turned as well as moved. A dirty image that is named by its run's id is still
accepted, because predict is the adjoint of invert and people test that, but the run warns.

Finite pixels can add up to infinite visibilities. A limit on each pixel would have to assume the worst about
the others, and would miss models that runs make. So the visibilities themselves are checked as they are made,
which covers residuals and solves too. Every image tile is checked in the same way, where only dirty ones were.

## The PSF after gains are flagged

`invert --gains` already made its PSF from the samples that the gains leave. Self-calibration made its PSF once,
before it had any gains. A new PSF after every solve would add half as many passes again, and major cycles
correct a slightly wrong PSF anyway. It is therefore made again once, before the final clean, and only if the sum
of the weights has changed. The share of flagged gains would have been the wrong test, since a real array has
antennas with no data in many intervals. The new step has a new name, because a product never changes once it
can be read.

## The rest

- **The last half cell.** With an odd number of cells the grid begins in the middle of one, and the planner took
  a chunk in that half cell to be off the grid. The existing test put its edge samples in one chunk with others.
- **`NAME.Q`.** A name was taken as proof that two observations belong together. The service now keeps the four
  names for one owner. Since two users can race, and an owner can delete `NAME` and use it again, clients also
  compare the owners and the fingerprints of the sources.
- **Formats.** `--gains g.h5` wrote Zarr, `-o x.h5` wrote FITS, and `--plot x.gif` wrote PNG. One function now
  finds the format for a name, or refuses it. The H5parm is tested with losoto's reader. Tried once by hand,
  DP3 6.6's `applycal` with it took a simulation's misfit from 3.0 Jy to 0.73.
- **An option given twice.** The last value won, for every option and not only `--model`. All are now refused,
  except by `up` and `node`. Refusing them there too was a mistake, which the audit found at once: whatever starts
  a cluster gives its defaults first, and the operator's options after them.
- **Cut-outs.** `residual` and `model` were looked up again for every tile, so an image could change cycle while it
  was read. The manifest now gives the step's own name, which the client and the page's viewer use from then on.
- **Overspending `--niter`.** Clamping what is left at 0 would only have stopped the failure. The cause was that
  iterations were shared among the boxes above the threshold, while a refit could lift another box above it. So
  could a bright pixel just across a seam, which opens the automatic mask. Both sides now ask the same question.
- **A run that is paused again shows no reason.** This had already been fixed, in aeb0053: the reason comes from
  the run's record, and `tests/state/test_runs.py` checks it.
