# A leader that misread discarded sound checkpoints while the other nodes were drained

Scripts: none. State: fixed.

Found by: an independent review.

**How it showed.** An independent review paused a run, drained the other node for ten minutes, as for maintenance, and made the leader misread. The leader discarded a sound checkpoint.

**Cause.** [The patrol](progress-overstates.md) asked for a second opinion as a pass does. A pass must go on, so after ten minutes it does without the nodes that are away.

**Fix.** The patrol can wait, so it needs a second node if the leader knows of any other with cores.

**Test.** `tests/simulation/test_patrol.py::test_no_checkpoint_is_discarded_on_the_leaders_word`

**Cost.** While all other nodes are away, a paused run goes on counting a damaged checkpoint.
