# A cut-out of a cube was of its first plane alone

State: fixed.

Found by: the table of every kind of run against every user of one.

**How it showed.** `export RUN -o part.fits --size 32`, or `--products image`, wrote only the first plane of a run with intervals, `--fit-order`, `--spectral-frame` or `--common-beam`. It exited 0, and the file's name did not say which plane it held. `--to-ms` of a mosaic complained that "1 pointing" cannot name an observation.

**Cause.** The product `image` means the mean of the sub-bands, and otherwise the first plane. [Models](dirty-cube-as-a-model-is-its-first-plane.md) had been guarded against that, but chosen products had not.

**Fix.** Both ask whether one image stands for all the planes. If none does, the export is refused, with the name by which a plane can be had. A mosaic says that it has no visibilities.

**Test.** `tests/uses/test_every_use.py`, in the rows of intervals, fitted cubes and mosaics.

**Cost.** A script that wanted the first plane must name it.
