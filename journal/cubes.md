# Cubes: many planes from one read

## The problem

Each sub-band was a step of its own, which read whole chunks and rewrote the run's record. So a run could have 256, could not clean them, and
was three to four times slower than WSClean. Cleaning with `--subtract` also put the continuum back into a line's image.

## The choices

**The scatter is a reduction, and not a task with a receipt.** A task could be redone by the plane that misses its piece, as in regrouping. But it would have to hold
the whole model on one gridder, and transform it for every load. As a reduction it has the facets' model, of any size, and their ledgers. What the facets add up is only
the list of scratch objects. The price is that a lost piece cannot be redone alone: the workflow reads all the data again, and makes only the planes that lacked one.

**A plane takes the steps of the ordinary workflows, in one process.** `operations/in_process.py` gives an operation what the workers would, and a history carries out each step as it is
asked for. So weights, the repeat with a finer kernel, divergence, masks, multiscale and restoring are the very code of a single image. A second loop of major cycles
would have been shorter than that runner, and would have drifted.

**One plane is one task.** Groups of eight could share a plan, which is 0.03 s of a plane's 0.4. But a crash would repeat finished planes, and a receipt is small enough:
4,096 planes took 1.35 MB of the catalog.

**Passes of the whole cluster stay for a few dirty sub-bands.** We meant to delete them. But a plane of 65,536 pixels fits no gridder, and two planes would use two cores.
We looked again once planes had strips, and both still hold. The release makes such sub-bands, so users would lose them. The two ways share `Image.sub_band`, and differ only in their means.

**A mean that misses is made from finer planes.** At first it only got a warning, where 111f88ec had made it again. The mean of 64 planes of noise already had a bound of 1.6e-6, since the alias of a hidden source would not average down.
A pass over all the data would need every plane's density. So the planes are made again from the same pieces, as drafts, with a kernel as fine as the miss asks for. Each draft also stores what rounding to single precision took from it,
since that alone is too much once the mean is under a few hundredths of the planes' peak. Such a run takes over twice as long, which was not timed. Predicting the miss, and taking the finer kernel at once, was not tried.

**The continuum is fitted to 64 bins.** A fit to every channel needs the cube transposed, and a broad line is faint in each channel. In bins it stands out, and they are few enough to
read whole for each strip. On 3,000 simulated spectra, a Gaussian line that peaks at 8 sigmas of a bin lost 2.1% of its flux to a first-order fit. We had guessed under 2%.

**Dynamic spectra are a cube of snapshots.** Summing in the read itself would spare the scratch, but needs sums of places times dumps times channels on the facets. As planes, they have the same
receipts, digests and recovery for nothing. The sum is NumPy, with a recurrence along even channels: 2.4 ns for a sample at a place, where a native prototype took 0.2. At 1,000 places it would be worth writing that.

## The true run's planes

A default gridder of the true run has 4.3 GiB, and a cleaned plane of 8,192 pixels wanted 12. For each pixel it held 56 bytes of earlier steps' images, 16 of sums and model, and 36 for each w-plane's two spectra.

| way | verdict |
|---|---|
| a task takes three gridders' memory | not built. Two cores in three would idle unless every step had threads, and the scheduler and the caps would both change |
| predict first, store the residuals, and then invert | not built. It halves the spectra, but writing and reading 8 bytes a sample on Ceph is about 200 ns, more than gridding it |
| spectra for a strip of the uv plane at a time, and images in the store | chosen. A facet goes from strip to strip by its own snapshot, so neither the transform nor any operation changed |

Loads are dealt from the pieces in rows along v, so the strip seldom moves, and each load transforms little of the grid.
The first try left the number of w-planes to the planner. Strips then had one slot, every unit folded each plane again, and the PSF of 1.1e7 samples took 8 minutes. Now a plane has no more w-planes than slots, if that fits.

**Admission looks at no data.** A plane halves its chunks until its plan fits, down to a fixed size. The trial plans chunks of that size in the grid's corners, with the finest kernel too.
A first version stopped at the limits of ordinary parts, which refused cleaning 1,024 pixels in 1 GiB.

**A plane's lists are counted.** Its pieces and chunks had a 32nd of its memory, which nothing enforced. A snapshot of the true run may have a piece in each of 4.3 million objects, and so three times that.
The transform now gives up what the lists take. Smaller loads were not tried, since they make more chunks. Dynamic spectra hold no list.

**The list of scratch is shared.** A unit's objects go to one facet, which its first chunk chooses, so that every attempt chooses alike. An object takes 48 bytes there, and begins with an entry of
fixed size for each of its planes. So a plane reads its pages of the list, and then 108 bytes of each object, where it read a directory as long as its piece.
A vast scatter keeps blocks of channels in different units, and writes objects of 128 MiB, since pieces would otherwise have a few hundred rows.

## A plane's checkpoints

A plane of the true cube is hours of one core. Any fault, any small run that borrowed its gridder, and every new coordinator made it begin again.

| way | verdict |
|---|---|
| a receipt for each major cycle | not built. It takes ten times the commits, and either the planes go in step or the scheduler needs units that wait for units |
| name a checkpoint in the catalog | not built. The gridder would have to answer in the middle of its unit, and progress, which may never fall, would need two copies |
| a cache in the store, which no record names | chosen. The workflow is replayed already, so a save is only its finished steps and their objects |

- **An object has its last key from the start**, whether it is in memory or not. So saving writes what is not yet there, and renames nothing.
- **A receipt names only copies.** Images that had waited in the store used to become products as they were. With shared saves, a zombie could then delete what its rival's receipt names.
- **The last save is the receipt.** We first meant to delete everything. But a plane that ends while there is no coordinator would then lose all its hours.
- **A mark spares the listing.** Listing a folder on Ceph asks 256 shards, which 16,384 short planes should not pay. Each asks for one absent object instead.
- **A lost image no longer has the data read again.** Only its plane begins again.

A resumed plane still reads and sorts its samples once, to count them and to plan. A pass is not saved part of the way.

## The rehearsal

The aim was 1.5 hours. On a Xeon the rehearsal gave 17.5 and 17.0, and once its stand-ins kept their finished passes, 19.7. A repeat of that took 0.3 more for the planes.
The last three share one sampled plane, and the last two have later code throughout.

| part | hours | roofline | why |
|---|---|---|---|
| planning | 0.03 | | the run is accepted after 0.7 s |
| `pieces` | 0.99 | 0.91 | disks. Four fifths of the data are off the planes' grid, and are read only to be counted |
| `planes` | 18.7 | 5.8 | 6.2e8 rows a plane at 23.2 microseconds, in 10 reads, and 1,240 s besides |

The sampled plane of 8,192 pixels peaked at 3.0 GiB. We had guessed at three major cycles and 8 microseconds a row.

The step takes three times its roofline. We guessed that lent gridders were to blame, but in a trace of the repeat no plane was called off, so checkpoints gain nothing without faults.
Nine planes in ten had ended by 7.6 hours. But 96 must wait for a second round, and those that did were mostly of the lowest frequencies, which have 1.3 times the mean of rows, where the highest have 0.8.
Many also began hours after the first gridders were free. The last one took 13 hours, by the rehearsal's assumed spread of speeds.

### From 19.7 hours to 5.9

Each row is one rehearsal with a newly sampled plane, on a crowded Xeon. The aim was 3 hours, and 5 microseconds a row.

| | hours | `pieces` | `planes`, and its roofline | microseconds a row | reads | fixed seconds |
|---|---|---|---|---|---|---|
| as above | 19.7 | 0.99 | 18.7, 5.8 | 23.2 | 10 | 1,240 |
| [steering](steered-planes.md), faster minor cycles, and the next two changes | 6.3 | 1.00 | 5.3, 2.7 | 10.1 | 6 | 464 |
| the third change too | 5.9 | 0.98 | 4.9, 2.4 | 9.8 | 4 | 466 |

- **No long unit queues behind another at the end of a pass.** We had meant to give each plane its own cost, but the largest already came first. While any small run was active, a gridder was given two planes at once, and the second waited for hours.
  The step took 3.2 times its roofline, and takes 2.0. That change was not rehearsed by itself.
- **Of a chunk that is off the grid, only the weights and coordinates are read,** since each plane counts those. The scatter reads 5.8 bytes a visibility in place of 12.2. But the rehearsal shows no gain, and still says that disks are the limit. We did not find out why.
- **The density is summed while the samples are first counted, and the dirty image is gridded beside the PSF.** The sampled plane's peak stayed at 3.0 GiB.

We had taken sorting for half of a row's time. A profile gave 0.3 microseconds for each read, and 1.2 for each transform of its four channels. So the transforms are now most of it, and [one grid](one-grid.md) is no faster for each sample.
A plane needs two residuals, because a wide field's shear spoils the estimate of the last rounds.

Half of the step is still its tail, since a plane has one core: the largest has 1.3 times the mean of rows, and may fall to a slow machine. Sharing a plane's loads among a node's idle cores was not built.
Nor were middle major cycles on a sample of the rows, or sorted loads on the node's disk. The slowest 1% of small runs took 2.5 s in the first of these rehearsals and 5.4 in the second, among under 200.

## What `plan` says

For the true cube it said 2.5 hours. It took a clean for eight inverts, and left out reading, minor cycles and the wait for the slowest plane.

| counted as well, in turn | hours |
|---|---|
| six major cycles, their rounds, and ten reads that are each sorted | 8.7 |
| what Ceph costs the cores and the disks, as in the rehearsal | 11.1 |
| the slowest of 4,000 planes, whose times have a spread of 20% | 17.7 |

The costs of sorting and of a round, and the spread, were taken from the rehearsal, so that agreement is no test. Five real cubes on two cores, of 1,024 and 2,048 pixels, dirty and cleaned, were not used in the fit.
For those, `plan` gave 0.9 to 2.0 times the true time.

## Speed

The first times were taken by hand, on four cores of a Zen 5 whose others were busy, and repeats differ by 10 to 20%.
The aim was twice WSClean's speed from a Measurement Set. With the ingest it is 1.5 times for single channels, 2.3 for the larger planes, 2.1 cleaned, and 0.9 for snapshots.
[The standing benchmark](../docs/cubes.md#speed), on a Xeon and with less data, gave 1.2 dirty, 1.2 cleaned to the same depth, and 0.8 for snapshots. The two versions were not timed in turn.
[At its full size on 32 cores](beside-the-releases.md#cubes-at-5c00ef65) it did worse.

One dirty plane of 1,024 pixels and 242,000 samples, in seconds of one core by the profiler:

| part | at first | now |
|---|---|---|
| towers | 0.18 | 0.18 to 0.23 |
| the sample that bounds the error | 0.105 | 0.06, without two stable sorts |
| planning | 0.07 | 0.04, with all the gridder's memory and so one unit |
| reading, sorting into towers, finishing and the rest | 0.15 | 0.15 |

Cleaning took 5.3 of a plane's 10.8 s in radler, because the plan's four facets made four boxes, each padded to the whole image. As one facet, a plane takes 8.1 s, by the gridders' own count.

The roofline of a snapshot is its transforms. It has 6 layers of w, which the kernel widens to 13, on a grid 1.75 times the image: 0.15 s, whatever the samples. WSClean's whole snapshot
takes 0.44 to 0.53 s at its default accuracy, so twice its speed leaves next to nothing for a synced write, a download and another synced write. No layout helped beyond the noise:

| a snapshot | seconds |
|---|---|
| as planned | 0.27 |
| one facet, and 1, 4, 16 or 64 subgrids | 0.32, 0.24, 0.22, 0.26 |
| a grid of 1.5 times, which lets faint sources outside alias | 0.21 |

Closing that gap takes a kernel without layers, such as separable w-projection. It was not built.

## What failed

- A plane was first given the least memory in which a plan for the stored chunks fitted. Those are sorted, and a small plane's rows are not, so snapshots that had
  been accepted were refused on the gridder. A margin of a tenth only hid that.
- Joining a plane's four tiles, and writing its FITS rows at once, showed no gain beyond the noise: 11.9 s before, and 12.5 and 13.9 after, while WSClean's time rose as much.

## The common beam

It is off by default, since it blurs every plane to the worst one. The beam starts as the largest and grows to take in each other in turn, which is exact for two.
That needs no solver.

## Not tried

Planes that are too large for a gridder but many, cleaning with a spectrum in each snapshot, and more than one machine.

## How a cube runs, in detail

They are written as the planes finish, with only a few in memory. `plan` gives the size of the results and of the scratch, and a time that supposes six major cycles. For five small cubes that was 0.9 to 2 times the truth.

| step | what it does |
|---|---|
| `pieces` | reads the data once, corrects them, subtracts the model, and writes each plane's samples to scratch in the store. Its counts must equal ingest's |
| `planes` | makes each plane on one gridder, by the steps that a run of its own would take. One receipt of about 400 bytes in the catalog names its images |
| `common-beam` | smooths the images, if that is asked for |
| `bins`, `continuum`, `lines` | average the planes in bins, fit those, and subtract the fit |
| `sums`, `means` | average the sub-bands |

The first step counts each plane's samples, and sums a hash of their baselines and frequencies. A plane must find the same two numbers, and `verify` compares them again.
A plane saves its finished steps once `--checkpoint-seconds` have passed. So a crash, or a gridder that is lent to a small run, costs it at most that time, the step under way and one read of its samples, and changes no pixel.
The step's statistics count `resumed_planes`. If the store loses a plane's saved images, that plane begins again. If it loses some scratch, the data are read again for the planes that lack it.
They are also read again for a plane that [all but cancels](../docs/imaging.md#results-that-all-but-cancel), if its samples were corrected, shifted or had a model subtracted. That scratch has double precision, and 20 bytes a sample.
Chunks that lie wholly off the planes' grid are only counted. The scratch of the rest takes 12 bytes a sample, counts against your quota while the run lasts, and is then deleted.

Only a plane's pixels must fit in one gridder. Samples that do not are read again in each pass, the uv plane is transformed a strip at a time, and finished images wait in the store.
So whether a cube is accepted depends on its image and its options, and never on its data. A gridder of 1 GiB cleans planes of 2,048 pixels, one of 2 GiB 4,096, and one of 4.3 GiB,
the default for 8 cores and 64 GiB, 8,192. The list of a plane's pieces comes out of the same memory. That gridder has room for four million, and a plane with too many fails its run, saying so.

## The standing benchmark's turns, and other timings

`python -m benchmarks.cubes` times 512 planes of 1,024 pixels, dirty and cleaned, and 120 snapshots, from a Measurement Set to synced FITS files, and checks a plane of each.
WSClean runs as one process for each core, with `-use-wgridder` and its other defaults. Skyfacet's cluster is up, and its ingest is given apart.
The set has 1.2e8 visibilities. These seconds are from three turns on 32 cores of a Zen 3 VM, whose host was crowded during the first. The third turn of the cleaned planes was stopped for lack of time.

| planes | ingest | Skyfacet | WSClean | times as fast, with the ingest |
|---|---|---|---|---|
| 512 channels, dirty | 5.4, 3.0, 2.9 | 39.9, 24.4, 24.9 | 37.9, 27.6, 27.4 | 0.84, 1.01, 0.99 |
| 512 channels, Briggs weights, cleaned | 5.4, 2.9 | 224.5, 122.5 | 146.8, 138.0 | 0.64, 1.10 |
| 120 snapshots, dirty | 5.1, 2.9, 2.8 | 15.5, 8.6, 9.0 | 8.7, 4.9, 5.0 | 0.43, 0.43, 0.42 |

The aim was twice WSClean's speed, and all three miss it. The checked planes erred by under 1e-7, and WSClean's, at its defaults, by 5e-3 to 3e-2. The two cleaned to the same depth, within 1%.

On a Zen 5, a plane costs about 0.1 s of a core however small it is. A run of 4,096 planes and their mean read its data once, and took 1.44 MB of the catalog. Dynamic spectra of 6.7e7 visibilities at 200 places took 9.5 s on four cores.
