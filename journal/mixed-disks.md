# Full, empty, old and late disks together

## The problem

Each earlier campaign spoilt one kind of thing. None filled a voter's disk, and none lost a rack with five voters, so [a loss that needed full disks](bugs/full-disks-leave-the-catalog-on-two-of-five.md) went unseen.

## The campaign

`python -m tests.faults.mixtures` runs real etcd and Ceph in racks, under ingests and runs. A round spoils as many disks as the site promises to survive, and sometimes destroys a rack.
Up to three other machines have no room for their voters, up to two lag, and one is up to 45 s late. The round has a power cut, a shutdown in turn, or neither.
The site must then heal unaided, with every commit and object that it acknowledged. A thread samples etcd's quorum throughout.

## Results

Each site shared four cores with its two nodes and its users. **Nothing that was acknowledged was lost, but none of the three runs was a clean pass.**

| seed | voters | rounds | racks lost | commits and objects kept | etcd's quorum | seconds to heal | what went wrong |
|---|---|---|---|---|---|---|---|
| 7301 | 5 | 6 | 1 | 2,910 and 1,231 | 3 | 39 to 87 | three self-calibrations and one deletion missed the audit's deadlines |
| 7303 | 3 | 6 | 3 | 2,925 and 1,812 | 2 | 21 to 58 | three self-calibrations missed that deadline |
| 7305, with `--no-audit` | 5 | 8 | 2 | 4,862 and 1,634 | 3 | 21 to 64, but for one round | the store stayed down in the fifth round |

**The deadlines.** All six self-calibrations were still advancing 300 s after the last fault, and had reached 34% to 94%. Other tests shared the cores during the first run, but not at the end of the second.
The deletion was of an observation whose user was past that deadline, and its three objects were still there 23 s later. Four cores are too few for this load: in [a second run of seed 7301](late-campaigns.md), which failed likewise, the workers got half of one. No limit was changed.

**The store that stayed down** was a bug. A rack of two machines and a third machine came back empty, and 66 placement groups waited for them.
[The first rule for that wait](bugs/two-empty-disks-after-a-shutdown-strand-data.md) counted machines. We paused the campaign, mended the rule, and restarted only the watchers.
The same site then healed, and its last three rounds and its judge passed. That seed [has since passed from its start](late-campaigns.md).

`python -m tests.faults.absences --seed 7311 --rounds 5` kept all 1,219 commits and 455 objects. With one of five machines away, a second restarted on a snapshot, and the site served after 16 to 30 s.
When all restarted, etcd served nothing for the 30 s that the fifth stayed away, and the site served 24 to 32 s after an empty machine had taken its name.

## Not covered

The campaign fills only the voters' disks, and uses only three copies. Its power cuts are kills, which drop no unsynced write.
