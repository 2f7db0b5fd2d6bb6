# A command replaced the H5parm that its own export needed

Script: `selfcal-overwrites-the-h5parm-that-it-needs`. State: fixed.

Found by: an independent review of commit 234499e2. 61a1122a refused such an export before the run.

**How it showed.** A set was ingested with `--gains sky-gains.h5`. Then `selfcal -o sky.fits --to-ms` wrote its own gains over that file, and its export failed for want of it.
Without `--to-ms`, `selfcal`, `solve` and `export` replaced it too. `invert -o sky.fits` moved it away, as a file of an earlier run.

**Cause.** An export now applies the ingest's H5parm again, but [the list of a command's inputs](outputs-overwrite-inputs.md) did not have it.

**Fix.** The one function that writes an H5parm refuses a file with which the run's data were ingested, so Python is covered too. `selfcal`, `solve` and `export` ask the same before they begin.
No command moves that file aside. A first fix did all this only with `--to-ms`.

**Test.** In `tests/client/test_exports.py`: `test_no_command_replaces_the_h5parm_that_its_export_has_yet_to_read` and the two after it.

**Cost.** A second round needs another `-o` than the first. A run of other data may still replace the file if it is told to, since a script that is run again from its start does just that.
