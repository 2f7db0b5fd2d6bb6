# Format 4: an earlier version's runs are planned again

## The problem

A workflow is replayed against the steps on record, so an unfinished run tied the code to the rules of the version that began it.
Self-calibration had four switches that served only old runs. A run whose record no longer fitted began again with its *stored* workflow, whose sample and limit on reads
only a request can choose. So [a thinned run failed](bugs/upgrade-fails-a-saved-selfcal.md), no run could begin again twice, and its finished products could no longer be read.

## Options

| option | verdict |
|---|---|
| keep each version's rules behind switches | What 111f88ec did. The switches multiply, and old runs keep old bugs |
| go on from the first step that differs | Not built. The images that the new steps need may have been deleted |
| fail the run, and have its owner submit it again | It breaks the promise that an upgrade keeps the queue |
| rewrite every record when the first node starts | Not built. The API serves before that, and planning needs nodes that have not joined yet |
| plan each run again from its stored request, when the coordinator comes to it | Chosen |

None was timed, since this happens once for each upgrade.

## The design

A run's record now says which format planned it. One that cleans or solves, has not ended, and is of an earlier format `must_begin_again`. That is a property of the record,
so its progress is null from the first request on, and a backup of an old catalog needs nothing more. If an old node rewrites a record, the field is dropped, and the run only begins again.

The coordinator starts `service.replanning` for such a run, once it is not paused and some gridder is active. That is a process of its own, because planning can take 15 minutes.
It makes one commit under the leader's fence. A refusal for lack of memory waits, since the other nodes may be starting.

Finished steps keep their records, and are read as `earlier-NAME`. They go through the same code as other steps, so the separate rules for keeping and deleting abandoned results went.
The old name was at first an alias until the run had made that product again, which [was a mistake](bugs/one-name-serves-two-products.md).

Plain inverts, predicts and regroupings go on. Their steps depend on no rule, and a predict's chunks must not change once they have been read.

Nothing that has finished is rewritten. `state/migration.py` adapts it as it is read. The catalog's number goes to 4, so that 111f88ec refuses to start on it.

## What it costs

- Such a run repeats all its work, and its earlier products count against its owner's quota.
- It is planned for the nodes that are active at that moment. The runbook therefore undrains only after all have started.
- A branch that is planned before its unfinished parent takes the earlier version's cycle. Otherwise it waits until the parent has repeated that cycle, and fails if the parent never does.

## Nodes that are left running

111f88ec reads the format only as a process starts, or first uses the store. Its code cannot be changed, so the question is what it already obeys.

| option | verdict |
|---|---|
| upgrade nothing while such a node reports | Chosen. It costs one wait of 10 s, and only if some node did not shut down cleanly |
| in the upgrade's commit, rewrite `leader`, and name first a mark that no store has | Chosen, for a node that was frozen or cut off. Its coordinator is fenced at once, and it takes its store for an old copy |
| list such a node without its URL | Chosen, since clients learn of nodes from that list |
| upgrade nothing while such a node has a record, even a silent one | Not built. It is the stricter rule, but every machine that had ever died would hold the upgrade up until an admin vouched for it |
| move the catalog to keys that 111f88ec does not read | Not built. It alone would fence every commit. But it takes many commits, and an old node that saw half of the tickets could delete what a run needs |
| make runs' records unreadable to 111f88ec | Rejected by reading. Its `cancel` then writes a placeholder over the record |

In a trial on etcd with that release's own node, the new one waited and named it. The old one was then frozen, and woken after the upgrade, while a clean was going.
All its processes but the supervisor ended within a second, no object was lost, and it refused a submission.

**What is left.** Its supervisor starts the API again, which still paused a run and opened an ingest when it was asked at its own address. With the cluster's token, that API's commits
expect no key that it does not itself rewrite, so nothing in the catalog can refuse them. What it writes is a record of format 3, which is read as any other is. The runbook states this limit.

**That limit is a choice.** Two of the options above would close it, and were weighed again.
A dead node and a frozen one leave the same record. So the stricter rule would stop the upgrade of every cluster that ever lost a machine, or whose `up` was killed, until an admin vouched for each, and a mistaken word would open the same gap.
Moving the keys would put stored data at risk, to refuse commands that lose none. Such a command comes from a user who has the right to give it, and does what it did in 111f88ec.
What it lacks is this version's fence: one that was held up in the frozen node can take effect after a later one.

## Tests

`tests/state/earlier/111f88ec.tar.xz` was written by that commit. It has seven kinds of finished run, and unfinished inverts, a clean, a solve, a predict, a regrouping, a branch and two self-calibrations, one of them thinned.
The first two archives were 21 MB, of which most was one checkpoint of a solver. Fewer dumps did not help, because it holds a sample of the data. Fewer antennas did.
`tests/site/earlier/` has the members' disks of restored sites of 30df955 and 111f88ec. No Ceph disk is archived.

In one run by hand, the thinned self-calibration of 30df955 ended with just the steps of a new submission. The suite makes that comparison with a smaller clean, and with made-up steps of a self-calibration.

| replaced in `test_beginning_again.py` | by |
|---|---|
| the tests that patched a step out of the workflow | the same assertions on a run whose format is lowered, through the real planner |
| a late commit is refused by its step's number | it is refused by the fence, since only a deposed coordinator can hold the old step |
| a run begins again only once, and then fails | it begins again once for each upgrade, and a repeat changes nothing |
| the expected failure for a thinned run, and "self-calibrations that were going complete" | `test_a_thinned_self_calibration_begins_again_and_keeps_its_products` and `test_every_run_that_was_queued_completes`, on both real homes |
