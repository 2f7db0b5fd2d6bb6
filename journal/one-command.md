# From a file to an image in one command

## The problem

A new user, with 15 real data sets, stumbled at the first steps. `invert` wanted a name, so an `ingest` came first.
The suggested size failed on six sets. A job without `-o` ended without saying where its image was. And a site could be
run only from a checkout.

## When may a job skip the ingest?

`skyfacet invert obs.ms` should ingest once. But people flag and recalibrate a Measurement Set between images, and an
image of last week's flags would be a wrong answer that exits 0.

| how to tell that the file is the same | cost | fails when |
|---|---|---|
| its name | nothing | anything is edited |
| the fingerprint by which ingests resume | reads the coordinates, and 500,000 samples | a flag outside those samples changes; a test shows it |
| a checksum of every sample | reads the whole file, as an ingest does | never |
| the fingerprint, and the size and modification time of every file in the set | reads the coordinates | never, but writing `MODEL_DATA` forces a needless ingest |
| **the fingerprint, and the size and time of the files that hold the columns that are read** | reads the coordinates | never, now that [change times count too](bugs/times-kept-stale.md) |

We chose the last. Casacore says which storage manager holds each column, and `MODEL_DATA` has a manager of its own when we
write it. The digest, with the user's name, becomes part of the observation's name. So there is no table from paths to names to
keep right, an interrupted command resumes, and two users do not meet. The price is that an edited file leaves its old copy in the
store until somebody deletes it. We do not delete it for them, since it may be the only copy of the earlier flags.

## Suggested sizes

The old rule covered the primary beam at four pixels to the finest fringe. That is right for the simulator's array.

| data | before | now | what limits it now |
|---|---|---|---|
| VLBA, 6,300 visibilities | 65,536 pixels | 1,024 | at most 8 squares of the finest fringe for each visibility |
| an all-sky array at 27 MHz | an error about a size that nobody gave | 64 | the horizon, which now makes the pixels finer |
| a large array on a laptop | a size that is then refused | what the workers can clean | 500 bytes a pixel |

The figure 8 is a judgement: it gives the size at which the VLBA set is usually imaged. We also tried limiting the field by
the smearing of the longest baseline where the dishes are known. That cut the tutorial's field from 3.1 to 2.1 degrees, although
the short baselines still see the sources out there. So smearing counts only when the dishes are unknown, as before.

## The beam of a few baselines

The beam was fitted to the island above half power. With four baselines the sidelobes join that island, and if two dishes on one
site outweigh the rest, the whole PSF is above half power. The fit then gave a beam as wide as the image. If the island has several
peaks or reaches the edge, we now fit only the nine pixels at the peak, above the PSF's median. That measures its curvature, which is
the second moment of the weighted uv coverage. Ordinary PSFs are fitted as before, so their beams still agree with WSClean's.

## Downloads on the page

The token travels only in a header, so a plain link cannot download a file. Building a FITS file in the service would hold up to
17 GB for one request. So the service gives only the header, and the browser joins the tiles. A test holds its file to be the same,
byte for byte, as that of `skyfacet export`.

## Cabs for Stimela

A cab written by hand would repeat some forty options, and lag behind them. `skyfacet cabs` writes them from the commands.
Our first version declared the output as a file or a folder, since it may be Zarr. Stimela then silently did not pass it, and only
running a real recipe showed that.

## On a bare Debian

We made a Debian 12 with debootstrap, with only `make` and certificates: no Python, compiler, Chromium or Prometheus.

- `make demo` took two minutes, nearly all of it installing.
- `make test` failed twice where it had always passed for us, because Debian's Python is 3.11.2 and ours was 3.11.7. One pinned package
  asked for 3.11.5, and the tests unpacked archives with an option that came in 3.11.4. Both are mended.
- `make wheel` took 97 s, and installing the wheel in a new environment 40 s. With the checkout deleted, the README's two commands then
  took 6 and 21 s on the VLBA's M87, and 7 and 20 s on ALMA's HD 142527, to a self-calibrated image and `CORRECTED_DATA`.

The environment is 1.1 GB. Making xarray and zarr optional, with pandas and numcodecs, saved 90 MB before bytecode. For that, a
self-calibration now writes its gains as an H5parm, which is also what other programs read. The rest is needed by the main job:
Ray alone is a quarter, and three wheels each bring their own copy of a BLAS or of casacore.

## A stranger's first try

An independent reviewer, with only the README, had a self-calibrated image and corrected data from each of three real sets in 26 to 41 s,
on four cores and after the install. Both commands worked at once, but they did things that nothing had said:

| what surprised | now |
|---|---|
| `--to-ms` replaced another program's `CORRECTED_DATA`, and then printed that "the originals are kept", which was true only of weights and flags | the README warns of it first, and the message names the columns |
| the MWA's corrected data differed from `DATA` by 28% although the gains were 1, because 12 sources outside the image were subtracted | the command says so, and how to keep them |
| the MWA's stations were taken for dishes of 25 m | the README lists it as a limit; the command still names the beam without a warning |
| the table of cycles had rows called "left out" and "uncalibrated", which read as a failure | a line under it explains each |

We kept the replacing of `CORRECTED_DATA`, since that is what the field's other programs do when they apply gains.
