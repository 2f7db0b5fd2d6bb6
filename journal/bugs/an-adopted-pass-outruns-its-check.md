# An adopted pass wrote lost facets again while it was still checking its room

State: fixed. Found by: `test_no_run_stores_more_than_was_kept_for_it`, once other changes had shifted its timing. The code is as old as 513317c5.

**How it showed.** A facet worker and then the coordinator were killed as an invert wrote its tiles, in a store with nothing to spare. The run then stored 2,251 bytes more than was kept for it.

**Cause.** The new coordinator saw that [orphans held the run's room](orphans-take-a-runs-room.md), and began its wait of 15 s. But only repeats wait for that check, and to this coordinator the lost facets were first tries.

**Fix.** In an adopted pass, finishing any facet that was not adopted counts as a repeat. The test is unchanged.

**Units had the same fault.** Those of a predict or a scatter that were lost with the old coordinator were first tries to the new one too. No campaign had shown it, since the simulation's chunks are smaller than the slack that is kept for each.
`test_an_adopted_predict_writes_no_lost_unit_again_in_another_runs_room` lets one object stand for larger ones, and failed. In an adopted pass that stores its units' results, each unit that no gridder still holds now counts as a repeat.
That costs a look at the last account of the room for each such unit, and nothing in a pass that was not adopted.
