# Mosaics by tiles

Users joined `-pb.fits` files with their own scripts, on one machine. A mosaic had to become a durable run, larger than any node, for cubes too.

## The shape of the run

| option | why it was or was not taken |
|---|---|
| in the client, as cut-outs are | It is not durable, and every pixel would pass through one machine. |
| a step for each facet | A facet has no receipt, so a fault repeats the step, and a cube would take a step for each plane. |
| a `Rewrite` with a unit for each tile of each plane | Taken. Receipts, progress, recovery and sharing exist already, and the coordinator did not change. |

Only the last was built. A mosaic of single images is a cube of one plane, so the cubes' routes, exports and verification serve it.
A first step chooses each plane's beam, and a last one names each plane's tiles. Deleting a run deletes all that its planes' records name, so the first step lists the other runs' tiles in an object of its own.

Pixels are mapped between two SIN projections by one rotation, which is exact. The tests hold it to 1e-6 of a pixel against astropy's WCS, which the gridders therefore need not load.
Each restoring beam is turned and foreshortened into the mosaic's frame before the common one is chosen, since near a pole the pointings' norths differ by tens of degrees.

## Interpolation

This is how much of a Gaussian's peak is lost, midway between four pixels. The quintic was chosen.

| beam, in pixels | bilinear | cubic | quintic |
|---|---|---|---|
| 2 | 29% | 8.4% | 5.2% |
| 2.5 | 20% | 3.0% | 1.2% |
| 3 | 14% | 1.2% | 0.3% |
| 4 | 8% | 0.3% | 0.03% |

## What went wrong

**Tiles had seams.** Each tile's input was first smoothed in the Fourier plane, as a cube's planes are. A smoothing of under two pixels is cut off at the Nyquist frequency, and rings far beyond any margin.
Two tilings differed by 4e-4 of the peak, which was about the noise. With a kernel that is tapered in the image, a test holds them to 1e-5.

**The weights promised too little noise.** The mosaic's noise was the least possible, but 20% above 1/sqrt(W). A clean to 1 sigma within a mask takes noise into its model, and the residuals had 0.87 to 0.93 of the thermal noise.
Each cell now leaves out the pixels to which most was restored. On four new skies, the noise is then -0.3% to +2.1% from what W says.
That cannot mend a clean that has run away. On one sky three of the seven had components in over a quarter of their pixels, and residuals of 0.4 to 0.5 of the thermal noise. The mosaic was 20% noisier than the best.

**Fluxes at the rim were 2 to 4% too high.** The first guess was noise, but every error was positive. A source is blurred before it is divided by the primary beam, so its outer side is raised by more than its inner side is lowered.
Those skies had restoring beams of a twentieth of the primary beam, which is far coarser than a large array's. With baselines 1.6 times as long, the worst errors in a narrow band were 1.3 and 1.9%. Nothing in the product changed, and `-pb.fits` divides in the same way.

**One source missed 3%.** In a band of 50%, at 12% of the beam, the fitted peak was 2.5% too high and the summed flux 7.8%. An independent review traced such errors to [the correction of faint pixels](bugs/faint-sources-at-the-rim.md), which is mended.
That took one sky's worst error at the rim from 4.8% to 2.0%. Two new skies of seven pointings, with seeds 666 and 667, then had 2.1% and 5.4%. So the aim of 3% is still missed, by two sources whose peaks are as wrong as their sums. That was [traced later](bugs/mosaic-rim-in-a-wide-band.md), to a fit that stopped at an index of -8.

The simulated pointings see nothing beyond the main lobe, so these figures leave out the sidelobes of sources that no image holds.

## An independent trial

These are the worst errors of peak or summed flux, in new skies of two or three pointings, before that repair.

| case | where a beam is over 40% | at the rim |
|---|---|---|
| around the pole, with the mosaic centred on it or beyond it | 0.4% | 2.1% |
| declination 70, across a right ascension of 0 | 0.5% | 1.3% |
| the same, with each image centred 0.2 degrees from its pointing | 0.5% | 1.2% |
| pixels and beams that differ by two times | 0.2% | 0.8% |
| a band of 50% | 1.2% | 4.8% |
| the same, with one band 5% higher, which is accepted with no warning | 6.3% | 4.6% |

Two runs of one observation gave the right image and twice the right weight. Both that and the higher band are [now refused](#two-requests-that-are-now-refused).

`export --products noise` now leaves out restored pixels as a mosaic does. On 14 deep cleans it had read 0.91 to 1.00 of the thermal noise, and now reads 0.98 to 1.03.

## Time, memory and faults

On two nodes of one core, on a shared machine, seven images of 2,048 pixels gave a mosaic of 3,402 by 3,316 in 10.6, 10.8 and 11.4 s with its export.
reproject, in turn with it and on two threads, took 40.7, 46.1 and 42.4 s bilinearly, and 54.1, 58.8 and 53.8 s bicubically. Nothing was profiled or tuned, and no large cube was timed.

A mosaic of 12,244 by 11,934 pixels, which is 1.2 GB with its weights, took 68 s on nodes whose workers had 1,000 MiB in all. No gridder passed 270 MiB.
Killing every process of the leading node, a third of the way through the smaller one, raised 10.7 s to 19.8 s and changed no checksum.

Each tile reads whole tiles of its inputs, up to five times over. With the 256 MB tiles of the largest images, reading will probably be the limit. That was not measured.

## Two requests that are now refused

An independent review found that two runs of one observation doubled the weight, and that bands whose middles were 5% apart gave fluxes 6% too low. Both were accepted in silence.
Runs that share an observation are now refused, and so are bands over 1% apart. We first compared their selections too, but two different selections can hold the same samples.

## What is refused, in detail

- All or none of them must lack a continuum, by `--subtract` or `--fit-order`. But a model may be subtracted from some alone if it does not show where their images and primary beams overlap the others' in the mosaic. A source shows out to 1% of its restored peak. Keep that model until then, so that this can be checked.
- A dirty image lacks the sources that [its gains subtract](../docs/calibration.md), so it is refused if another run has one of them in the overlap. A restored image has them.
- In Q and U, all or none must have had `--parang`. Data that [cannot be given it](../docs/polarisation.md), such as those that CASA has turned, are taken to be in the sky's frame, with a warning. Their observations must still be stored.
- A primary beam cannot be given as a FITS cube.
- Pointings are taken to have independent noise. Two runs that share an observation or its regrouped copy are refused, and so are two of one pointing whose data overlap under different names. Once an observation has been deleted, only an identical ingest is noticed.

## The figures that left the guide

These are the worst errors among 60 sources, in seven simulated pointings whose noise differs by three times. The rim is where the nearest pointing's beam is between 12% and 40%.

| width of the band | flux in the overlaps | flux at the rim | noise, against the least possible |
|---|---|---|---|
| 10%, on two skies | 0.6% | 1.9% | +0.6% |
| 30% | 0.5% | 2.1% | +0.5% |
| 50%, on three skies | 0.6% | 1.7 to 3.0% | +0.6 to +2.2% |

These are whole commands on two cores, three times each, by `python -m benchmarks.mosaics`. reproject interpolates bilinearly here, and neither smooths nor measures the noise.

| seven images of | `skyfacet mosaic` | `reproject_and_coadd` |
|---|---|---|
| 384 pixels a side | 1.7 to 1.9 s | 2.1 to 2.4 s |
| 2,048 pixels a side | 10.6 to 11.4 s | 41 to 46 s |
