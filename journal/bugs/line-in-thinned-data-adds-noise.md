# A line in thinned data made an image noisier

State: fixed. Found by: `python -m benchmarks.no_harm 861056 861057`.

**How it shows.** The image's error is 1.02 sigmas, where cleaning alone gives 0.97. It began when surveyed lines [stayed subtracted](../restored-transients.md).

**Cause.** The line's place and fluxes were measured on the thinned data, and again only before each cycle. Data that need no gains have no cycles, so the image of all of them kept that sample's errors.

**Fix.** One more read measures the line before all the data are cleaned without gains. The error is then 0.96 sigmas. That measurement still uses a sample of fixed size, whose effect on much larger data was not measured.
