# A cube failed when the store spoilt some of its writes

State: fixed.

Found by: `python -m tests.simulation.long_planes --seed 7 --faults 1500 --by-kind writes`.

**How it showed.** The data were read three times, and then the run failed with "Unit 1 fails every time". No plane was wrong, and no release had it.

**Cause.** Scratch objects were not read back, since their readers check every byte. But one spoilt object has all the data read again, and a run gives up after three reads.
Among the true cube's million objects, even a rare fault would strike in each of the three.

**Fix.** Scratch is written like everything else: read back, and put again if it comes back wrong.

**Test.** `tests/cubes/test_pieces.py::test_an_object_that_is_spoilt_on_its_way_to_the_store_is_written_again`.

**Cost.** One more read of the scratch, which the rehearsal had always counted. It was not timed.
