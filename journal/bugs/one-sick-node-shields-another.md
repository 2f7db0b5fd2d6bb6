# One sick node shielded another that could not write

State: fixed.

Found by: the simulation, after about 125,000 faults on new seeds. At 2838dfd47, `--seed 7330020 --faults 2500 --by-kind leaders --sick --episode 4` replays it.

**How it showed.** Of five nodes, the leader could not write and another misread. Two runs tried to finish a facet on the leader's node for ever. No answer was wrong.

**Cause.** A node that fails a probe of the store was set aside only when other nodes had passed four probes in a row. The others take turns, and the one that misread failed every fourth. So the count never passed three.

**Fix.** A peer's failure now takes one off the count, and does not clear it. The count so rises if most peers are sound, and stays near zero if the store itself is at fault.
Each examination also goes round the peers by itself. Two that shared one counter could each have met only every second peer.

**Test.** `test_a_second_sick_node_does_not_shield_a_leader_that_cannot_write`. Its four cases take 18 s, and none had ended after 100 s without the fix.
