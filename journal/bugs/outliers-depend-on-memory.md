# Which outliers were rejected depended on the gridders' memory

Scripts: `promises/outliers-depend-on-memory`. State: fixed.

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

The largest neighbourhoods are estimated to need 1.7 times the room of the smallest gridder, so a gridder of about 600 MB may be asked for a little more memory. The levels of a chunk of 2,016 rows took 2 ms. The figures below have replaced that one.

**Under a bright sky.** The last rows of that table were a regression from 079fca2, which kept no such row if its gridders left the chunk whole. So a row's *roughness* is now compared too. That is what is left of up to 32 consecutive channels after linear prediction, which cancels a fringe for every three channels, up to eight, and any sky that changes slowly along the row. A row is rejected if its roughness and its residual both exceed the threshold times its neighbours' roughness. It is kept if its residual is far above its own roughness, since that is sky which the model lacks.

This was measured in one dump of 40 antennas, for 16,384 pixels, with 30 times the noise in one row of 50. The model had all the sources, which were spread over the image.

| channels | their span | sky, in sigmas | bad rows' samples kept, by size alone | and now |
|---|---|---|---|---|
| 16 | 60% | one source of 10, or of 100 | 34%, 41% | none |
| 16 | 60% | four of 1,000 | 41% | none |
| 16, after Hanning smoothing | 60% | three of 100 | 41% | none |
| 16, a tenth flagged | 60% | three of 100 | 41% | 4% |
| 4 | 60% | one of 100 | 34% | 5% |
| 32 | 0.2% | 100, of which the nth has 100 / n | 6% | none |
| 16 | 60% | the same | 41% | 41% |
| 64 | 60% | eight of 100 | 41% | 28% |

The share of good samples that were rejected stayed the same, at 4e-4 or less, also where the model had only half of the flux. In the four real observations, with no model and with every row taken to be alone, the rule added 8 of `uvceti`'s 5,356 rows to the 53 that it had, and none in the others. Two of those have one channel, and so no roughness.

A review of `data/levels.py` found three more faults.

- Where the gains were far above 1, corrected residuals were compared with uncorrected levels, and no lone row was rejected. The levels are now corrected by the median antenna's gain, rounded to a power of two.
- Its working memory grew with the chunk, and no plan counted that. Neighbours are now sought among at most 65,536 consecutive rows, which took under 9 MB in chunks of 4 million samples and of a million rows, besides the 16 bytes that each row keeps.
- Every pass found the levels of each chunk that it cut. Now only one that rejects outliers does.

The levels of 2,016 rows of 16 channels now take about 14 ms, and those of 32 channels 12 microseconds a row. A step records the rule in the new field `by_sizes`, so the export of a run of 1ba19d1 flags by that run's rule, though with the new limit on rows. The tests are `test_a_lone_bad_row_is_rejected_although_the_sky_is_brighter_than_it`, which lost its mark, `test_lone_bad_rows_are_found_beside_bright_sources_whatever_the_gains` and the three after it.

**The last two faults.** A residual within rounding of the threshold could fall on either side. And a lone bad row under a much brighter sky was kept if it was as smooth as the sky, or the sky as rough as it.
Rejection is now [gradual, and uses the levels of the pass before](../gradual-outliers.md). The tests are `test_the_rounding_of_the_model_changes_no_outlier`, `test_no_share_leaps_as_a_burst_grows` and `tests/science/test_loudness.py`.

Two limits remain. An export must mark a sample or not, so its mark can differ for one whose share is a half. And such a lone row is found only in self-calibration, after its first refinement, while the model grows from that one's.

`regroup` sorts as many rows together as its gridders can hold, so copies that different clusters make have different chunks. That breaks no promise. Each copy holds every sample once, and has the same image if nothing is rejected. Outliers are promised to depend on the stored chunks, and two copies are two observations, just as two pushes are.

**Review.** An independent review fixed [the refined gains](gains-depend-on-the-plan.md), and found the bad rows above. On such chunks rejection took up to 46 times as long as before, and measuring the noise up to 2 microseconds for each sample of 64 channels. It planned residuals, cleans and self-calibrations of four observations for gridders of 620 MiB to 4 GiB, and of one and four dumps of `karoo` (195,448 chunks) for 500 nodes. Neighbourhoods refused none that 079fca2 accepted, and asked for no more memory.

The export of an earlier run flagged by the new rule, so it could flag what the run had kept: 4,804 samples in place of 492, in a chunk with a long burst. A step now records its rule in `by_parts`, and an export uses that one (`test_the_outliers_of_an_earlier_versions_run_are_found_again_by_its_own_rule`). A run that resumes after the upgrade keeps its plan, and a part that is smaller than a neighbourhood is judged by itself, as before. Only a step that was under way mixes the two rules. The earlier rule is that of 079fca2, which differs from that of 30df955 where baselines are redundant.

The test that replaced the expected failure is as strict, and the change to `tests/simulation/chains.py` only cuts parts as a gridder does. The audit's judge shares `neighbourhoods` and `row_levels` with the product, as it already shared `find_outliers`, and its tolerances are unchanged.
Another review confirmed that by reading. The test of a bad row in a large image lost only its mark of expected failure.
[The audit](../earlier-audits.md) found the judge as strict, by reading. It works out the levels from its own whole chunks, so it would see a part that carried the wrong ones. It cannot see an error in `row_levels` itself, which only the tests above can.

**Review of the shares.** An independent review self-calibrated a sky with a line, a far source and interference on one facet, and on four with a sixth of the gridders' memory. In each pass the rejected shares of the samples, which reached 15%, agreed to 2e-6. Those chunks were too small to be cut.
