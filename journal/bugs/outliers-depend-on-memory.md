# Which outliers were rejected depended on the gridders' memory

Scripts: `promises/outliers-depend-on-memory`. State: partly fixed.

Found by: the independent review of commit 30df955.

**How it showed.** With outliers rejected, residual images from gridders of 2 GB and of 620 MB differed by 3.0e-2. Without rejection they agreed within 1e-6.

**Cause.** A sample was judged by its row and that row's neighbours in the same part of a chunk, and the plan cuts chunks into parts to suit the gridders' memory. The estimate of the thermal noise, a refinement's robust weights and the sample that is searched for sources outside the image were made part by part too.

**Fix.** All four now work within *neighbourhoods*. A chunk is halved, by the planner's own rule for halves, until each piece is under a fixed size that would suit the smallest gridder. A plan that subtracts a model stops cutting at a neighbourhood, if not before, and the gridder goes on halving in memory. So every plan arrives at the same pieces, and has no more parts than it had. The script's images now differ by 2.9e-7.

A chunk that was pushed in time order spans the uv plane, so in a large image some of its neighbourhoods have only a row or two, and a bad row there has nothing to stand out from. So where a neighbourhood has under 31 rows, each is also judged against the stored data of its whole chunk (`data/levels.py`). That takes neither a model nor gains, so it is found before the chunk is cut, and each part carries its rows' figures. A row is rejected if both its stored data and its residual exceed the threshold times the stored data of its neighbours, in length and in the uv plane.

This was measured in one dump each of four random arrays of 64 antennas, with 16 channels. In one row of 50 the noise was made 30 times larger. The sky was a point source that the model had, and its flux is given in sigmas of one sample. The share of good samples that were rejected did not change, and was under 1e-4.

| pixels | sky | bad rows' samples kept, by neighbourhoods alone | and now |
|---|---|---|---|
| 4,096, with an octave of channels | 0 | 2% | none |
| 8,192 | 0 | 6% | none |
| 16,384 | 0 or 3 | 19% | none |
| 16,384 | 10 | 19% | 15% |
| 16,384 | 100 | 19% | 19% |

**Test.** `tests/operations/test_any_plan.py::test_gridders_of_any_memory_give_the_same_image_noise_and_gains`, `::test_cutting_a_chunk_for_a_small_gridder_rejects_the_same_samples`. The second replaces an expected failure that cut a chunk where no plan now would, and still compares every flag. For rows with few neighbours, `::test_a_bad_row_is_rejected_although_its_chunk_is_one_dump_of_a_large_image`, `::test_rows_with_few_neighbours_are_judged_alike_however_their_chunk_is_cut` and `::test_a_lone_row_is_kept_if_the_model_or_its_nearest_rows_explain_it`.

**Cost.** Speed: rejecting outliers and measuring the noise took these times for each sample, in about 25 chunks of each preset on a busy machine. In one row of 50 the noise was made 30 times larger.

| preset | pixels | before | now | bad rows' samples rejected, before and now |
|---|---|---|---|---|
| `dishes` | 1,024 | 97 ns | 153 ns | all, all |
| `dishes` | 4,096 | 68 ns | 127 ns | all, all |
| `standin` | 8,192 | 20 ns | 31 ns | all, all |
| `standin` | 32,768 | 25 ns | 314 ns | all, 99.2% |

The largest neighbourhoods are estimated to need 1.7 times the room of the smallest gridder, so a gridder of about 600 MB may be asked for a little more memory. The levels of a chunk of 2,016 rows took 2 ms. They are found whenever a chunk is read to be cut into parts, even by a pass that rejects nothing.

**Why it stays open.** Two things remain, and each has a test in `tests/operations/test_any_plan.py` that is expected to fail.

- Two plans predict a model that differs by some 1e-7, since they have other facets and kernels. A residual that lies so near the threshold can fall on either side. No rule that says yes or no can avoid that: as a residual grows from nothing to a burst, the answer must change somewhere, and there the least difference decides. A gradual rejection would avoid it, but could not be exported as flags. By calculation, one sample in about 1e9 flips if the model's error is a millionth of the noise. The test is `test_the_rounding_of_the_model_changes_no_outlier`.
- In a large image, a bad row of a chunk in time order can still be kept if it is less than the threshold times the *stored* data of its neighbours, which happens where the sky is much brighter than the noise of one sample. The second table gives the shares. To do better takes the neighbours' residuals, but the smallest gridder cannot hold the model for rows that lie so far apart. Commit 079fca2 kept none of these rows if its gridders left the chunk whole, but its images depended on the memory by 3.0e-2, which was the worse fault. Differences between channels would cancel much of a bright sky, and were not tried. The test is `test_a_lone_bad_row_is_rejected_although_the_sky_is_brighter_than_it`.

`regroup` sorts as many rows together as its gridders can hold, so copies that different clusters make have different chunks. That breaks no promise. Each copy holds every sample once, and has the same image if nothing is rejected. Outliers are promised to depend on the stored chunks, and two copies are two observations, just as two pushes are.

**Review.** An independent review fixed [the refined gains](gains-depend-on-the-plan.md), and found the bad rows above. On such chunks rejection took up to 46 times as long as before, and measuring the noise up to 2 microseconds for each sample of 64 channels. It planned residuals, cleans and self-calibrations of four observations for gridders of 620 MiB to 4 GiB, and of one and four dumps of `karoo` (195,448 chunks) for 500 nodes. Neighbourhoods refused none that 079fca2 accepted, and asked for no more memory.

The export of an earlier run flagged by the new rule, so it could flag what the run had kept: 4,804 samples in place of 492, in a chunk with a long burst. A step now records its rule in `by_parts`, and an export uses that one (`test_the_outliers_of_an_earlier_versions_run_are_found_again_by_its_own_rule`). A run that resumes after the upgrade keeps its plan, and a part that is smaller than a neighbourhood is judged by itself, as before. Only a step that was under way mixes the two rules. The earlier rule is that of 079fca2, which differs from that of 30df955 where baselines are redundant.

The test that replaced the expected failure is as strict, and the change to `tests/simulation/chains.py` only cuts parts as a gridder does. The audit's judge shares `neighbourhoods` and `row_levels` with the product, as it already shared `find_outliers`, and its tolerances are unchanged.
Another review confirmed that by reading. The test of a bad row in a large image lost only its mark of expected failure.
[The audit](../promises-audit.md) found the judge as strict, by reading. It works out the levels from its own whole chunks, so it would see a part that carried the wrong ones. It cannot see an error in `row_levels` itself, which only the tests above can.
