# `site keys` made new keys for Ceph's administrator if their file was missing

Scripts: none, since it was found by reading. State: fixed.

Found by: reading the code.

**How it showed.** docs/ceph.md advises leaving `ceph-admin.keyring` off machines that run no part of Ceph. Renewing the certificate on such a machine
silently made a new one, and copying `keys/` to every machine, as the command says to, overwrote the real ones. No OSD could then start.

**Cause.** The command made whichever file was missing, and could not tell a new site from an incomplete folder.

**Fix.** These keys are made exactly when `ca.pem` is. If they are missing beside an existing `ca.pem`, the command refuses before it changes anything.
Keys that have been lost can now [be replaced](rotating-leaked-keys-stops-the-store.md).

**Test.** `tests/site/test_site.py::test_the_keys_of_cephs_administrator_are_replaced_only_with_all_the_others`

**Cost.** Adding Ceph to a site that had another store needs new keys throughout.
