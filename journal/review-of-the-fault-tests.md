# A review of the simulation and of the fault tests

This review was made independently of the code. It planted bugs to test the simulation, and checked every change to the
fault tests since 748e812.

## Planted bugs

Eight bugs were written down from the product's code alone, before the simulation's faults and judge were read. Four were
planted first, and the rest were kept in reserve. A first attempt is the 10,000 faults of `make test`, on seeds 0 to 9.

| bug | first attempt | after strengthening |
|---|---|---|
| Checkpoints: a snapshot shares its facet's live ledger | **Caught** after 7 faults: progress exceeded the stored ledgers | |
| Ingest: a request whose commit fails deletes its object, though its own late commit has named it | **Missed** | Caught in the first episode, as the deletion of an accepted chunk |
| Garbage collection: a sweep takes a manifest that the store failed to return to name nothing | **Missed** | Caught, as the deletion of a complete run's result |
| Predict: a failed put counts as durable if the store lists the object | **Missed** | Caught in the first episode, as a receipt for an object that was not synced |

So the simulation caught one in four. It had five blind spots:

- Faults struck only while a run was going, so they seldom met an ingest or a sweep.
- A read failed only in a partition, in which the requests before it failed too.
- A failed put always took a second to fail, by which time the hedged store's second attempt had succeeded.
- A late write almost never arrived in the short time between its repeat's check and its repeat's commit.
- The judge did not watch an observation's objects, and a repeated request put back what had been deleted.

Now single requests also fail, chosen by their kind, so that rare ones fail nearly as often as common ones. That added about 12,000
failures to the 10,000 faults at the first setting. A write may fail promptly, arrive just ahead of its own repeat, or stay readable but not synced.
Three of the four bugs are now standing tests.

At first the nth request of a kind failed with a chance of 1 in n + 2. Three standing tests, `no-fence` among them, then failed to catch their bugs in
1,000 faults. The seed was kept. The chance became 3 in n + 8, and a coordinator's node may now stall at a commit for long enough to be deposed.
The bug in predict still escaped those 1,000 faults, so it is not a standing test: it is caught only about once in that many.

**The stronger simulation found a real bug.** A late commit reserved a regrouping's copy again after its cancelled run had been swept. The copy then stayed open
for ever, and held its name and its quota. Creating an observation now expects that its id has not been deleted.

Three of the reserve were then planted. For lack of time, none had the full 10,000 faults.

| bug | first attempt | afterwards |
|---|---|---|
| Commits: after a failed compare-and-swap, the retry leaves out its receipts | **Missed** in 3,000 faults | Caught within 2,000, once commits were stalled and users amended their runs more often |
| Submission: the retry loop does not notice that its own late commit has arrived | **Missed** in 4,000 faults | Left. The request spins and times out, and its repeat succeeds, so no promise is broken |
| Scheduler: a delivery to a facet that has since been replaced counts for its successor | **Missed** in 3,000 faults | Still missed by the simulation, and caught by a test of the schedule: see below |

Nothing yet requires that a request's handler ends. The figures for a million faults in
[the earlier campaigns](simulation-campaigns.md) come from before this strengthening.

### The late delivery

For that last bug the simulation gained a setting, `--by-kind replies`, which holds up single replies of workers while nodes are drained.
We expected it to catch the bug. It did not, in 6,000 faults with one form of the bug and 10,000 with a stronger one.

The reason seems to be that the system makes this mistake harmless nearly always. A facet that is moved is saved first, so its successor has the unit.
If it does not, the gridder still holds the unit, and the successor is offered it as soon as it is loaded. The mistake matters only if a reply is late, the facet
misses its checkpoint, and the gridder is lost, all at once. Even then the counts differ, and the run fails with no wrong image. So the bug is not a standing test of the simulation.
A test of the schedule sets up the late delivery directly, and fails when the bug is planted. The new setting stays, and so does `--by-kind nothing`,
under which about four times as many runs reach their later steps.

## Changes to the fault tests

| change | verdict |
|---|---|
| One driver, the judges of suspensions and of self-calibration, TLS, and the store's faults on Ceph | As strict as before, or stricter |
| The witness finds an ingested chunk at its range, and counts a predicted unit's bytes | As strict for the campaigns' units. For a unit of over 16 MiB, the objects of two attempts could add up to its size |
| Held passes | As strict, except that the test of making way had stopped showing that the large run saves its work. It asserts that again |
| `kill_as_steps_begin` | It polled, so a kill could land in a later step. Each step now waits at its start, and the step is asserted after the kill |
| Random signals on `plain` | Weaker, because passes are now short. `make chaos` also sends them to `up`, whose reads are slowed. With seed 91, 4 signals and 3 drains made 13 steps restore facets |
| The test of restoring etcd starts the restored member first | **This avoided a fault of the system**, which the runbook described. Two old members could form a quorum and acknowledge commits that were then lost. Launchers now [wait for each other](etcd-restarts.md#backups), and a new test failed before that. A restored member that is over 10 s late still meets the fault |
| The full pool of Ceph has disks of 2 GB and not 1 GB | The system was fixed in the same commit, but still accepted the size that had failed. It now refuses it |
| The bound on a self-calibration's room leaves out two PSFs | The same bound, because the old test's run had no steps for PSFs |
| The planted bug `non-atomic-chunk` | It had stopped working again, and raised a `TypeError`. It is mended |

Two later changes were checked by a second independent review.

| change | verdict |
|---|---|
| cdce2a2: the audit's witness counts only the present step's receipts | **Stricter, and the old test was wrong.** It counted a finished step's share, and then that step's receipts again, weighed by another step's plan. That could overstate what was saved, or stop the witness with an index out of range. The judge demands that what is saved covers what was reported, so a smaller sum can only make it fail sooner |
| Late replies, drains, and restores with nothing to adopt | **Stricter only.** The ten earlier seeds keep their settings, and eight are added. Tests of kills now tell a facet that was read from the store from one that was adopted. A cache excuses a run on a damaged chunk in fewer cases. Planted bugs no longer raise an error of their own when a late put fails, so only a judge can catch them. All ten planted bugs are caught by the simulation, and five of them by campaigns of real processes too. No bug was found in the system |

The test of pauses in every step once missed its first step, which had taken under half a second. Its run is now held back as its neighbours' are, with the same assertions.

A third independent review checked the changes that came with spectra and chains of gains, from 288205f on.

| change | verdict |
|---|---|
| 0550f7e: spectral predicts, residuals and cleans in the simulation | **Stricter.** The old kinds keep their checks, the plain clean asks for the flat model that it had, and every sub-band is held to 1e-6 |
| 16af0b9, 09568dc, 3a541aa: refinements in the simulation | A new kind of run, and no old limit changed. Its image is held to the documented 1e-6. Its gains are held to 1e-4 of the product's own arithmetic, so it judges how sums are shared and recovered, and not the fit |
| ba07a14: the simulation's self-calibration may end with a chain | As strict. The old check could not read a chain, and stopped with an error. The product applies the chain there, and [the audit](audit.md#a-fifth-audit-spectra-chains-and-shifts) applies it by formulae of its own. Outliers and Gaussians are turned off, as they were before |
| e098c46: the test of pauses holds its run back | As strict. The assertions are the same, and each pause now lands inside its step |
| 40675ad, dd16355, 686f402, a463b0b: an image's shape, the launchers' new names, tiles of several planes, the cache's counts | As strict: no limit, seed or timing changed |
| 686f402 and `test_cleaning.py`: endless minor cycles ask for a flat model | As strict. That is the loop that they tested before, and the joined loop has a new test of cancelling |
| 9f2ed07: the test of a gridder's reserve names its kernel | As strict: the kernel is the one that it had, and the limits are the same |
| fc23c7d: the audit's users ask for flat models and plain gains | As strict, but it left the new defaults unchecked. The audit replaced it |
| 48386cd: `test_thinning.py`, whose run is killed twice, no longer requires a dirty image of all the data | **It checks less, because the product promises less.** The dirty image is now of the sample, as the guide says. The audit holds it to 1e-6 of that sample's reference |
| 48386cd: `test_selfcal.py` | Its test of kills is unchanged. Two limits of quality were loosened in tests with no faults: noise from 1.2 to 1.3 times the thermal noise, and flux from 1.3% to 2% |
| Kills in a refinement, in shifted chunks, and in an export of corrected data | New tests |

## Assertions

A script counted `assert`, `assert_*` and `pytest.raises` in each function. At 748e812, 651 tests and their helpers had 1,642, and at 47d6dc0, 890 had 2,227.
Twenty-one functions had gone or been renamed, and three had fewer. Most had moved or had gone with their code: condensing, the first formats
and the old simulator's squares. Two assertions had been lost:

- A self-calibration of faint sources must end with the noise of a plain clean, within 10%. This is restored.
- A true `karoo` chunk must span under 3,000 cells. Chunks are now cut from dumps in time order, and the largest in the first block spans 3,111, so
  the restored bound is 3,200.

## The last changes of the round

A fourth independent review read these changes. It ran no campaign, and ran the planner only for the crowded one.

**The audit's judge learned spectra and chains of gains (2b64262). This was weaker in one place, and d8c84ca mended it.** The old judge was out of date,
because it had no formulae for the new defaults. Images are still held to 1e-6, and now in each sub-band too. But two in three of the users who self-calibrate
now refine a chain of gains, and any residual of theirs but the last passed if it matched any earlier table, or no gains at all. A pass that came back from a fault
with stale gains would have gone unseen. Each pass must now match the table that is due. The judge allows a choice only after doubtful amplitudes, and counts those cases.
Two gaps remain, in what is new. The judge does not work out a chain for itself: it checks the images made with one, and that two equal solves agree to 1e-4.
And it finds outliers by the product's own rule. Plain gains are still solved independently.

**The judge allows for bright points that are restored without ripples (3f0fbae).** The old check was out of date, since the product had changed on purpose and
the promises now say so. The limit is still 1e-6. It is a little looser around a point of 350 to 700 sigma, where anything between the two possible answers passes.
The added term comes from the product's own code, so this checks that faults do not change it, and not that it is right.

**A corner case accepts a second name for a step (b5ff2e9). It is as strict.** The old test failed only because the third cycle now solves in its residual's pass.
That cycle must still leave a table of gains, and the noise must still fall to under a third.

**Two tests were fitted to images of several planes (686f402). Both are as strict.** The test that each unit counts once now unpacks a tuple of one tile, and its
assertions are unchanged. The hostile user asks for the flat model that used to be the default, so its workload and quota are as before. Cancelling the new
default's minor cycles has a test of its own, though not one under attack.

**The crowded campaign's field is deeper (65bb3ea). The old test was out of date, and the new one is as strict.** The planner now makes fewer w-planes, and
none of 60 plans for the old data had more planes than slots. For the new data 19 of 60 do. The seed, faults and assertions are unchanged, and the search for a cap on memory
now fails if it finds none. But the cap is fitted to one draw of the data, and at that cap the planner refused 17 of the 60. The campaign
counts a refusal as a violation, so it could raise a false alarm.

**Its users now draw again until the planner would accept their data (bb323d2). This is as strict.** The review suggested this, and did not write it. The cap is the same,
and a refusal is still a violation. Of 60 plans, none is now refused and 32 are crowded. Drawing an observation takes a user about 0.4 s.
The test asks the planner itself what fits, as it did for the cap, so it cannot show that the planner asks for too much memory.

Two more changes alter no check: 6b7c39f moves an import, and 42dfd38 lets a campaign trust a site's own certificate authority.

## Refinements on chunks that are cut

The last run of the whole suite failed in `tests/simulation/test_wide_chunks.py`: a refinement's image was wrong by 1.3e-2. The judge was changed
to follow the run's plan (35c3759), and another independent review checked that.

The old judge was wrong. Outliers are found within each part of a cut chunk, so the failing run rejected 7 samples where whole chunks give 3.
Judged on its plan, its image's error is 7e-8. The new judge is as strict: its limits, seed and workload are unchanged, and it also requires that each
sample is taken once. It caught three planted bugs: a unit's sums for the gains added twice, a part left out of the sums, and a part left out of the image.

The review left two things to do:

- A fourth bug, a unit's sums for the bandpass and the spectra added twice, passed. That test's one refinement changes neither, so it needs a second case.
- By reading, an export finds outliers again on whole chunks, as the old judge did. If the plan cut a chunk, `FLAG` can therefore mark other samples
  than the run rejected. docs/formats.md says so.

## A late deletion that named another model

At b46a35e, `test_a_thousand_faults_break_no_promise[nothing-1]` failed every time, because a user's new model had been deleted. The test was wrong.
A request to delete the old model had waited at a paused node, and looked up which model it meant only when that node woke. A real request carries its id.
The simulated user now fixes the names when it sends them. At that commit the same seed then has the same trace until that deletion, and no violation. No limit, seed or fault was changed.
An independent review repeated both runs, and agrees that the old test was wrong and that the new one is as strict.

## A planted bug that one episode missed

`test_only_fences_keep_late_commands_from_taking_effect[closed-connections]` failed at bbe25a9, because its planted bug did not show. It ran one episode, and any change to the system draws that episode anew.
The bug showed in 8 of the first 10. The test now runs eight episodes from the same seed. With the fences none may have a violation, and each planted bug must show in at least four.
An independent review agrees that the old test was wrong, and that the new one is as strict. Each planted bug shows in seven.

In the same run a Ceph site failed to start, and a test of the page gave up. The whole machine had stood still for two minutes, in which no process wrote a file. The page's test had a limit of 30 s, and now has the usual one.
It also stops the limits from following the view before it types them, since a tile that arrives could overwrite a field. The review saw that nothing then checked that typing a limit stops that, so one test now does.
