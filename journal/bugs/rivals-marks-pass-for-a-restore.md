# Marks that rivals left passed for a restore

State: fixed. Found by: the simulation of 500 nodes, once other changes had shifted its timing. The code is as old as 513317c5.

**How it showed.** A new leader told a running predict that the catalog had been restored from a backup. The run then reported no progress until it ended, and every user's token was revoked. No result was wrong, and nothing was lost.

**Cause.** A store counts as ahead of its catalog if it has a mark two numbers beyond the one that is named. Nodes that found no named mark, or one that was behind, took the highest number in the store and added one.
So 500 nodes that started together outbid each other up to 63, while the winner had a low number. The losers delete their marks, but a power cut of the store undid some of those deletions.

**Fix.** Such a mark now draws level with the highest, so rivals all write the same number.
`test_the_marks_that_rivals_leave_do_not_pass_for_a_restore` fails without it, for a new cluster and for one that was really restored.
