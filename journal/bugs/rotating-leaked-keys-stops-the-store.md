# The steps for leaked keys shut the owner out of the store, and left the thief in

Scripts: `site/rotating-leaked-keys-stops-the-store`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** After SECURITY.md's steps, the stolen `ceph.keyring` still read the store, and the new one could not. The steps also kept
`ceph-admin.keyring`, which lies in the same folder, so a thief of that folder administered Ceph for ever. A first fix revoked the keys in the running cluster. A thief who
connected meanwhile could read the monitors' new key, and a ticket from before was accepted for three more days.

**Cause.** The steps left out `site prepare`, which tells Ceph of the nodes' key. Nothing could replace the administrator's keys, nor the keys of
the daemons, which an administrator can read. Ceph 16 has no command to discard the secrets that sign tickets, and a monitor tells its own key to any administrator.

**Fix.** `site keys` replaces the administrator's keys whenever it makes a new `ca.pem`. A monitor takes its own key from the site's folder at each
start. If that is new, its launcher first overwrites every secret in the stopped monitor's database (`site/ceph_rekeying.py`): the keys of all users, and the secrets that sign
tickets. So from the moment that it listens, nothing that the thief knows is accepted. Each secret is XORed with keyed hashes of its name, under the monitors' old key and their new one, and the log of Paxos is rewritten too. The monitors
therefore agree without talking, even if one was behind or away, and the changes are saved first, so that a start that is cut short is finished by the next. Emptying that part of the database would have been simpler, but a monitor that was behind would have replayed the old keys,
and Ceph would have used its clients' numbers again.

When `prepare` finds that Ceph knows another administrator, it logs in with the monitors' key, removes every user and every setting, and admits the new administrator.
The launchers of the OSDs and managers fetch their keys at each start, and so get new ones. SECURITY.md has the steps.

**Test.** `tests/site/test_rotation.py::test_no_key_that_a_thief_took_or_made_outlives_the_steps`,
`tests/site/test_rotation.py::test_a_thief_who_is_connected_during_the_steps_learns_no_new_key`,
`tests/site/test_rotation.py::test_no_secret_that_signed_a_ticket_outlives_the_steps`,
`tests/site/test_rotation.py::test_a_thief_cannot_stay_by_planting_a_monitors_key_or_a_setting` and
`tests/site/test_rotation.py::test_keys_are_replaced_although_a_monitor_has_lost_its_disk`.

The first two used to wait until the thief had logged in after the restart, which can no longer happen. The thief now connects before it. The second also demands that each monitor
refuses the stolen keys before `prepare` has run. No test presents an old ticket to an OSD: Ceph's own client could not reach one after the restart even without the fix, so the third test looks at the secrets.

**Cost.** A new authority now needs `site prepare` before the store works again, and users and settings that an operator has added to Ceph must be added again.
The rewriting knows only Ceph 16's encodings. A monitor that meets another changes nothing, and does not start with new keys.

**Review.** An independent review of the first fix played the thief, and found four faults. A key that was imported as `mon.` hid the monitors' own, so that `prepare` was refused
for ever and the thief stayed. `prepare` now logs in under a name that follows from the new key. `ceph config set global auth_supported cephx,none` outlived the
steps, and the monitors went on offering a login without a key. That setting is now fixed in each daemon's file, and `prepare` removes all such settings. With one
monitor away, Ceph's refusal looked like silence, so the keys were never replaced. Ceph is now asked whom it knows. The fourth was the new key that a thief could read.

A second review found that the rewriting [could not be taken back](wrong-keys-spoil-a-monitor.md). Neither a first start nor an ordinary one rewrites anything. The two replaced tests are as strict: the thief still holds a session
from before, and is now refused by each monitor as well. The third test searched whole entries of Paxos, in which part of a CRUSH map looks like a key, so it could fail by chance. It now searches only what they write under `auth`. This review did not present an old ticket to an OSD either.

A third review read the narrowed search. It still takes every value that an entry writes under `auth`, and must still find at least 15 secrets beforehand, so it is as strict.
A fourth agreed for those values, but an old secret elsewhere in an entry would have passed. The test now also searches the whole log for the old secrets' own bytes, which cannot match by chance. It fails if the log is not rewritten.
