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

No stolen key can log in after that. Two things are left, and only a firewall stops them. A ticket that a thief's program obtained before is accepted by the OSDs
until it expires, after at most three days, and Ceph 16 has no command to discard the secrets that sign tickets. And a thief who connects between the monitors'
restart and `prepare` is still the administrator, and can read the monitors' new key with `ceph auth get mon.`. Replacing that key a second time would not help,
since whoever knows the key in use can join as a monitor and add a user first.

**Test.** `tests/site/test_rotation.py::test_no_key_that_a_thief_took_or_made_outlives_the_steps`,
`tests/site/test_rotation.py::test_a_thief_cannot_stay_by_planting_a_monitors_key_or_a_setting` and
`tests/site/test_rotation.py::test_keys_are_replaced_although_a_monitor_has_lost_its_disk`.
`tests/site/test_rotation.py::test_a_thief_who_is_connected_during_the_steps_learns_no_new_key` is expected to fail. No test shows the ticket.

**Cost.** A new authority now needs `site prepare` before the store works again, and users and settings that an operator has added to Ceph must be added again.

**Review.** An independent review played the thief, and found four faults. A key that was imported as `mon.` hid the monitors' own, so that `prepare` was refused
for ever and the thief stayed. `prepare` now logs in under a name that follows from the new key. `ceph config set global auth_supported cephx,none` outlived the
steps, and the monitors went on offering a login without a key. That setting is now fixed in each daemon's file, and `prepare` removes all such settings. With one
monitor away, Ceph's refusal looked like silence, so the keys were never replaced. Ceph is now asked whom it knows. The fourth is the new key that a thief can read.
