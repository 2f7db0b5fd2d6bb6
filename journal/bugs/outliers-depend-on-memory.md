# Which outliers were rejected depended on the gridders' memory

Scripts: `promises/outliers-depend-on-memory`. State: partly fixed.

**How it showed.** With outliers rejected, residual images from gridders of 2 GB and of 620 MB differed by 3.0e-2. Without rejection they agreed within 1e-6.

**Cause.** A sample was judged by its row and that row's neighbours in the same part of a chunk, and the plan cuts chunks into parts to suit the gridders' memory. The estimate of the thermal noise, a refinement's robust weights and the sample that is searched for sources outside the image were made part by part too.

**Fix.** All four now work within *neighbourhoods*. A chunk is halved, by the planner's own rule for halves, until each piece is under a fixed size that would suit the smallest gridder. A plan that subtracts a model stops cutting at a neighbourhood, if not before, and the gridder goes on halving in memory. So every plan arrives at the same pieces, and has no more parts than it had. The script's images now differ by 2.9e-7.

**Test.** `tests/operations/test_any_plan.py::test_gridders_of_any_memory_give_the_same_image_noise_and_gains`, `::test_cutting_a_chunk_for_a_small_gridder_rejects_the_same_samples`. The second replaces an expected failure that cut a chunk where no plan now would, and still compares every flag.

**Cost.** Speed: rejecting outliers and measuring the noise took these times for each sample, in about 25 chunks of each preset on a busy machine. In one row of 50 the noise was made 30 times larger.

| preset | pixels | before | now | bad rows' samples rejected, before and now |
|---|---|---|---|---|
| `dishes` | 1,024 | 97 ns | 153 ns | all, all |
| `dishes` | 4,096 | 68 ns | 127 ns | all, all |
| `standin` | 8,192 | 20 ns | 31 ns | all, all |
| `standin` | 32,768 | 25 ns | 314 ns | all, 99.2% |

The largest neighbourhoods are estimated to need 1.7 times the room of the smallest gridder, so a gridder of about 600 MB may be asked for a little more memory. An export of a run that an earlier version made flags by the new rule.

**Why it stays open.** Three dependences remain.

- A refinement joins the sums of a row that lies in several chunks, if one unit has them in a row, and the plan chooses the units. So the gains of a band that is stored in several sub-bands depend on the cluster. With 4,100 channels and little signal, single gains differed by up to 0.2. Leaving the sums apart was tried, and made the gains the same for every plan. But sky that the model lacks is alike in a row's sub-bands, so it then counted for too little as noise, and steps were shrunk too little. A chain of three windows was 1.04e-3 wrong after five steps where it had been 0.88e-3, which fails a test, and `galaxy` (seed 402) took one more read and had an artefact of 22 sigma where it had 18. That was undone. A fix needs a planner that keeps a fixed set of each row's sub-bands in one unit. `tests/operations/test_any_plan.py::test_gains_do_not_depend_on_which_unit_has_a_rows_other_channels` is expected to fail.
- Two plans predict a model that differs by some 1e-7. A residual that lies so near the threshold can fall on either side, as it must under any rule that says yes or no to an inexact number. A gradual rejection would avoid that, but could not be exported as flags.
- `regroup` sorts as many rows together as its gridders can hold, so copies that different clusters make have different chunks. Runs on one copy agree.
