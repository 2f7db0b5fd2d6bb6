# One schedule for every size, with fewer steps

**The problem.** Behind an ionosphere the true run made 29 passes over samples and 26 rounds, against 13 passes with no screen ([halos](halos.md#the-true-run)).
Data of under 1e11 visibilities were refused the wider sample once they had screens. They solved in every read, and then cleaned again from nothing, so [the run on 24 machines](selfcal-behind-a-screen-on-32-machines.md) read its data nine times.
