# One start with a cut keyring stopped every monitor for good

Script: `cut-admin-keyring-ruins-the-monitors`. State: fixed. 61a1122a did not have it.

Found by: an independent review of commit 234499e2.

**How it showed.** `keys/ceph-admin.keyring` was cut within its first key on the monitors' machines, and `serve` was started once. After the whole file had been put back, no monitor started again. Nothing was lost. A cut `ceph.keyring` ended `site prepare` in a traceback.

**Cause.** Each monitor took the stump for a new key, and saved it. [An earlier fix](cut-keyring-passes-for-an-old-key.md) then refused that saved key as damage, and no quorum was left to refill the disks from.

**Fix.** Both of the site's keyrings are read by one function, which refuses a file that lacks a whole key, a capability or its last newline, and names it. So does `site keys`. A monitor then leaves its disk alone, and starts once the file is whole.

**Test.** `tests/site/test_full_disks.py::test_a_sites_keyring_that_is_cut_short_is_not_taken_for_a_new_key` tries every length of both files.

**Cost.** None.
