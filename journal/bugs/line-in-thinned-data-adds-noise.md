# A line in thinned data made an image noisier

State: no bug. Found by: `python -m benchmarks.no_harm 861056 861057`.

**How it shows.** The image's error is 1.02 sigmas, where cleaning alone gives 0.97. It began when surveyed lines [stayed subtracted](../restored-transients.md).

**Cause.** An independent review cleaned the same data without their line, and got the same errors to 0.01 in six draws of the noise. So the image is as good as one of a sky with no line.

**A wrong guess.** We thought that the line's fluxes carried the thinned sample's noise, and e71e6775 measured them again on all the data, for one or two reads. That helped only the one draw that it was tested on, and was taken out.
