# A source that an ionosphere moves for one dump passes for a flare

State: open. Found by: a control in [a trial on flares in large data](unfound-flares-lose-flux.md).

**How it shows.** On 32 antennas, ten steady sources each wandered by 0.1 pixels, and by 0.6 in three of 24 dumps. Both skies that were run said that they had a flare.
Each restored a point about two pixels from a bright source, with 40% of that source's flux in one dump, and so 2% of it in the image. Those two skies were chosen from five for showing the fault in that trial.

**Cause.** By reading, the search for faint flares takes a clear rise in one dump's residual. A source that has moved leaves a rise beside a fall, and the search passes over it only if the fall is the larger.

**Not tried.** There was no time for a fix. The search could fit a shift of the model's nearest source together with the flare.

**Test.** The expected failure is `tests/science/test_bursts.py::test_a_source_that_an_ionosphere_moves_for_a_dump_is_no_flare`.
