# A read of an object with no sound copy kept a sound one beside it unreadable

Scripts: `unfound-read-takes-every-osds-lead`. State: fixed.

Found by: a run of the whole suite.

**How it showed.** `test_one_bad_copy_is_passed_over_beside_an_object_with_no_sound_copy` failed once. The watcher had taken the lead from all three OSDs in turn, so the one with the bad copy led again.

**Cause.** [The watcher](bad-sector-hangs-run.md) takes the lead from an OSD that waits to mend a copy. A pending read of the unfound object followed the lead, and could wait in the same way at each new primary.

**Fix.** Requests for objects that are unfound are passed over. The failed test is unchanged.

**Test.** `tests/store/test_unreadable_objects.py::test_a_read_of_the_unfound_object_itself_takes_the_lead_from_nobody`

**Cost.** None.
