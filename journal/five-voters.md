# Five voters, and a machine that stays away

**The rule for sparing a late machine, which most of this page describes, was built in 7989ca1b and has been removed.** [Why, and what that costs](#the-rule-was-removed).

A *voter* is a member of etcd or one of Ceph's monitors. This page extends [the proof that a disk is current](bugs/old-osd-disk-loses-data.md) and
[the comparison of logs](bugs/snapshot-after-the-last-count.md). No check was removed.

## The problem

Among 500 machines one is always away. With one of three voters away, restarting another stopped the catalog and the store until the first returned.
No rule can mend that: the restarted disk may be a snapshot, and the third may lag.

We expected five voters to need a new rule for restarts. They did not, since three running voters already prove a fourth. But nothing made a site name five, and a power cut from which one
machine did not return stopped a site of any size twice over: every voter waited for all the others, and every OSD for all that had been up with it.

## What cannot be had

Take a power cut at noon, from which E does not return. Now take a site where C and D fail at noon, just as A and B are snapshotted. A, B and E work on, and then both snapshots are put back and E is late.
The four disks are the same in both. So whatever serves in the first loses commits in the second, where the old rule waited for E. We first counted three bad disks there. But an independent review saw that E's may be sound, so this narrows the promise that five survive two.
The aim was to give up only such histories, and to go on waiting in those that can be told from a power cut.

| option | against |
|---|---|
| Any four answers are enough | One empty disk and any snapshot from while two others were away would lose commits, although the disks show that something is wrong |
| Two others must have heard this voter to within a few counts | It needs a threshold. And machines that lose power one after another would wait, if the absent one was among the last three |
| Remove an absent voter from the cluster | It does nothing for a power cut, and a wrong guess leaves three voters |
| **Four answers, of which one has heard this voter's last count that a majority had heard** | |

Only the last was built.

## The rule

`site/voters.py` has it. A running voter notes on its disk the last count that all its running peers had heard, if together they are a majority. At a start with one of five silent, it is proved if no witness knows a later count
than its disk's, and one has heard that noted count. It first gives the fifth 10 s, since the proof with five is stronger. No safety rests on that time.

## Why one rollback loses nothing

A *decision* is a commit or an election. Three disks took part in it. Let X have forgotten it, unseen by any count, and let two *holders* remember it. The only majority without a holder is X and the two that lagged.

1. **X ranks below both holders.** Disks are ranked by their promise, and then by their log. X's disk is from before the decision, so its promise is no later than a holder's.
   If it forgot a vote, its promise is earlier. If it forgot an entry, its log is shorter.
2. **Without a quorum, a voter starts only if at most two others run or outrank it.** For all three to run, one must start while each of the other two runs or outranks it, and it ranks no higher than X.
   Four are then ahead of it. At most one is silent, so it sees three, and waits.
3. **So the first quorum has a holder**, and needs all its members. The holder votes for no shorter log, and not again in its term.

Writing this down showed three things that a comparison of logs alone would have missed.

- **A vote leaves no entry.** If E was elected by X and A just before the cut, only E has entries of that term. With E away, X and the two that lagged could elect a second leader for it.
  Hence the promise, which is read from etcd's log and from Paxos's `accepted_pn`. Three voters always hear the leader, and do not read it.
- **A server that ended gave up its place**, so that a broken disk could not hold up the rest. Beside a silent voter it may be the only holder, so there it now keeps its place.
  If its disk really is unusable and there is no quorum, the site waits until that disk is emptied or the fifth answers.
- **The site's file names five before five vote.** While a cluster grows, or is copied from a restore, two may be a majority. So no count is noted until four have voted together.

`tests/site/test_voters.py` runs the real functions on every ranking and every order of starts, restarts and one crash. Any launcher may be silent to any other, and a decision to start may be seen late.
It finds no loss with one rollback, and finds one if the logs are not compared. It also finds the loss with two, and that exactly three start whichever voter is away.
It is a model of the launchers, and not of Raft or Paxos. It assumes that a quorum, once formed, spreads what its holder knows.

## The OSDs

[A write is acknowledged only on every copy](whole-writes.md), so with one OSD away and one rolled back, a third still has it. On a site of five monitors, a held OSD that lacks only one of those that were up with it
gives that one up after 10 s. The comparison of logs then goes on as before. With a code, the absent log may be needed to show that two disks were rolled back, so nobody is given up while a log lacks a write that too few call final.
The launcher marks the absent OSD down itself, since none is up to report it. Sites of three monitors are left as they were.

## A rack that held two

With three or four racks, one holds two voters. The other three keep the quorum, and each launcher restarts its own server. But if one of those machines restarts, it is one of three with the others away, and it waits.
One answer from the lost rack ends that, even from an empty disk, where it used to take both. With five racks, a new site must put its voters in different ones.
The OSDs still wait for an operator if two machines or a whole rack do not return from a power cut.

## What remains

- Two bad disks beside the absent one lose commits if a second disk bears the snapshot out: both snapshots are of the same moment, or one is of the moment when a lagging voter lost touch.
  Two voters must also have lagged.
- An OSD's last two seconds are lost if it is rolled back, a second copy's disk is emptied, and the third is late. A power cut alone does not force that, since the emptied disk is seen. It is the price of serving with one machine away and another emptied.
- If the machines stop one by one, and of the last three one stays away and one is emptied or rolled back, the site waits. That cannot be told from two rollbacks.
- Four members whose site's file lacks the generation of a restore on the silent fifth serve the old catalog, until they are given that file.

## Measurements

`python -m tests.faults.absences` grows a site of five machines from three voters to five under two writers. In each round one machine then goes silent, and a second restarts on a current, empty, copied or rolled-back disk, usually with all the rest.
The times run until everything has been read back and more has been written. All five machines shared three busy cores.

| seed | site | rounds | seconds after a power cut | after a clean stop of all | lost |
|---|---|---|---|---|---|
| 5201 | made by 111f88ec, three copies | 4 | 69 to 75 | 44 | none of 1,445 commits and 427 objects |
| 5203 | a 2+2 code | 6 | 76 to 79 | 51 | none of 1,945 commits and 593 objects |

Three of the second site's rounds struck only the two machines, and the restarted one served again after 17 to 31 s. The catalog alone returned in 12 to 13 s, also when its members had been killed 3 s apart, and when one answered for a lost rack of two.
The rest of a power cut's time is Ceph's. Its monitors and then its OSDs each wait their 10 s, and each question to the absent OSD takes 10 s more until it is marked down.

The campaign of three voters, `tests.faults.disks`, made 41 restarts with the new seeds 5211 and 5218, and kept all 1,794 commits and 685 objects. The second seed was chosen because it draws every kind of disk.

Each of the three tests of a power cut in `tests/site/test_five_voters.py` failed when its part of the rule was taken out. Without the noted count, four members served while the only disk that remembered was away.

## The rule was removed

An independent review of 61a1122a counted the first, second and fourth items of "What remains" as losses of confirmed data. Each needs only two bad disks of five, or of three copies, which 111f88ec survived.
"What cannot be had" shows that no rule can both serve without the late machine and survive those, so this was a choice, and safety comes first.

| option | against |
|---|---|
| A longer wait than 10 s | The loss then needs a later machine, and is otherwise the same |
| Keep the rule behind a setting | An operator's word is already that setting, and is given when the facts are known |
| **Wait for every machine, for an empty replacement, or for the operator** | It costs availability, as below |

With the rule went the promises, the noted counts and the OSDs' timer: about 150 lines. The argument is again that of [the comparison of logs](bugs/snapshot-after-the-last-count.md).
A voter is proved by all the others, or by a majority that runs, and the first quorum includes the latest log. `tests/site/test_voters.py` now finds no loss with two rollbacks of five, and finds it if four answers are taken for enough.

A server that ends now keeps its place in that first quorum, unless its disk [proves unusable](quorum-of-the-site.md#a-full-disk). Before, one crash gave the place up whenever every launcher answered.

| on a site of five | with the rule | now |
|---|---|---|
| one machine does not return from a power cut | served after 69 to 79 s | waits until it does, until an empty machine takes its name, or until an operator vouches |
| one is away, and another restarts on any disk | goes on | goes on |
| two are away | goes on | goes on |
| two are away, and a third restarts | waits for one of them | waits for both, since only two that are proved answer |

`skyfacet site status` prints what each member, monitor and OSD waits for. A new site of five machines must still name five voters, for the second and third rows.

## Replaced members and unreadable disks

Once they have all joined, every commit is on a majority of the members that `site.toml` names, even while some are being replaced. Until its successor votes, `etcdctl member list` may show a replaced member at `unixs://retired:0`.
A disk counts as unreadable if its server fails to start three times although there is room for a second copy and 170 MB more. A monitor also needs 1% of its disk to be free.
