# A cube counts fewer samples off the grid than a plain invert

State: open. Found by: [an independent review](../review-of-packing-and-lattices.md). 513317c5 gives the same counts.

**How it shows.** `standin` with `size=256 antennas=60 channels=96 dumps=8 reach=2.5 flagged=0.1` and seed 3 reports `off_grid` as 264,014 for one image or three sub-bands. With 24 sub-bands or 8 intervals it reports 257,194.

**Cause.** With no flags all give 264,014. So a cube's planes leave some flagged samples out of the count, where a plain invert counts them all. We did not find out which. Flagged samples have no weight, so no image or sum of weights depends on it.
