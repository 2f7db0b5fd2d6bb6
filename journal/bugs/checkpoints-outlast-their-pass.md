# A step found the store full, although room had been kept for it

Scripts: none. State: fixed.

Found by: the tight campaign of seed 9103, and by reading the code for its cause.

**How it showed.** A clean's copy of its PSF found the store full once, 90 ms after the pass before it had ended, and four seconds after a change of leader. The run saved checkpoints every 0.2 s. Every run ended.

**Cause.** That campaign's record did not say what held the room, and it has been deleted, so its cause cannot be proved. A repeat of the seed with every put logged met no full store in its faults.
In that repeat, 4 of 912 copies of checkpoints outlived the step after their own. Checkpoints may borrow the room of their run's later steps, and we found three ways in which such room did not come back.

| cause | fix |
|---|---|
| A pass ends without waiting for the checkpoints that are being written. The next step looked for orphans before those had arrived, and perhaps by an old account. In the simulation, this refuses the very same put, with no fault. | If less is spare than is kept, a step first waits for its run's checkpoints on every live worker, whichever leader began them. It then reads the account afresh. |
| The account read the queue and then the free space. If a step ended in between, its deleted checkpoints counted both as lent and as free, so anyone could take their room. | Runs that have lent room are read again afterwards. |
| A folder that was full of killed writers' files deleted them, but still refused the put. | It looks again. |

**Test.** In `tests/simulation/test_room.py`: `test_a_checkpoint_that_outlasts_its_pass_takes_no_room_of_the_next` and `test_the_room_that_checkpoints_give_back_to_their_run_is_never_taken_for_spare`.
The first has one late object stand for many. Also `tests/store/test_directory_store.py::test_a_put_succeeds_if_only_such_a_file_held_its_room`.

**Cost.** In a nearly full store, each step makes one more call to each of its facet workers, and may wait for a checkpoint, for five minutes at most. Reading the account takes one more read for each run that has lent room.
