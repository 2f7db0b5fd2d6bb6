# Tests that were replaced

A test that is wrong may be replaced only by one that is as strict. An independent review checked
these changes. Two had become looser, and are strict again. It ran the tests of those two, and judged
the others by reading.

| Change | Verdict |
|---|---|
| The audit's judge allows progress to be null (3138378) | **Looser, and restored.** It took the service's word that work had been lost. It now also requires an earlier fault that damaged one of that run's objects, and `tests/audit/test_judge.py` tampers with a record to show it. |
| The campaigns' checker allows progress to be null (3138378) | As strict. Null needs earlier damage to that run, and every figure is still compared with the highest before it. A figure that is given while work is known to be lost is now an error too. |
| `test_an_object_that_is_named_without_being_read_back_is_caught` accepted "the model has not arrived" | **Looser, and restored.** That is the refusal of a model, so the test passed although no bad tile had been named, and every kind of object had the same excuse. The earlier pattern is back. For models the simulation now goes on past refusals, for 20 episodes with the same seed. Three of the first ten named a damaged tile. |
| `Scrubber.find_damage` excuses a miss | As strict. It does so only if the object is whole again, and only once for each upload of those bytes that got no answer. The damage is then done anew, and the last scrub must find it. The excused scrubs are still judged for false alarms. |
| `team_judge._measured` | As strict. Only the new step that measures outliers has that statistic, and only in its result. Its manifest must then be readable, as a product's must. The judge does not check the figure itself. |
| The meter in `tests/simulation/scale.py` starts before the submission | As strict. The only limit on its counts is that there are as many calls to `grid` as units. No such call can precede the submission, and the old meter missed the first ones. |
| `test_every_read_comes_from_the_primary_copy` | Stricter. The test that it replaces required the reads that [abort a damaged OSD](bugs/flipped-bit-kills-osd.md). That one wanted 80% of the bytes from one OSD. This one wants each OSD's exact number of objects, on both routes. |
| `_is_running` in `tests/support/servers.py` | As strict. It differs only for a process whose id has been taken by another, and which has therefore ended. |
| `paused` in the same file | Stricter. The test's body now begins only when the processes have stopped, and the pause is no shorter. |
| The fake nodes in `test_adoption_window.py` | As strict. They gain `failed_starts`, with the real record's default of 0. No assertion changed. |

## A thousand faults in a regrouping

`test_a_thousand_faults_lose_no_sample_of_a_regrouping` also asked that both ways of regrouping had been checked. Only about five copies survive its faults, and one of those was a sort, by chance.
Unrelated fixes changed the order of events, and then none was, with no violation. The test plays the same seed and the same thousand faults, and then further episodes until both kinds have been checked. A violation in any of them fails it.

## A snapshot that knew of later maps

`test_an_osds_snapshot_from_after_the_last_count_cannot_help_another_to_forget` lost its objects once in a full run, and once in 12 more runs under load. Its fault puts back a snapshot of an OSD's disk, but keeps the launcher's
latest record, so that the count cannot give it away. That record also names the last map that the OSD saw. If the launcher counted in the moment between two kills, the old data came with a map from after the other OSD's death, which no snapshot can have.
With that moment made long, the objects were lost in both of two runs. The fault now keeps the latest count with the snapshot's own map, and both such runs keep every object. No limit, timing or assertion has changed.

## The simulation's judge of a refinement

A refinement now solves against [its model times the scale that the pass before measured](bugs/refinement-depends-on-model-scale.md). The simulation's reference for the last pass still used the model as it was given, and so
differed by 0.17 in signal to noise. It now takes that factor from the earlier step, as it already took that step's gains. The seeds, the faults and every limit are as they were.
An independent review accepted that, but found that nothing judged the factor itself. The judge now also holds the last pass's new factor against the reference's.

## A 412 under overload

The judge of `tests/test_overload.py` allowed only 429 and 503. But [a subject's fence is four of 4,096 keys](bugs/refused-delete-happens-later.md), and if other commands of the same user rewrite all four, its command gets 412.
The judge was wrong to forbid that. The status is documented, nothing has been changed, and the answer gives the fence with which the client sends the command again. The service cannot do without it either: a request for a fence that was given up
can be carried out late, and it then looks like a later command. All 40 users of the test share one token. By calculation, a command that waits while 40 others take fences is refused twice in a million times, and once in a thousand if 200 do.

The judge now records every fence. It excuses a 412 only if the answer gives a newer fence, and fences that were asked for before that answer came cover all four of its keys. Each must be at least as new as the fence that the answer gives, and one must be that very fence. A fence that got no answer may have any version. The judge works those keys out for itself,
so the earlier bug of one key for each subject would still fail it. Any other 412 fails the test as before. `test_the_judge_excuses_a_412_only_if_other_fences_took_all_four_keys` makes such a collision on a real service.

An independent tester found that the first version of this judge [also counted fences that were taken after the refusal](bugs/overload-judge-excuses-a-412-afterwards.md), which made it looser than was meant. That test now takes such a fence too.

## A simulated pause that changed on its way

A simulated user's request to pause or resume a run read the user's latest status when a node carried it out, and not when it was sent. So a resumption that had waited at a frozen node could become a pause, which no real request can.
That could not fail a sound system, since the user resumes any run that is paused, but a pause can free a run that is stuck, and so hide it. The request now carries its value. No seed, limit or assertion has changed.

## A record that lacked the run to be tampered with

`test_the_judge_passes_a_true_record_and_no_other` failed once in a full run under heavy load. Its user races a deletion against a submission, and the deletion won, as it may. The judge rightly passed that record, but there was no image whose weights could be tampered with.
In this test the deletion now waits until the submission has been answered. Its seeds, tamperings and assertions are the same, and the audits still race the two.

An independent review found it as strict. With a deletion made to win, the earlier test failed at `other_weights`, after the judge had passed the true record. With the same deletion held back, it passed, as did both cases of the new test.
The test no longer meets the race, which it did only by chance. `tests/service/test_deletion.py` forces each of its two orders, and the held deletion is still judged.

## The tests that the last fixes changed

An independent review read the changes that six commits made to existing tests. One test is looser, and the others are as strict or stricter.

| Change | Verdict |
|---|---|
| `test_a_second_restore_on_a_new_disk_replaces_the_first_which_is_kept` now repeats the restore (db5cf07) | **Looser about availability, and not restored.** It required one restore to be enough. It now requires that restore to wait and to condemn no other disk, and then makes it again. Its checks of the data and of the kept catalogs are the same. The old demand rested on [a rule that lost a commit](bugs/old-disk-of-an-earlier-restore-wins.md). The wait is a known issue, and has since been given an expected failure of its own. |
| The case "a catalog in use and a restore by its holder" in `tests/site/test_restores.py` (db5cf07) | Reversed, by the same change of rule. The same two disks are still judged in both directions, and now the restore must give way. A new case keeps the old outcome for a restore whose own record shows the order. |
| The overload judge's excuse for a 412 (2bbd683) | Stricter. Every 412 that it excuses was excused before, and its test keeps both verdicts. |
| The stand-in for `_verify` in `tests/service/test_second_opinions.py` (576ffbf) | As strict. It also says that the run is complete, so the other node is still asked. No assertion changed. |
| `test_it_begins_again_with_the_safeguards_of_this_version` (d267212) | Stricter. It gains one assertion. |
| The `cluster` fixture in `tests/store/test_seaweed_repair.py` (3d23b99) | As strict. The earlier tests still get three volume servers. |
| The same file (4c73210) | As strict. A test was added, and none was changed. |

## Gradual outliers, the survey of the sky, and the limits of cleaning

An independent review read the changes that these made to existing tests. Four had lost something, and have it back.

| Change | Verdict |
|---|---|
| `test_any_long_burst_is_rejected` moved from an east-west array to a two-dimensional one | **Looser, and restored.** It has both. Its two passes are sound, since another test wants one pass to keep the same burst. |
| Two tests of drawing a far source moved it from (300, 170) to (900, 510) | **Looser, and restored.** The old place is tested too, and its image must be within 1.3 sigmas. Its case of random phases is in `test_sky_survey.py`. |
| Two tests of branches took injected figures in place of seeds 12089, 20175 and 11090 | **Looser, and restored** for the first two, whose branches must do no harm. The third's parent now keeps no cycle to branch from. |
| Wrapping delays with a moving model may keep 6% of their flags | **Too loose, and tightened** to 3% for all but one case. [New seeds](bugs/refining-keeps-flags-of-delayed-antennas.md) show that its 5.4% is chance. |
| The audit accepts either value of `levels_hold` | Accepted. A whole image and its sub-bands must match one value, at the same tolerance, so a lost or repeated unit still fails. The audit cannot see a wrong choice, which `test_loudness.py` tests. It is stricter in excusing no sample on the threshold, and in skipping no solve. |
| Seed 50251 is held against the true gains | Accepted: see below. Its position is again held against cleaning alone. |
| The rounding of a model is judged by residuals, and not by flags | Accepted. It failed before, and no rule can keep a flag on a threshold. |
| Noise in few channels is given a Stokes V | Accepted, with limits on both sides. The old cases, with no V, still miss. That is a stated limit, which no test now marks. |
| The bandpass tests of one bin give its misfit | As strict, with one more case. |
| `test_a_run_that_keeps_no_gains_flags_nothing` has clean data | It follows a changed promise. The old data have a test of their own, and lines and flares have theirs. |
| The tests of `is_strict`, `renews_density` and a limit on reads that gave way | Gone or rewritten with those switches. Earlier versions' runs are now planned afresh. |
| Other weights for a PSF after a diverged restore, a parent's step in place of a switch, and a quieter default image of outliers | As strict. No assertion changed. |
| Minor cycles return an `Ending`, and an idle round has at least its limit of iterations | As strict. The first also checks why they ended. |

The review itself loosened `test_interference_is_flagged_although_the_run_found_nothing_to_clean` to 0.2 sigma, and made `test_wscleans_image_of_our_residual_data_is_our_residual` an expected failure.
An independent check accepted neither, since [the export could be mended](bugs/export-cannot-hold-shares.md). Both have their data and their limit of 1e-6 again. The added case with `--outliers 0` stays, and the one with bounded noise is gone.

That fix changed one assertion, which [a later review](#the-last-changes-before-the-release) accepts. `test_the_flagged_outliers_are_the_runs_own_where_it_selected_and_cut_its_chunks` wanted 85% to 97% of the weight to be left unblanked, as a cut at two medians leaves 93.75% of noise.
Blanking now begins at 2.4 medians, which leaves 98.15% by calculation. The test wants that within 0.5%, and measures 98.15%. Its data and its limit on the image, 1e-4, are unchanged. That error measures 8e-6.

A known miss is closed only if the true gains miss too, and the run has found them. So the review measured each image's rms distance from the one that the true gains give, in sigmas.

| Seed | Cleaning alone | Self-calibration | Verdict |
|---|---|---|---|
| 50251 | 13.0 | 2.0 | Closed. The errors had dimmed a flare's artefacts. |
| 301557 | 5.3 | 2.4 | Closed, likewise. |
| 61495 | 54 | 12 | Closed, likewise. |
| 33033 | 81 | 28 | Open. It lies 0.13 beams off, against 0.01 for cleaning alone. The true gains give 0.06, which is no miss. |
| 800213 | 1.3 | 14.6 | Open. Its error is 6% above that of cleaning alone, and the true gains' is 2% above. |

## A planted bug that four episodes missed

`test_a_planted_bug_is_caught[no-fence]` played four episodes, and after unrelated fixes none of them had a deposed coordinator commit. Seven of that seed's first sixteen do, so any change could fail the test about one time in ten.
It now plays those sixteen, and demands four catches, which is the same rate. The other planted bugs are judged as before.

An independent review saw seven catches, in episodes 4 to 9 and 11, and accepts the change: four episodes were too few, the seed and the judge are the same, and the rate demanded is equal. It is not strictly as strict, since it passes this very case, which the old test failed,
but it also fails a judge that catches only one to three, and at the present rate chance would fail it about once in 30 changes.

## Exports of one column, overlapping data and ordinary files

An independent review read these changes. For the kills, it counted the calls of an undisturbed export.

| Change | Verdict |
|---|---|
| The kills in `test_ms_corrected.py` | **Looser, and restored.** The first flush had become that of the saved flags, so the draft's own was missed. So were the moment between the last two renames of a first export, and the export that follows exactly one other. All three are now tried too. Calls 5, 7 and 8 of the 8 replacements are the earlier stages. |
| `test_ctrl_c_among_the_renames_changes_nothing` | As strict. There are four renames, and it interrupts each. |
| `tests/support/export_trial.py` | Stricter. Its sets, spacing and seed are the same. It compares everything after a repeated export, demands a saved version before flags change, and has two more ways. |
| The audit's `files.py` | Stricter. Weights must equal the originals exactly, where they had to be scaled within a tolerance. |
| The audit's two nights are declared independent | As strict about results, with the same dice. The nights have the same labels, and would be refused otherwise. But the audit no longer runs the comparison of rows under faults. |
| The tests deleted with `test_ms_originals.py` | They tested how changed weights and flags were read, and those no longer change. One case had no successor, an export that had corrected another column than `DATA`, and there `restore-ms` was wrong. It is in `test_ms_restoring.py` now. |
| `test_ms_swap.py` and `test_other_programs.py` | Stricter, but for one thing: flags that an unseen program saves in replaced files are no longer read. The guide states that limit. |
| `test_reuse.py` | Stricter about counting twice. **Looser about acceptance, by design:** sparse dumps and overlapping windows now need `--independent`, and must then count in full. |
| An odd model, a wholly flagged file, and a listed source outside the image | As strict. Each refusal is still demanded where it applies, and what is now accepted has its values checked. |

## The fault tests that required fences changed

An independent review read three changes. None altered a limit, a timing or an existing seed, but two had made a test looser.

| Change | Verdict |
|---|---|
| `tests/simulation/commands.py`: the plain sender takes fences, and the planted bugs also remove the check on arrival | **Looser, and restored.** The sender had to change, and may now lose its close too, which is stricter. But commands were held up mostly before that check, so the test had come to need a larger bug. The original one, which takes fences only out of commits, was caught in 5 and 1 of 8 episodes, where 4 are demanded. That bug is back, and a node may now also freeze between the check and the commit, with the same chance and length as before the check. At the first try it was caught in 7 and 7 of 8, and the real code had no violation. Seeds and thresholds are the same. No unfenced command is simulated any more: only creations may be, and they may now happen late. |
| `tests/audit/users.py`: it takes fences, and repeats after a 412 | **Looser, and restored.** A revoked token was refused its fence, and that 401 was recorded for a command that had never been sent. The command is now sent all the same. Its recorded start had also moved to before its fence, which gave the judge fewer orderings to check; it is the first sending again. A 412 is now repeated and not recorded, as the documents tell users to, and an endless series still fails the audit. Not counting an unsent try as in doubt is right, but changes no verdict, since only uploads' counts are used. |
| `test_spoilt_writes_lose_no_sample_of_a_regrouping` plays up to four episodes (50a6c2c3) | **As strict about the promises.** The old and new command lines give the same digest for the first episode. Any violation in any episode fails the test at once, and another is played only if every run was cancelled. It does pass that one case, which the old test failed for having checked nothing. At 661dfef7 the first episode checks three copies, so no other is played. |

## The reviewers' own repairs

The audit of the promises read these, and ran none of them.

| Change | Verdict |
|---|---|
| `tests/audit/users.py` sends a revoked user's command (d28e347f) | As strict as at 111f88ec. The judge demands 401, and a token that still counted would get 428, which fails. The later start gives the judge more orderings, and no false one, since the command is first sent then. |
| `tests/simulation/commands.py` plants the smaller bug (96cc3cd8) | Stricter. The planted bug is that of 111f88ec, and the thresholds are the same. The new delay does change the timing, and so a seed's draws, but it only adds a fault, at the moment that matters most. |
| More kills in `test_ms_corrected.py` (7dc413ad) | Stricter. Every earlier case and assertion remains. The check for leftover files is skipped only where there are no spare files to reuse yet, as before. |
| The stand-ins in `test_ms_tiles.py` and `test_gain_coverage.py` | As strict. Each answers a call as the real class does, and no assertion changed. |
| The test of windows in turn, in `test_inputs.py`, and the archive of sets that 111f88ec exported to | Stricter. The old case has the same 20 rows, and the archive has its five sets and one more. |

## Generations, format 4, whole writes and racks

An independent review read the changes behind the tables in [generations](generations.md), [format 4](format-4.md) and [whole writes](whole-writes.md). Four had lost something.

| Change | Verdict |
|---|---|
| `test_a_member_copies_the_later_of_two_restores_that_cannot_hear_each_other` was deleted | **Looser, and restored** as `test_of_two_restores_that_cannot_hear_each_other_only_the_third_members_serves`. No other test had two rivals serving at once. |
| `test_beginning_again.py` drove a clean in place of a self-calibration | **Looser, and restored.** The tests of steps, progress and kept results now drive both. |
| `test_a_store_whose_monitors_are_away_cannot_be_overfilled` took `hasty_writer` | **Looser, and restored.** It has the real writer again, which learns its groups before the monitors go. |
| `tests.faults.racks --another` demands no progress while two voters of one kind are away | The first demand was wrong, since a restarted disk must wait for its witnesses. But the check of Ceph's rebuilding went too, even if only the catalog waits. **That is restored.** |
| The other tests of rival restores | As strict about data, and stricter about waiting. Those of clocks' counts and of `follows` went with their rules. `restore_and_start` no longer waits for the restored member alone, which is now forbidden to serve so. |
| A late commit is refused by the fence, and not by its step's number | Accepted. The new first step has the old unfinished one's number, but under the present fence only the patrol can hold the old step, and it changes only a checkpoint that is still named. |
| The split in `test_earlier_homes.py`; 18 stripes in place of 36; more cases of the monitors' counts | Stricter. |
| Four tests of `test_ceph_disks.py` took `hasty_writer` | As strict. Nothing else changed, and they still need the rules for letting an OSD in. |
| `tests.faults.disks` has a spare OSD | Accepted, since no write could go on without it. The draws, times and checks are the same. Its writes now have three copies, so those four tests are what exercises the rules for two. |
| The two expected failures of an OSD's last snapshot | Stricter, since real OSDs must now pass. The coded one checks the stripe, and not the index's entry. |
| The expected failure of a lone member's snapshot was deleted | Accepted. A site of one machine keeps that limit, which its guide states. |
| `is_whole_without` accepts a group at rest on every OSD that is left | As strict. At least three are left, and no state of recovery passes. |
| The tests of SeaweedFS's launcher were deleted | Accepted by their names, since they went with the launcher. |

The review itself changed the stand-in server of `test_uploads_that_a_full_link_makes_slow_are_sent_only_once`, which must now answer a request with no body. Its assertions are the same.

## The last changes before the release

An independent review read these, and ran none of them. No fault test's limit, timing or seed was changed to get a pass. One demands less than it did.

| Change | Verdict |
|---|---|
| `tests.faults.racks --another` waits while two voters of one kind are away (883d526e, 55c2030e) | **Looser about progress, and as strict about data.** With three voters, the old demand contradicts the rule that a restarted disk waits for its witnesses. But it did follow P103, and `docs/ceph.md` was weakened in the same commit, so this is a promise that became narrower. In that case no commit, put or new image is demanded until the rack is replaced. All that was acknowledged is still checked at the end, and the draws and limits are the same. |
| The audit's judge follows the survey (1e22b121) | Stricter. No tolerance changed, it judges more steps, and three more tamperings must be caught. The final image is always judged; only an earlier restored image is skipped, if it or its inputs have expired. Campaigns gain a user, whose seeds no other user has, so the earlier nights are the same. One small gap: any solve with no levels is now judged without them, though only a survey's should lack them. |
| The two comparisons with WSClean that had been loosened (87432845) | As strict as before they were loosened, with the same data and limits, and one more case. |
| `test_the_flagged_outliers_are_the_runs_own_where_it_selected_and_cut_its_chunks` | Stricter, for the new rule. A Rayleigh variable exceeds 2.4 medians with a chance of 2 to the power of -5.76, or 1.85%. The window is 1% wide, where it was 12%, and excludes both the old cut and no blanking. The image must now match every share too. |
| `test_marked_outliers.py` and `test_any_plan.py` | Stricter. The old assertions remain, and both rules have known shares. |
| `test_pausing.py`, `test_runs.py` and `test_direct.py` (14bc90ed, 03b7f8e5, 63bdb935) | The first is stricter, with the same seed and timing. The second gives the new mark of work under way. The third's pixel keeps every sample on the grid, at the same limit. |
| The four checks that the review of restores and racks put back | Stricter than what they followed. The full store's real writer is first made to learn every group, so a writer that has not is untested there. |
| The stand-in server of `test_uploads_that_a_full_link_makes_slow_are_sent_only_once` | As strict. Every upload is still counted. |
| The three checks that the review of outliers put back, its 3% of flags, and `own_harms` (5698cb9b) | Stricter. Each earlier case keeps its assertions, and every harm that is now excused was excused before. |
| `test_a_branch_trusts_only_a_parent_that_looked_for_sky_among_outliers` | As strict. A parent that has not looked must lack both steps. |
| `test_a_cycle_that_ran_out_of_iterations_has_not_reached_the_noise` (97f6321d) | Accepted, though it checks another thing. It demands the final clean that the bug skipped, and a warning. Its first form, which was never released, demanded that a final clean with no such limit reach the noise. |
| The greedy plan in `test_passes.py` has 12,500 MiB (83a27648) | As strict. It must exceed any default cap, which rose to 12,288 MiB. |
| `test_adoption_window.py`, `sickness.py`, `hooks.py`, `test_restoring.py`, and four files of `tests/planning` | As strict. Names moved, and each flag became the matching need. No number changed. |
| `test_a_thinned_run_with_few_dumps_keeps_its_diffuse_flux` shares its set-up with a new test | As strict, with the same seed, array and assertions. The six expected failures of 1e1430e3 and e676974f are new, strict, and mark open bugs. |

## Shards, errands, cubes and the native kernels

An independent review read every change to an existing test since 7da4e3db. No fault test's limit, timing or seed was changed. One workload grew, and four checks demand less than they did.

| Change | Verdict |
|---|---|
| The audit's judge expects the edge's sources in a restored image | As strict. The promise already named them, so the judge had been wrong. It sums them by its own formula, from the run's chain and weights, at the same tolerance. |
| The audit's judge applies `spared`, and reads from a run's statistics whether it still rejects outliers | **Looser, and put back.** A run could have rejected a line and passed. One that goes on rejecting must now have spared some sky, or have surveyed a line or a flare. The pixels were always checked. |
| The audit's judge has the solves' milder taper | As strict. The review made this change itself, since the judge had been left behind. |
| The audit takes only the outliers' limits from the product | Stricter, since it works out each sample's share itself. |
| The simulation's judge checks that a step resumed when its result is held | As strict. The check is made once, at the commit that ends the pass, and against the same count. |
| It also knows shards, and the receipts of planes | As strict for whole facets. It takes from the product which units can reach a shard, but a mistake there would spoil the image. |
| Each simulated ingest sends three requests twice at once | Accepted. This changes a workload, but only adds to it, so that a planted bug is met by design. It shifts every seed's draws. |
| `test_patrol.py`, `test_pausing.py`, `test_waiting.py`, `test_sick_nodes.py`, `test_wide_chunks.py`, `bugs.py` and the inline workers | As strict. They follow new signatures, and in the first the workers misread too. |
| `chains.py` | **Slightly looser**: its oracle now uses the product's scaling, which `test_sweep.py` holds against double precision. |
| The test that a planner dies with its coordinator was deleted | Accepted. Planners are now children of a `ForkServer`, and `test_a_caller_that_is_killed_leaves_nothing_running` has one that would not end by itself. |
| The expiry of fences left `test_housekeeping.py` | Stricter. The simulation bounds their life on both sides, while leaders die. |
| The corner case of the largest record was not changed, but its eight sub-bands became a cube | **Looser, and put back.** Its search no longer reached the limit. It now tries steps and planes, and fails if it finds no limit. `test_admission.py` still reaches the refusal. |
| `subtract` with cleaning became `continue_from`; the limit of 256 sub-bands became 16,384 | As strict, for a change that the changelog gives with its upgrade step. |
| Five expected failures were removed: three of interference, seed 898087 and diffuse flux | Stricter. Their seeds and assertions stay, and the last has more. |
| `test_far_louder_interference_does_not_hide_a_source_among_the_outliers` | Stricter: 10% of the true flux, where it had 20% of a spoilt clean's. |
| `test_outlier_image.py` went with its code, and `test_comparison.py` has the new statistic | Accepted. The cases of interference and of sky remain, and one of both is new. |
| The expected failure of seed 800213 became a test of the steady image | **Looser.** Nothing bounded the final image. It may now have at most 15% more error than cleaning alone, and no harm to fluxes or positions. The trial's 5% is still missed. |
| `test_a_unit_with_little_memory_gives_the_same_in_several_batches`, with lattices | **Looser**, from 1e-11 to 3e-8, since its sums are in single precision. The review measured 5.8e-9. Accepted, because only the 1e-6 is promised. |
| `test_the_first_chunk_goes_through_a_lattice_and_the_second_along_rays` | **Looser**: some steps by each method, where it wanted most rows. It checks only that the audit's data meet both. |
| `test_reserve.py`'s precondition, and the mending in `test_second_opinions.py` | As strict. Only their set-ups changed. |
| The tests of planning, footprints, meters, `/plans/cube` and `test_outliers.py` | As strict or stricter. Names moved, and one bound became an equality. |

### Seeds 800213 and 33033

[The known misses](known-misses.md) said that the data cannot decide these. That is not so of either.

**Seed 800213 is scatter, of the clean's own making.** Twelve new draws of the noise, 101 to 112, gave mean errors of 21.4 sigmas for cleaning alone, 21.0 for self-calibration and 21.9 without errors of gain.
Self-calibration was over 5% above cleaning alone once, and the faultless data four times. So the gains do no harm, and that part of the claim stands.
But nearly all of the error is the line's artefacts, since the steady image has 1.3 sigmas. The data allow a far better image, and not making it is a choice.

**Seed 33033's shift can be decided.** The phases of a shift turn with the Earth, and steady errors do not. Its track lasts 9.2 hours. The review fitted a shift to the seed's true phases in two ways:

| fit | shift in beams | its expected scatter |
|---|---|---|
| every phase independent, which is what keeping the gains small amounts to | 0.089 | 0.074 |
| half of each antenna's variance steady, as it truly is | 0.008 | 0.025 |

The first explains the run's 0.11 beams, and the second would all but remove it. It was not tried on solved gains, where the steady share would have to be estimated. [That has since been built](steady-errors.md).
Without its flare the case also ends at 21.6 sigmas, where faultless data give 1.1, which the table of positions does not show.

## Restored lines, five voters and builds

An independent review read every change to an existing test from 5eb12ed9 to 0a0623e1. No fault test's limit, timing or seed was changed. Two workloads grew, and three loose checks were tightened.

| Change | Verdict |
|---|---|
| The audit's judge excuses a missing product if the last status before the read had it expired | As strict. The old clause wanted a later status, which the last read of a record cannot have. The excuse holds only if none follows, and an expiry may now never be undone. `test_expiry.py` has eight orders of events. The review made this change itself. |
| The audit's users of cubes read spectra, export Zarr, and ask for one more PSF | This only adds to the workload, and every seed keeps its draws. The review made it, after its run of seed 5531. |
| The audit keeps lines and flares subtracted, and expects them in the restored image | As strict. It works out their means itself, at the same tolerance. Its arrays can place every flare, so a flare that is put back is no longer audited. |
| A run without gains is held to the true sky, where it had to equal cleaning alone | **Looser, and tightened** from 1.5 sigmas to 1.15. The review measured 0.96 and 1.02. |
| `test_comparison.py` lets a final image lack a survey's sources if the run says so | **Looser, and put back** for flares that cannot be placed, which it no longer demanded in the data. |
| The new `test_restored_transients.py` was eased before it landed, to allow 10% of the source in the model | **Tightened** to 5%. The review measured 0 and 3.2%. Its resolved line was also made brighter, and its interference fainter, because the survey missed it. That miss is open. |
| The flare whose every sample is an outlier is held to 10% of the truth, where it had 15% of cleaning alone | Stricter. It is 7.7% too faint. |
| Seeds 800213, 820145, 840215, 840229 and 840263 | Stricter. Two expected failures are gone, and the first must now do no harm at all. |
| The small array's diffuse flux no longer demands exactly three whole reads | Accepted, since that is the behaviour that changed. The limit and the aims stay, a seed is added, and `test_refining.py` counts the reads exactly. |
| `test_loudness.py` has an east-west flare in place of a line | As strict. Only such a flare still makes the final clean start over. |
| `test_pieces.py` follows the new scratch | Stricter: five places are damaged, where one was. The test of sorting went with its code, and one of cutting has the same bound. |
| With `--shards --vast`, the simulation saves every box and drops 2% of the reads of a model | Accepted. It only adds faults, and a seed gave the same digest twice. It shifts those seeds' draws. |
| `racked_cluster.py` and `slow_links.py` pass for sites that already exist | As strict, since they keep three voters. So no campaign loses a rack of a site with five, which is what a new site must have. |
| A blank plane has a neighbour's beam, and a cube may be Zarr | As strict, for documented changes. |
| `test_site.py`, `test_supervisor.py`, `test_adoption_window.py`, `disks.py`, `writers.py`, the simulation's `cubes.py` and `judge.py`, and `tests/support` | As strict. Only names and set-ups changed. |

### Two easings of the judge

The judge of a self-calibration no longer counts the loss of a peak that the solved errors could have made. **That is looser.** The gains on trial set their own allowance, which is 23% of the brightest source with eight antennas and 30 degrees, and at most half.
The review ran eight seeds that reach it, with and without it: 820145, 840263, 850077, 870035, 870036, 870052, 870121 and 870130. No verdict and no image's error differed.
So it let no harm through there, but none of them needs it either, although it took two losses from over 20% to under 6%. `test_ghosts.py` now shows that real losses are still seen.

The judge also keeps gains whose clean stopped at the noise over a round ahead of its rival. **That is looser too, but narrow.** Of 79 new skies from seed 557000, with up to 16 antennas and errors of 1 or 4 degrees, 56 were judged.
The rule held for two, and changed no verdict. Nor does it hold for seed 33103, whose gains are harmful. So seed 840215 is the only case in which it is known to matter.

### Misses that were said to be beyond the data

**Seed 861056 is closed.** It keeps no gains, and its error is what cleaning gives if the line was never there. Subtracting the true line in place of the survey's gave 1.01 for the first draw, so the thinned measurement is not the cause.

| error in sigmas, by the draw of the noise | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| cleaning alone | 0.97 | 1.06 | 1.01 | 0.91 | 0.95 | 1.01 |
| self-calibration | 1.02 | 1.10 | 1.05 | 0.96 | 1.03 | 0.97 |
| cleaning the same data without the line | 1.01 | 1.10 | 1.06 | 0.96 | 1.02 | 0.98 |
| self-calibration, with [the line measured on all the data](bugs/line-in-thinned-data-adds-noise.md) | 0.96 | 1.10 | 1.05 | 0.97 | 1.02 | 0.99 |

That later change costs a read or two, and helped only the first draw, which is the one that its test uses.

**Seeds 840098 and 860216 are not closed by that argument.** The flare's place truly cannot be decided, since its dump's baselines have a rank of one, to 1e-15. But the harm is not scatter: five draws all gave 6% more error than cleaning alone, and 0.6 to 1.8% more than the true gains.
Nor is it forced. The review kept each final image within 1.5 beams of the true strip, and took the run's own steady image elsewhere. The errors fell from 25.9 to 24.5 and 22.9, where cleaning alone has 24.4 and 24.5, and the fluxes improved too. That was one draw of each, and no other seed.

**Diffuse flux under `--max-reads 4.3` is the price of the limit.** Seed 953 has -9.4% at 1.33 times the noise, and with no limit it has -2.0% at 1.02, after 17.7 reads. Seed 405 has +7.6%, and -5.7% after 8.3 reads.
So the data can decide the first. Both are within the aim of 10%, and both runs warn. The first misses the aim of 1.2 times the noise, which stays open.

## From 0a0623e1 to a308e155

An independent review read these changes. All others only add tests or cases, and no fault test's limits, timing, default workload or seed changed.

| Change | Verdict |
|---|---|
| `test_a_given_cap_is_kept_and_the_other_makes_room` gives 3 GiB in place of 2 (e0135259, which is earlier) | As strict. The default became 2 GiB, which leaves nothing to make room for. The new default is tested in `tests/test_rehearsal.py`. |
| spectral-cube runs in xradio's environment (2ada60ea) | As strict. Every assertion and tolerance stays, and a missing reader fails the test. It passed with that environment built afresh. |
| `FollowJudge` replaces `CubeJudge` (39e07023) | Stricter. It inherits every case, and adds those of following. |
| `test_gains_do_not_make_up_for_a_point_just_beyond_the_last_pixel` is an expected failure (a308e155) | **Looser, and disclosed.** Its fix was undone, so [the bug](bugs/gains-make-up-for-a-point-past-the-edge.md) is open again. The seed and the limit stay, and the mark is strict, but an error worse than today's would go unnoticed. |
| `test_a_line_that_was_found_in_thinned_data_brings_no_noise_from_them` came and went (e71e6775, c113ff42) | It went with the change that it tested, which had helped only its one draw of the noise. |

## From 8e7e7c1b to 32d87d02

An independent review read these changes. The others add tests, remove expected failures or follow a renaming. No fault test's limits, timing or seed changed.

| Change | Verdict |
|---|---|
| `is_cleaning_alone`, in `tests/workflows/test_comparison.py`, accepts a clean that goes on from the cycles' model under a tight limit on reads | **Looser.** A run that keeps no gains may then hold a model that was made with them. That change was undone, and the test is as before. |
| `benchmarks.line_science` added the predicted loss of unnamed lines back | **Looser while it lasted**, since a loss of 25% passed. It has been undone. |
| A step's gains may be those of a step that has expired (ed08ff91) | Narrower, and right. Only its image is deleted, and the audit reads every table. |
| Six tests of flares turn the joint fit off | As strict for the code that they test, but they no longer run the defaults. All six also passed with the defaults. |
| The test of levels runs with `outside=False` | As strict. It still sees both outcomes. |
| The test of a long table that is cut finer is deleted | It went with its mechanism, and `tests/planning/test_envelopes.py` is stricter. |
| Two tests of an unplaced flare, and the audit's judge, follow the strips | As strict for the new behaviour. No sky of the audit is known to have a flare that a solve measures. |
| The audit downloads a cancelled cube's finished planes (c2ce3b1b) | Stricter. The judge had failed for tiles that nobody had asked for, and it is unchanged. |

## After the last check

[The last check](promises-audit.md#the-last-check) found two tests wrong, and corrected them. Another review read the corrections, but did not run them. No limit, timing, workload or seed changed.

| Change | Verdict |
|---|---|
| `commands` ignores the leader's periodic marks when it checks that bad input changes nothing stored | Sound. Only the addition or deletion of such a mark goes unseen. |
| The audit's judge solves a branch's copied gains with its parent's weighting | Sound. It makes as many checks, with the same tolerance. |

## Since 234499e2

| Change | An independent review's verdict |
|---|---|
| The planted `no-fence` bug was caught 3 times in 4,000 faults, where 4 were demanded. The test now demands 12 in 12,000, with the same seed, and gets 14 | Accepted. 234499e2 gets 14 too, so the simulation is no weaker. It is as strict in rate, though it passes the trajectory that failed. This is its second enlargement, and a reshuffle will still fail it 10 to 20% of the time. It needs a scenario that deposes a coordinator just before its commit. |
| `kill_as_steps_begin` gave each step 120 s, and not all of them together, after it had timed out on a loaded machine | One review found that looser, and one as strict. It was undone. |
| Campaigns aim further faults until their claims are met | Judges, seeds and deadlines are the same, but the workload and its timing are not, and claims are easier to meet. |

## Since 81e25314

| Change | An independent review's verdict |
|---|---|
| The planted `no-fence` bug is sought with `--by-kind leaders`, and must be caught 8 times in 4,000 faults | As strict. The judge is the same, and the demanded rate is doubled. Six seeds caught it 12 to 15 times. |
| `test_an_ingest_that_is_sent_in_step_waits_only_once` follows with batches, and not with a PSF | **Looser.** The dropped case is [the cost of a fix](bugs/follower-stops-an-ingest-in-step.md). |
| An admin's clean that must be accepted has 448 pixels, and not 512 | **Looser.** Another test now demands that 512 be refused. |
