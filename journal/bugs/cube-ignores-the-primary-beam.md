# Options of exports were accepted and ignored

Script: `cube-ignores-the-primary-beam`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** `invert --cube --primary-beam airy:13.5m` wrote apparent fluxes without a word. So did a dirty image, a detached job, and `export` of a cube with any beam or `--pointing`. `export` of dynamic spectra ignored `--product` and `--cube`.

**Cause.** Only the branch that writes one cleaned image looked at the beam, and only those for images at the product.

**Fix.** Each is refused before any work, wherever it would change nothing. Nothing promises a corrected cube, and the refusal names the way to one: a mosaic of that run.

**Test.** In `tests/cubes/test_commands.py`, `test_a_job_refuses_a_primary_beam_that_would_correct_nothing` and `test_an_export_refuses_options_that_would_change_nothing`.

**Cost.** Scripts that gave such an option must drop it.
