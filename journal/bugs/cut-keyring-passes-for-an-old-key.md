# A monitor's keyring that was cut short passed for an old key

Script: `cut-keyring-gives-a-monitor-wrong-secrets`. State: fixed.

Found by: an independent review of the fix for [an empty keyring](empty-keyring-skips-the-rotation.md).

**How it showed.** One monitor's `data/keyring` was cut to 30 bytes. It replaced its secrets with others than its peers had, and voted. Some clients could then not read the store. Nothing was lost.

**Cause.** Any run of base64 was taken for the key under which the secrets had been made.

**Fix.** That key must have all the bytes that its kind has. Otherwise the disk counts as damaged, and is refilled from the others.

**Test.** `tests/site/test_full_disks.py::test_a_monitors_key_that_is_cut_short_is_not_taken_for_an_earlier_key` tries every length.

**Cost.** None.
