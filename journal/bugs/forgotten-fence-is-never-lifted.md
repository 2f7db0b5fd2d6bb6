# A fence whose length had been forgotten was never lifted

Scripts: `site/forgotten-fence-is-never-lifted`. State: fixed.

**How it showed.** An OSD that was fenced just as its record was removed stayed down for ever. The next silent machine stopped the store.

**Cause.** The watcher looked only at OSDs that had a record.

**Fix.** The flag `noup` is the fence. Without a record it lasts as long as a first one.

This is the likeliest cause of [the two stops of the store](../last-recovery-trials.md) in the last trials, but that is not proved. We repeated their pair of faults
nine times after the fix, in network namespaces, with the processors saturated but little traffic. No writer waited longer than 7.4 s of a fault's 21.
The stop had not shown in such trials before the fix either, so it was only not seen again.

**Test.** `tests/site/test_fences.py::test_a_fence_whose_length_was_forgotten_lasts_as_long_as_a_first_one`

**Cost.** A `noup` flag that an operator sets on an OSD is lifted too.
