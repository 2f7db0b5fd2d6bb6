# A new coordinator adopted a facet that held less than its checkpoint

Scripts: none. It showed in `python -m tests.simulation --seed 880001 --faults 60000 --episode 219 --trace` at 30df955. State: fixed.

Found by: the project's simulation of faults.

**How it showed.** The judge said that a solve "had checkpoints, but started again from nothing". The system was wrong, though not quite as those words say.

**Cause.** One coordinator retired a facet worker that held the solve's only facet, still empty. It began a new job on another worker, and saved 2 of 16 units.
Its successor adopted the retired worker, which was still alive, and not the newer one. It went on from the empty facet, because a resident facet was always taken to be
at least as far on as its checkpoint. Printing the ledger showed 0 units, against the checkpoint's 2.
No answer could be wrong, and no checkpoint could be replaced by a poorer one, but saved work would have been redone, against promise 5.

In that episode the facet happened to be moved a second later, and so was loaded from its checkpoint after all. A moved facet does not count as restored, so the judge still
saw the fault. The judge is unchanged.

**Fix.** An adopted facet whose ledger has fewer units than its checkpoint is dropped, and loaded from the checkpoint.

**Test.** `tests/simulation/test_sick_nodes.py::test_an_adopted_facet_that_is_behind_its_checkpoint_is_loaded_again`. Any change to the code changes what a seed does, so the episode itself is no test.

**Cost.** None.
