# Lines that are not named lose their mean

State: open. Found by: `benchmarks.line_science`, which exits with 1 because of it.

**How it shows.** Without `--line-channels` or `--fit-order`, a cube made with `--subtract` lacks [up to 22% of a line's flux](../line-science.md). The run warns of it.

**Cause.** The continuum model is fitted to all channels, and so has each line's mean. The survey keeps only bright, compact emission out of it.

**Not tried.** The run could find the channels whose residuals hold sky, and give them no weight. Its selection is now fixed when it is planned, so its PSF, weights and model would have to be made again.
