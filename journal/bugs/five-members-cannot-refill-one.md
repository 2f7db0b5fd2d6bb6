# With five etcd members, an empty one could not rejoin while another was away

Scripts: `site/five-members-cannot-refill-one`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The empty member logged only "503 Service Unavailable". The catalog then stopped when a third member did, although three machines were healthy.

**Cause.** etcd refuses to add a member, even a learner, while any voter is silent.

**Fix.** The launcher turns that check off. It removes only its own member, which is not running, and adds only a learner, which has no vote until it has
caught up. So none of its steps can cost the quorum.

**Test.** `tests/site/test_etcd_restarts.py::test_an_empty_member_of_five_rejoins_while_another_is_away`

**Cost.** etcd no longer stops an operator from adding or removing a voter by hand when that would cost the quorum.

**Review.** An independent review emptied two members of five at once, under load. Both rejoined, and nothing was lost.
