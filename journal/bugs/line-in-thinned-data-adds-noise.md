# A line in thinned data made an image noisier

State: open. Found by: `python -m benchmarks.no_harm 861056 861057`.

**How it shows.** The image's error is 1.02 sigmas, where cleaning alone gives 0.97. It began when surveyed lines [stayed subtracted](../restored-transients.md).

**Cause.** It has not been traced. We guess that the line's fluxes, which are measured on the thinned data, carry that sample's noise into the image of all the data.
