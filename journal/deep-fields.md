# Adding a night to a deep image

**Problem.** A new night meant calibrating all the nights again. `--gains` took one run, a branch needs its parent's data, and a mosaic of nights cleans no deeper than each did.

## Where each night's gains are applied

| option | |
|---|---|
| join the nights' tables into one | not built: each has its own bandpass, directions, screens and antennas |
| correct chunks as a view reads them | not built, although self-calibration could then have gone on from any run's gains. Reading has eight threads, would correct a whole chunk for each of its parts, and could not batch the screens |
| **`Subtraction` asks for each chunk's table** | the sweep, the outliers and the screens' batches are as for one table. Cubes, PSFs and deltas needed nothing more |

A chunk does not say which observation it came from, so its first time and frequency tell. Observations with different gains that overlap in both are therefore refused.
A gridder keeps two to eight tables open, and the plan has room for the largest. With more nights than that it reopens them as units pass from one to the next, which was not timed.

[Another page](what-gains-state.md) says how the nights are made to agree on their sources, flux scale and outliers.

## How a night is added

| option | |
|---|---|
| keep each night's residual and PSF, and add them on the facets | not built. It would save reading the earlier nights, but uniform and Briggs weights change with every night, and an exact residual needs a pass over their weights anyway |
| **one read of all the nights with the field's model, and then deltas** | it is `invert --continue`, whose deltas may now start from the given model |

So adding a night still takes a PSF, a read and a delta or two over all the nights. Its cost grows with the field, and only the calibration is saved.
A second read follows if the first leaves too much sky to measure the noise, or if the model was made about another frequency.

## Measured

`python -m benchmarks.deep_field SEED` has four nights of 64 antennas and 1.5 million visibilities each, on 256 pixels, with 60 points and gains of 15 degrees and 5%. Each figure is one run on four cores of a busy machine.
The fourth night's cost includes its calibration, and is set against one self-calibration of all four.

| seed | calibrated by | noise, over the joint run's | time, likewise | reads of the earlier nights |
|---|---|---|---|---|
| 2, with interference and Briggs weights | `solve --refine 4` | 0.99 | 0.51 | 1 |
| | `selfcal --model` | 1.00 | 0.80 | 1 |
| 3, with interference, 128 antennas, 8.3 million visibilities a night and 512 pixels | `solve --refine 4` | 1.00 | 0.43 | 1 |
| | `selfcal --model` | 1.00 | 0.95 | 1 |
| 1, whose noise was not measured apart | `solve --refine 4` | | 0.44 | 1 |
| | `selfcal --model` | | 0.79 | 1 |

The aim was under half of the time. A solve about meets it, and a self-calibration of the night does not, since it cleans for cycles as though it had no model.
At the larger size the last addition took 8.3 s and its solve 5.5, against 32.3, and a gridder's peak was 366 MiB, against 315.
The saving will be less for arrays of 256 antennas or more, whose joint run already reads the data only once. That was not measured, nor was any run on several machines.

**The position is that of the first night.** A tilt of the antennas' phases that never changes is a shift of the sky, which no calibration can see. One run on four nights averages four such errors, whereas later nights are tied to the first one's model.
At first that looked like a failure: the error over the whole image was 1.5 times the joint run's. The empty sky had the same noise, and cleaning afresh with the same gains changed nothing.

## What a refinement does

The guide used to list these rules, which a night's solve follows.

- Each pass leaves about a quarter of the error with 24 antennas. Delays are searched for up to three turns at the band's edges.
- The antennas' mean phase is 0, unless a `--reference` is named.
- An antenna is flagged where its amplitude is clearly under a third of the median. `--min-baselines` applies only if it is given, and `--min-snr` only above 3.
- A gain that the first solve flagged comes back if the antenna shows a signal.
- With 2,000 antennas, each interval of a plain solve takes 48 MB, or 128 MB if self-calibration also corrects the sky's position. Each interval of a refinement with eight directions takes 4.2 MB.
