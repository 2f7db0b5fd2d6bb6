# One node that misread got sound checkpoints discarded

Scripts: `cluster/one-bad-read-discards-checkpoints`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A paused run was resumed while one node of two read wrong bytes. Half of its saved work was discarded, and the warning blamed the store.

**Cause.** A copy was struck from the run's record on the word of the one worker that had read it. The coordinator likewise failed or suspended a run on its own word.

**Fix.** `StoreWatch.confirm_damage` has other nodes read the object. If one finds it sound, the facet moves and the failure counts against the first node.
If no other node can answer, the other copy is tried, and then the facet waits. The coordinator gets the same confirmation for any object that it reads whole,
and a leader that keeps misreading is set aside and gives way.
The simulation found a hole in the first form of this fix: a new coordinator judged damage before it had read which other nodes there are. It now reads them first.

**Test.** `tests/simulation/test_sick_nodes.py::test_a_node_that_misreads_checkpoints_gets_none_discarded`, and `test_a_sick_node_fails_no_run_and_is_set_aside` and `test_a_coordinator_judges_nothing_before_it_knows_the_other_nodes` for the leader.
The simulation's judge now refuses the discarding of a sound copy in every episode.

**Cost.** A damaged object is read by up to three more nodes. If the only other node is down, a facet with two damaged copies waits for it for up to ten minutes.

**Review.** An independent review tried misreading that comes and goes, and several runs at once, and no sound copy was discarded. A leader that misread only a part of an object
[failed the run](leader-fails-a-run-on-its-own-word.md), which has been fixed.
