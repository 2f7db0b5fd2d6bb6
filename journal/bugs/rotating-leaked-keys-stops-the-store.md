# The steps for leaked keys shut the owner out of the store, and left the thief in

Scripts: `site/rotating-leaked-keys-stops-the-store`. State: partly fixed.

**How it showed.** After SECURITY.md's steps, the stolen `ceph.keyring` still read the store, and the new one could not. The steps also kept
`ceph-admin.keyring`, which lies in the same folder, so a thief of that folder administered Ceph for ever.

**Cause.** The steps left out `site prepare`, which tells Ceph of the nodes' key. Nothing could replace the administrator's keys, nor the keys of
the daemons, which an administrator can read.

**Fix.** `site keys` replaces the administrator's keys whenever it makes a new `ca.pem`. A monitor takes its own key from the site's folder at each
start. When `prepare` finds that Ceph knows another administrator, it logs in with the monitors' key and revokes every user. A session outlives its key, so the
monitors' launchers restart them meanwhile, and `prepare` admits the new administrator only once no user and no session is left. The launchers of the OSDs and managers fetch their keys at each
start, and so get new ones. SECURITY.md has the steps.

No stolen key can log in after that. What is left is a ticket that a thief's program obtained before, which the OSDs accept until it expires, after at
most three days. Ceph 16 has no command to discard the secrets that sign tickets.

**Test.** `tests/site/test_rotation.py::test_no_key_that_a_thief_took_or_made_outlives_the_steps`

**Cost.** A new authority now needs `site prepare` before the store works again, and users that an operator has added to Ceph must be added again.
