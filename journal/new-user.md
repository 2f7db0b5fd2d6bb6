# A new user's walk

We went through the commands and the notebook client with Measurement Sets written by python-casacore
alone, and judged the results with ducc0 and weights worked out afresh. The worst set had four unequal
windows (one descending, one of a single channel, numbered 5, 0, 2 and 3), a different order of
correlations in each, linear and circular feeds together, two fields, shuffled rows, swapped antennas,
flags, NaNs, WEIGHT_SPECTRUM, autocorrelations, missing baselines and two dead antennas. Others had one
dump, one channel, or one visibility.

We expected the wrong answers to be in reading and selecting. There were none:

| | worst error |
|---|---|
| images and PSFs: natural, uniform, Briggs, tapers, uv limits, selections, sub-bands of IQUV, two sets | 1.4e-7 |
| `predict --to-ms`, with the other field's rows kept; `--subtract` | 5.8e-8; 1.5e-7 |
| `selfcal`'s residual against the data corrected by its own table, thinned and branched too | 4.4e-8 Jy, beside a source of 1 Jy |

What was wrong lay where two features meet, or where no test looked:

- **`--mask` threw away the last major cycle**, as diverged. Restoring measured the peak over the whole
  image, and compared it with a peak within the mask. So any bright source outside it was enough.
- **The source list had noise in it.** A stray component in the wing of a bright source has a high
  peak. Each of three runs listed at least two, one with a tenth of the noise for its flux.
- **A user's `SKYFACET_TOKEN` was ignored on a local cluster**, so they acted as its admin.
- `solve --subgrids` was dropped, and `plan` lacked the `--settings` that the documents gave it. Each
  command had its own copy of the list of options. They now share groups (`cli/groups.py`).
- `up --help` and `node --help` crashed on a square bracket, which the help's table took for markup.
- A refused run left its uploaded model behind, `--psf` could overwrite the model's file, the options
  of cleaning did nothing without `--niter` and said nothing, and a mask had to be of the image's Stokes
  parameter.

Where TIME differed a little from baseline to baseline, each value was a dump. With 10 ms of such jitter `selfcal`
stopped at a dynamic range of 139. A solve now takes tight clusters of times as dumps (c6cf378). Closeness beside the
next gap is not enough, since short scans would pass, so a cluster may span at most half a second. One set of 30 antennas then
reached 10,142 with and without that jitter. `--interval` still counts distinct times, and with over 131,072 of them, as from
64 antennas in 66 dumps, a solve needs `--seconds`.

## What a paused run waits for

The coordinator used to publish "its owner" when it saw a pause, and a resume deleted that. A resume and
a pause between two of its looks left no reason at all.

| | |
|---|---|
| publish every second | a commit a second for each of 200 runs in the queue; not built |
| publish for each version of the ticket | right, but only a second later; not built |
| the coordinator says only that the run holds nothing, and the status adds the pause from the record | chosen |

Users take "its owner" to mean that all is saved. So the commit that starts a pass now refuses a paused
run, and deletes the note that it holds nothing. In 29 pauses of one `selfcal`, a third of them just
after a resume, the reason always came, and progress then stood still.

## From a wheel to a restored site

An independent review built a wheel, installed it in an empty environment, and ran every line of the tutorial. From the operator's guides it then made a site of five storage machines in four racks, on loopback.
A user stored and imaged an observation. After a backup of the catalog and the store, every disk was emptied, and the runbook's steps brought the site back. The image was then the same in every pixel.
The recipes for systemd and Slurm were read, and not run.

| what tripped it | what was done |
|---|---|
| The tutorial told a user who had a wheel to run `make install`, and its last lines failed for want of xarray and zarr. The tests' environment has both | It says what to install |
| A sound restore printed etcd's warning of a refused connection | etcd's words are shown only if it fails |
| With one member's `site.toml` out of date, `site status` said only that all three were "starting, catching up or without a quorum" | It names the member and both generations |
| A site of two racks was asked for an impossible spread of members | The refusal gives the two ways out |
