# A test of a silent head raced the leader's patience

State: fixed, by replacing the test. The product is unchanged.

Found by: one failure of `test_a_pass_goes_on_before_the_new_head_answers` in a full run of the suite. That run's logs were not kept, so the cause below is the only one that we could bring about, and is not proved to be that run's.

**How it showed.** The test stops Ray's new head, waits for the pass to go on, and then demands that the same head is still stopped.

**Cause.** No raylet can join a stopped head. The leader therefore finds most nodes absent from its epoch, and gives way after `GIVE_WAY_SECONDS`, which is 20. That kills the head, 21.7 s after the old one's death in our trial.
Giving way is right, since such a leader cannot replace a worker, and looks just like one that is cut off. The pass went on after 3.6 to 5.7 s in five trials. But starting a coordinator is mostly imports, and four clusters on crowded cores took over two minutes to start.

We also suspected that `ray.init` fails after a long silence. It does not: with the head stopped for 10, 13, 16 and 25 s, the same coordinator attached afterwards, and kept all four facets.

**Fix.** The test's own cluster now has a leader that never gives way. Its assertions are the same, and it passes with 25 s added to the wait. Other tests hold a leader to giving way.

**What stays.** A head that is silent for 20 s still costs a cold start, though the coordinator may be streaming meanwhile.
