# Dealing a solve's sums among the facets

**Problem.** On [24 machines](selfcal-behind-a-screen-on-32-machines.md#a-third-run-of-a-quarter-of-the-pixels), each read that solved took 82 to 86 s to finish, with the machines 79% idle. The fits take 2 CPU s.
Intervals are fitted in blocks of 16,384 solutions, and a block's facet received all its sums. With 14 dumps there are two blocks, so two links carried five times as many bytes as all the images have.

## Options

| option | verdict |
|---|---|
| smaller blocks | A block shares its priors and its noise, so this changes the answer, and 14 dumps still reach only 14 facets. |
| leaving out zeros | We guessed that a unit of one sub-band leaves many columns empty. But 91% of the gains' sums are not zero, and all the screens'. A mask would save 3% of the bytes. |
| fewer bits | The gains would then depend on how a plan cuts its units, by far more than they do in single precision. Not tried. |
| adding up several units on a gridder | A ledger counts units, and a repeated unit would be in two such sums. Not tried. |
| shares that go through the store | They would need room, sweeping, and a rule for one that is lost. |
| **helpers, which hand their shares over** | Chosen. It is how the bandpass's sums already travelled. |

Each fit, of a block or of the bandpass, gets an equal number of the facets that fit nothing. A helper adds up a range of solutions, under the ledger and in the checkpoints that its pixels have, so nothing new is counted.
Its result carries that range, and the facet that fits copies it into a place that no unit has added to. Copying, unlike adding, may be repeated. The table is the same to the last bit (`tests/operations/test_dealing.py`).

A helper serves only one fit. Otherwise the last facet would be sent all the blocks' sums with its own, or would wait for a facet that itself waits.

## The gain

These are three real units of each pass of that run, on 25 facets, scaled to the pass. The last figure adds up each unit's largest share, so it is too high. Nothing ran on separate machines.

| GB in a pass | images | sums | to the busiest facet, before | after |
|---|---|---|---|---|
| a read that solves screens | 14 | 78 | 38 | 5.1 |
| a thinned pass that does | 1.9 | 6.9 | 2.7 | 0.7 |

At 160 MB/s, the busiest link needs 32 s in such a read, where it needed 236, and 4 s in a thinned pass, where it needed 17. Both are now less than the gridders compute for, or about that.

## The cost

A block's fit now follows its helpers' images, and no longer overlaps them. We estimate 3 s for a pass of 2,000 antennas: 2 s to fit, and 1 s for 100 MB to pass through the coordinator.
So a pass has helpers only if its units times a block's solutions exceed two million, and each fit can have two. At most 256 MiB are handed over, which the facet workers' plans include.
That is three or four blocks. A table with more, such as the true run's with 191, is summed as before.
