# An adopted pass wrote lost facets again while it was still checking its room

State: fixed. Found by: `test_no_run_stores_more_than_was_kept_for_it`, once other changes had shifted its timing. The code is as old as 513317c5.

**How it showed.** A facet worker and then the coordinator were killed as an invert wrote its tiles, in a store with nothing to spare. The run then stored 2,251 bytes more than was kept for it.

**Cause.** The new coordinator saw that [orphans held the run's room](orphans-take-a-runs-room.md), and began its wait of 15 s. But only repeats wait for that check, and to this coordinator the lost facets were first tries.

**Fix.** In an adopted pass, finishing any facet that was not adopted counts as a repeat. The test is unchanged.

**What is left.** A predict's units that were lost with the old coordinator are still first tries to the new one. By reading, each could pass the room in the same way; that has not been seen.
