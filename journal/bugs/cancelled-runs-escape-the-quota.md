# What some cancelled runs kept was charged to nobody

Scripts: `clients/cancelled-dynspec-escapes-the-quota`, `products/cancelled-common-beam-cube-escapes-the-quota`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** By cancelling dynamic spectra, or cubes with `--common-beam` or `--fit-order`, a user stored 890 MB under a quota of 500 MB, of which 1.1 MB counted.

**Cause.** The charge for an unfinished step was worked out for each kind of run by its name, and those kinds were missing. The sweep went by another rule, and kept their objects.

**Fix.** Each step records the size of a result that is kept by receipts, whatever its kind, and a run that ends is charged its share of that. The sweep then notes the true size of every object that it keeps, from the inventory that scrubs, copies and deletion use. The owner is charged the greater of the two.

**Test.** `tests/simulation/test_scratch.py::test_all_that_a_cancelled_cube_keeps_is_charged`. `tests/simulation/test_charges.py` shows the same for 22 kinds of run, each completed, cancelled and failed.

**Cost.** One more key and commit for each run. Plans and manifests now count against a quota.

**What is left.** Runs that an earlier version had already swept keep their charge. A viewer's zoom levels are not counted.
