# Generations: the site's file says which restore is meant

## The problem

After two restores, members could hold disks of different catalogs. Launchers ranked them by a count from the clock, by whether most members had held them, and by what the restorer's former disk had seen.
[Two scripts showed that no such rule can be right](bugs/old-disk-of-an-earlier-restore-wins.md): they leave the same records, and need opposite answers. What was missing is the operator's intent.

## Options

| option | verdict |
|---|---|
| more evidence on the disks | Three rounds of this each left a case open |
| make the operator empty every other disk | A disk that was away still comes back |
| a random generation in the site's file | A file that is put back, as by a configuration manager, would make the restored disk give way to the catalog that it replaced |
| a number alone | Two restores on two machines get the same one |
| a number with a random part | Chosen |

Only the first and the last were built.

## The design

A restore writes `generation = "N-RANDOM"` into the site's file and its disk's record. N is one more than both had.

| a launcher meets | it does |
|---|---|
| its own disk, with a lower number | answers as an empty disk would. Once a member of its generation has a quorum, it renames the folder for good and joins |
| its own disk, with the same number and another random part | answers as an empty disk would, and waits |
| its own disk, with a higher number | waits in silence. Its file is out of date, and an answer would help the replaced disks to prove themselves |
| another launcher, with another generation | counts it as silent |

`--trust-disk` overrules none of these.

A restored disk is at first a cluster of one, which needs nobody's vote. So an abandoned restore on a machine that missed the later one could take commits.
It now starts only when most members' launchers answer with its generation and none with another, and it stops if it meets another before most have copied it.
Two restores cannot both have such a majority at once.

At first one thread of the launcher noticed the majority, and another the rival. A rival that answered within 0.3 s of a promotion then stopped a member whose vote the promoted one needed, and both waited for the operator.
Nothing was lost. A run of CI met that, and so did one of 36 repeats of its test, whose logs showed the disk still marked as restored beside a second voter. Now the thread that meets the rival asks etcd before it stops it.

`site/restores.py` went, with the fields `follows` and `successor`, the counts from clocks, and the rules for a restored disk that seems old.
A site that 111f88ec restored has no generation in its file. Its disks keep their `origin`, and members whose origins differ count each other as silent.

## What it costs

- The operator must copy the site's file after a restore, and the restore must be able to write it. Forgetting that costs a wait, which the log explains.
- A restored member no longer serves by itself, unless it is given `--trust-disk`.
- Putting the old file back on every machine *and* removing every restored disk revives the old catalog. That is how a restore is given up.

## Replaced tests

`test_restores.py` tested the deleted rules, and went with them. Its expected failure, and that of `test_backup.py`, are now passing tests of real members in `test_generations.py`.

| was in `test_backup.py` | now |
|---|---|
| a restore on a slow clock wins; a restored disk that seems old; a second restore on a new disk, once repeated | one second restore, on an empty disk and a slow clock, wins at the first try, and the replaced catalogs are kept |
| two tests of the counts that clocks gave | gone, since no clock is read |
| an abandoned restore waits, beside running members or stopped ones; the later of two restores wins; a member copies the later | the abandoned one never has a quorum, no byte of it changes, and the others restart beside it. Before, they had to wait |
| an abandoned restore whose machine has since joined | the same history, in which it now joins by itself and the commit is kept |
| a member from an earlier restore on a fast clock joins | the former expected failure, which also demands that the two current disks are not set aside |
| a new member whose guide has no origin | gone with the rule that condemned it. `test_earlier_sites.py` starts such disks |

The helper `restore_and_start` no longer waits for the restored member to serve alone. The other tests changed only in passing the generation on.
