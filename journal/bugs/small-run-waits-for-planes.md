# A deeply cleaned cube held every gridder, and another user's tiny run did not start

Scripts: `core/small-run-waits-for-a-cubes-planes`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** The small run was still at 0% after 90 s. Beside a cube with more work, but longer planned units, it took seconds.

**Cause.** Gridders were lent only from a run whose plan said that its units were long, and no plan can foresee how deep a clean goes.

**Fix.** A unit also counts as long once it has been the oldest on its gridder for 2 s. The small run now took 0.4 s.

**Test.** `tests/scheduler/test_backfill.py`

**Cost.** Under load, more units may be called off. The same credit bounds that waste at half of the cluster's time.
