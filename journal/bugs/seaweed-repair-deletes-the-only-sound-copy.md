# With SeaweedFS, `site repair` copied a flipped bit, and then deleted the only sound copy

Scripts: `seaweed-repair-deletes-the-only-sound-copy`. State: closed, with the launcher.

Found by: an independent tester of the SeaweedFS fixes.

**How it showed.** A bit flipped in one copy of a 2.4 MB object. A repair copied that volume while the sound copy's server was off. When it was back, the next repair deleted its copy as spare, and exited 0.

**Cause.** The survey asked with HEAD, for which a server checks no bytes of a needle over 1 MB. So all three copies seemed whole.

**Fix.** In a volume that has more copies than it needs, which is the only kind that a copy is deleted from, `repair` reads every named needle from each copy, and checks it against the MD5 in the object's entry.
A copy with a damaged needle is not whole, so the sound one is kept, and is copied to a server that lacks the volume. If there is none, `repair` fails and asks for one.

**Test.** `tests/store/test_seaweed_repair.py::test_the_only_sound_copy_is_kept_after_a_flipped_bit_was_copied`

**Cost.** When a server returns after its copies were rebuilt, the repair reads all three copies of each of its volumes, from one process. That was not timed on a large store.

**What that left.** `site status` still reads no bytes, so it can succeed while only one copy is sound, and an operator may then replace that one's machine. Only reading every copy would show it, which for 400 TB cannot be done before each stop. `test_the_survey_of_a_status_finds_a_flipped_bit` was expected to fail.

**Closed.** Skyfacet no longer runs SeaweedFS, so this code and its tests are gone. [The runbook](../../docs/runbook.md#leaving-seaweedfs) says how to move a site.
