# A monitor with an empty keyring kept its old secrets through a rotation

Scripts: `empty-keyring-skips-the-rotation`. State: fixed.

Found by: an independent review of the fix for [an unreadable monitor](unreadable-monitor-is-never-refilled.md).

**How it showed.** When all of a site's keys were replaced, a monitor whose `data/keyring` was empty kept its secrets, and voted. Some clients could then not reach the store, while `site status` succeeded. It would probably have taken old tickets too.

**Cause.** An empty or missing keyring was taken for that of a new disk, although Ceph gives every new disk one.

**Fix.** It counts as damage, like any other keyring that does not show under which key the secrets were made. The monitor is then refilled from the others.

**Test.** `tests/site/test_full_disks.py::test_a_monitor_without_its_key_cannot_tell_whether_its_secrets_are_old`

**Cost.** Such a monitor needs the others' quorum even when no key has changed, where it used to start at once.
