# A command replaced the H5parm that its own export needed

Script: `selfcal-overwrites-the-h5parm-that-it-needs`. State: partly fixed.

Found by: an independent review of commit 234499e2. 61a1122a refused such an export before the run.

**How it showed.** A set was ingested with `--gains sky-gains.h5`. Then `selfcal -o sky.fits --to-ms` wrote its own gains over that file, and its export failed for want of it.

**Cause.** An export now applies the ingest's H5parm again, but [the list of a command's inputs](outputs-overwrite-inputs.md) did not have it.

**Fix.** With `--to-ms`, `selfcal` and `export` count that file as an input, and so are refused before they write anything.

**Test.** `tests/client/test_exports.py::test_no_command_replaces_the_h5parm_that_its_export_has_yet_to_read`

**Not covered.** A command without `--to-ms` does not read that file, and replaces it if it is told to, as it always has.
`tests/client/test_exports.py::test_nor_does_a_command_without_to_ms` shows it, as an expected failure.
