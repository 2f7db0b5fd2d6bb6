# A node's key for Ceph was of a kind that may forge an administrator's

Scripts: none. State: fixed.

Found by: an independent review of commit 61a1122a, from what [the journal](../server-releases.md) admitted. We did not try the forgery.

**How it showed.** On Ceph 20.2.4, a new site's map allowed only the kind `aes`, and signed every ticket with it.

**Cause.** Only that kind was ever made, so that every release could use the site's keys.

**Fix.** Where Ceph has `aes256k`, the first map signs tickets with it, and `site prepare` changes an earlier site's map once all its daemons have one release.
`site keys` makes the nodes' key of that kind if its own machine has it, and `site status` says if the key should be replaced. Replacing every secret after a theft keeps each one's kind.
The administrator's, the monitors' and the OSDs' keys stay of the older kind. Whoever holds them is on a storage machine, and has the administrator's already.

**Test.** `tests/site/test_key_kinds.py`. Its test of a real site is skipped on Ceph 16, and passed on 20.2.4, as did three tests of replacing the keys and one of lost OSDs.
A fourth test of replacing them cannot run there, since it plants a setting that Ceph 20 lacks.

**Cost.** Nodes with the new key need a client of 19.2.6, 20.2.4 or later. On an earlier site, tickets of the older kind last for up to three days more. No release before those can be mended.
