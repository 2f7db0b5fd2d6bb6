# A command wrote over a file that it had been given to read

Scripts: `files/outputs-overwrite-inputs`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `solve --regions field.reg -o field.h5` replaced `field.reg`, and `invert ./3c84.fits -o 3c84.fits`
replaced the visibilities. `selfcal --model sky-model.fits -o sky.fits` replaced its model in the same way.

**Cause.** Outputs were checked without a knowledge of the inputs, and an H5parm's regions were not checked at all.

**Fix.** Before the run, every output and side file is compared with every input, under any name, and with the folders
that are read. No output ever replaces UVFITS. A file of regions carries a checksum, and one that is not as Skyfacet
wrote it is never replaced: the regions then go to `NAME.h5.reg`.

**Test.** `tests/cli/test_side_files.py::test_an_output_that_is_an_input_is_refused_first`,
`test_uvfits_is_never_replaced`, `test_regions_replace_only_those_that_skyfacet_wrote_and_nobody_has_edited`

**Cost.** A run that starts from `sky-model.fits` needs another `-o` than `sky.fits`. A file of regions has one more
comment.
