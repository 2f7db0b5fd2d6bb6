# A fence whose length had been forgotten was never lifted

Scripts: `site/forgotten-fence-is-never-lifted`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** An OSD that was fenced just as its record was removed stayed down for ever. The next silent machine stopped the store.

**Cause.** The watcher looked only at OSDs that had a record.

**Fix.** The flag `noup` is the fence. Without a record it lasts as long as a first one.

This is the likeliest cause of [the two stops of the store](../last-recovery-trials.md) in the last trials, but that is not proved: **the stop has only not been seen again.**
After the fix, their pair of faults was repeated 20 times with `python -m tests.faults.silences`, in network namespaces, with the monitors' logs kept. Two sites shared three
cores, which were saturated, and each wrote and read back 32 to 64 MB/s. The store never stopped. The longest wait of any writer was 4.7 to 7.9 s of a fault's 21, and the watchers
set 24 fences between them. Nine earlier trials with little traffic had given at most 7.4 s.

Those trials also guessed that the first machine's OSD had not caught up. So the pair was repeated ten more times with 4 s between the faults, and no writer waited longer than 8.4 s.
These sites held little data, and were far slower than the real ones, so their OSDs had less to catch up on. The trial has not been run on the code that showed the stop.

No expected failure stands for the stop. The only test that could be written is that trial, which passes, so the README does not list it among the open bugs.

**Test.** `tests/site/test_fences.py::test_a_fence_whose_length_was_forgotten_lasts_as_long_as_a_first_one`

**Cost.** A `noup` flag that an operator sets on an OSD is lifted too.
