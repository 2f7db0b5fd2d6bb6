# All the directions of an H5parm

**The problem.** DP3 and Rapthor solve for 20 to 50 directions, which WSClean applies by facets. We could apply one of them, at ingest, and none in a predict. Here the part of the image that is nearest to a direction is its **region**, since our facets are squares.

## Options

| option | |
|---|---|
| The taps of our own screens | They cannot imitate a region's edge, and erred by 18% in a prototype |
| A pass for each direction | It needs nothing new of the workers. But each pass of a residual must predict the whole model, so 25 directions cost 625 predicts. Not built |
| Each direction as a term of the model, and as a sub-band | Every facet would hold every direction's planes. We estimated over 30 GB for 4,096 pixels and a flat spectrum. Not built |
| **A unit is transformed once for each region, and each facet masks its own pixels** | A facet keeps spectra only for the few regions that it touches, and one set of pixels. So checkpoints, shards and minor cycles are unchanged |

A unit's samples are all held, which the plan counts. It takes at least as many facets as there are directions. Deltas know nothing of regions, and are not used with them.

**The service never opens the file.** HDF5 can name other files, so the client looks the solutions up, by the code that an ingest uses, and uploads plain numbers. They travel as a model's tiles, which gives them its quotas, checksums and deletion.

**An image divides by the gains**, where WSClean multiplies by their conjugates and rescales. For phases those are the same. Dividing leaves the weights alone, and a gain that is flagged in one direction is flagged in all, so one PSF is exact in every region.
With a gain for each feed, Stokes I has their mean, which vanishes if they are opposite. So an image leaves out an antenna whose feeds differ by over 60 degrees more than the others' do.

## Measured

A predict through the solutions of DP3's `ddecal` is within 1e-6 of its own `h5parmpredict`. Predicts, images and residuals are within 1e-6 of direct sums, in `tests/uses/test_regional_gains.py`.

These are single runs of 3.9e7 visibilities and 2,048 pixels, on three cores of a busy machine.

| | without gains | 25 directions | a gridder's peak, and a facet worker's, in MiB |
|---|---|---|---|
| invert | 2.6 s | 60 s | 1,190 and 596 |
| predict | 2.4 s | 46 s | 664 and 620 |

So a direction costs about one plain pass, which is the roofline of this design, as it is of WSClean's. Every facet is still sent every region's contributions, most of which it drops. That would matter between machines, where this has not been run.

**Cleaning needs a fair array.** A source's sidelobes in another region are not the PSF's. With 12 antennas and phases that differed at random between directions, cleaning diverged, and said so.

## Details that left the guide

- An H5parm has no windows, so other programs cannot tell apart two channels of one frequency.
- Readers take the nearest solution, so we write each interval at its middle, or at both ends if that is safer. Delays and bandpasses are written at every channel.
- If `gains.reg` is a file of the user's own, the regions go to `gains.h5.reg`.
- Any one of a direction's patches also names it. Tables such as `error` are passed over.
- If an earlier release solved a file in TAI without converting its times, apply those gains as an H5parm.
- Source lists that earlier releases drew may not be checked against the data's band and baselines.
- An export that goes on after a cut does not fetch the tiles that it has, nor whole files of planes.
