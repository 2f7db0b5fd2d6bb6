# What a run's gains state, and how each use is held against it

**Problem.** An independent tester found nine ways to a silent wrong answer from another run's gains. Each user had checked antennas, times and channels, and had guessed the rest.

## Where the statement is kept

| option | |
|---|---|
| a new record beside each table | not built: the gains of earlier releases would lack it, and so need a second rule |
| **read it from the run's record** | chosen. That has the data with their H5parms, the model's fingerprint, the chain's sources and the last pass's rejection, in every format |

`given_gains.gains_for` is the one way from a run's id to a table, for an invert, a predict, a solve and dynamic spectra. A job of several nights applies its two halves to each night, and makes the nights agree between them.

| the gains were solved | a use that differs |
|---|---|
| on data that an H5parm had corrected, or none had | is refused, with the name of the right observation |
| against a model, whose sources the directions and screens keep | of `predict` gets those gains in its own sources |
| beside sources that they subtract | is refused if its model has one. Among several nights the source is left in the data instead, as it is if it lies on the pixels and some night's gains lack it |
| with some rejection of outliers | rejects each night by that night's own rule |
| on the data's own flux scale, by a self-calibration | divides the night by its ratio to the field, which is measured once and recorded |
| not at all, since a self-calibration kept none | takes the data as they are |

## A predict of another model

Refusing it, with the advice to export an H5parm, was the short way. But a gain only multiplies, and injecting a test source is a usual thing to do.
So the chain is given the model's own points: those in each direction's patches, up to 289, and the 131,072 largest for the screens. The kernels that apply it did not change.
A listed Gaussian has only the common gains, and the run says so.

## A source outside the model

Leaving such a source in every night's data is always sound, and was the first plan. But pixels hold a point just beyond the edge badly, and the manual's solve would still have fitted a model that lacks its brightest source.
So a solve against a run now begins its chain with that run's subtracted sources, and its plain first pass has them as a direct sum. All the nights then subtract the same sources, and the image restores their mean.

## The flux scale

The sources that are measured to 10% each have one vote, and those over four sigma from the median have changed. That takes three sources. If none has changed, a solve is as it was.

Figures are for 24 antennas. In the first sky a source goes from 20 to 28 Jy, beside others of under 0.1 Jy. In the second it goes from 10 to 14 Jy, beside 2.3 Jy of others. Each is one run, of the second night alone.

| option | first: fluxes, and noise over thermal | second | |
|---|---|---|---|
| the whole model's scale, as released | 0.71, as the deep image's 0.86 implies | | |
| rescale the last table | 1.01, 7.6 | 0.97, not noted | The directions' gains still acted on the old fluxes |
| and the directions' sources with it | 1.01, 1.0 | 0.97, 2.3 | Every pass had fitted a model that was 30% wrong |
| let a changed direction keep its mean amplitude until the last pass, with levels from the fitted steps | 0.90, 1.0 | 0.97, 0.95 | Those steps are shortened where parts overlap, so the level lags |
| **that, with levels from the plain sums** | 0.99, 1.0 | 0.99, 0.94 | |

A self-calibration cannot be told to take its model's scale: that model moves, and amplitudes would follow whatever it lacks. So its night is rescaled where it joins a field, by comparing the two runs' fluxes at the field's 32 brightest compact sources. A flux is the peak of the model plus the residual, both under [one beam that suits either run](bugs/a-compact-night-is-brightened.md), since [the models alone differ by how deeply they were cleaned](bugs/a-night-moves-the-deep-flux-scale.md). The ratio must [hold under a wider beam too](bugs/a-night-that-sees-halos-is-dimmed.md).
Resolved ones gave a false ratio for a night that lacked short baselines. Judging that by each source's island left too few, since a multiscale model joins most of them.
Later additions, and jobs that subtract the field, take the recorded ratio. A job with that one table alone applies it as it is, so that its export agrees, and warns.

A run's model holds 1.5% beyond its band, or a quarter of the band if it has spectra. A night that reaches further takes the scale where the two meet, and keeps its own spectrum. One that does not meet it, or a plain solve, is refused.

## Outliers that are sky

| option | |
|---|---|
| test them in every addition | one more read of all the nights, each time. It is kept for solves that made no test, such as those of earlier releases |
| **test them in the night's solve** | one more pass over that night, once |
