# Work that a busy pool was offered kept its arrays

State: fixed. Found by: a run on 32 machines at 424d1a5c, whose facet workers passed their cap in joined minor cycles, with 9.2 GB where the plan had 5.3. No release had it.

**Cause.** [`side_by_side`](../idle-cores.md) offers work to a pool, and cancels what no thread has begun. A cancelled offer stays in the pool's queue, with its arguments, until a thread takes it out.
While every thread was cleaning a box, none did. So the planes of every FFT were kept until a box was finished.
It had been timed only on images of one box to a facet, where threads are idle, and the test of a plan's memory had one core to a node, and so no helpers.

**Fix.** An offer holds only a number, and the list that it refers to is emptied when the call ends. Four boxes on two threads, with twelve pairs of FFTs each, now peak at 299 MB, and had taken 3,541.
A facet of several boxes also gets no helpers, since it leaves few threads idle. So large images are cleaned as they were before.

**Tests.** `tests/test_threads.py` has a test that fails without the first change. `tests/test_cleaning_memory.py` cleans eight sub-bands on eight threads for three rounds.
At 2,400 pixels the rounds peaked at 2.61, 2.66 and 2.61 GB, of a planned 5.6. At 1,024 pixels, with seven helpers, they peaked at 0.66 GB, of 2.7.
