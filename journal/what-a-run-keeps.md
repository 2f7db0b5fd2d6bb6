# What a self-calibration keeps, and what its progress says

**The problem.** [At 16,384 pixels](selfcal-on-32-machines.md) a run held 99 GB when it began its first full residual, and filled a store of 130. Another read 36% at its last step.

The figures here come from replaying the first run's recorded statistics through the workflow. It never ended, so we made up its last six steps after those of the second. They are counts, and no run was repeated.

## The room

Nothing had expired. A run kept one major cycle for each of its cycles, and two spare, and it counted the cycles that were yet to come. With six sub-bands and three terms, each has 11 planes of 1.07 GB.

| GB of results | before | now |
|---|---|---|
| as the first full residual begins | 96 | 84 |
| as the third does | 108 | 75 |
| at the end | 116 | 96 |

A pass's checkpoints take 30 more. So the most that it needs has fallen from 146 to 121 GB, and **it would still have filled that store**, which also held 13 GB of chunks.
`plan --selfcal` now says 134 GB. The quota that it reserves is still 486 GB. The run was an admin's, and so was not refused for that.

| option | verdict |
|---|---|
| no spare major cycles in a run that thins, and no `thin-image` once all the data have a residual | Chosen. Smaller runs keep every step, which costs little and lets the audit check each. |
| only the whole band of a cycle's last residual | It would save about 20 GB more. But those sub-bands are documented products, and a finished step's manifest would change. Not built. |
| models stored as lists of pixels | They are nearly all zeros, and take about 20 GB. Every reader takes tiles as plain arrays. Not built. |

Expiring at once made a random test fail, because a step applied the gains of one whose image had gone. We first kept that image too. Gains never expire, so the test was corrected instead.
In 428 random runs with new seeds, no step read an expired image, and none chose other steps than if everything had been kept.

## Progress

Each step was given its share of what was left, by a forecast that allowed for seven full residuals. When those proved needless, the last step inherited all their shares.
A finished step now takes what the run has come to be owed, in the commit that ends it. After thinned cycles, the forecast expects two reads, and each further one half as often.

| progress in the replay, as this step begins | before | now |
|---|---|---|
| the first, second and third full residuals | 19, 34, 47% | 28, 52, 76% |
| the last round of minor cycles | 59% | 88% |
| restoring | 59% | over 99% |

We did not count the two changes apart.

## Which images are kept

A run keeps all its gains, and the images of each cycle's end, of the last two major cycles and of the quietest. It keeps two more
major cycles unless it thins its data. Others expire, and so does `thin-image`, the restored image of the thinned data, once all the data have a residual.
`plan --selfcal` gives the room in the store for these and the checkpoints. It also gives the quota that the run reserves until it ends, which allows for cleaning alone and going back as well.
