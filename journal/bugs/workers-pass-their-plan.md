# Gridders took more memory than their plan

Scripts: none. State: fixed.

Found by: the project's trial on 500 machines.

**How it showed.** [On 500 machines](../five-hundred-machines.md#the-second-try), gridders peaked at 109 and 164 MiB above a plan of 2,116, which is up to 8%. None passed its cap.

**Cause.** That input was generated as it streamed, and no plan counted the generator. Measured alone with the same preset and 104 dumps, it holds 110 MiB and peaks at 163.
With other presets, eight reading threads could each sort a block of rows at once, which took 448 MiB in one trial. The large run was not repeated, so we have not shown that nothing else added to its peak.

A facet worker that peaked 23% above its plan had taken a third facet in a move. [That is no fault](../memory-after-moves.md): the coordinator had reserved the room for it, and the peak was within that.

**Fix.** A source of chunks says how much memory it needs for itself, and the planner adds that to each gridder's. The generator sorts one block at a time.

**Test.** `tests/simulate/test_memory.py::test_the_generator_keeps_to_its_bound` and `tests/service/test_admission.py::test_a_gridders_plan_allows_for_generating_chunks`

**Cost.** A run of a streamed simulation needs about 200 MiB more of each gridder for `karoo`, and little more for a small preset. Runs of stored data are unchanged.

**Review.** An independent review read the change, and found that joined observations and regroupings count the generator too. It measured nothing further.

A second review put back the case of 200 dumps in `tests/simulate/test_memory.py`, which had been changed to 400. Both pass, and the peaks are the same with one thread as with eight.
