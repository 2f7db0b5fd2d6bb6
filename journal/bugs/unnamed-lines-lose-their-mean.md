# Lines that are not named lose their mean

State: open. Found by: `benchmarks.line_science`.

**How it shows.** Without `--line-channels` or `--fit-order`, a cube made with `--subtract` lacks [up to 25% of a line's flux](../line-science.md). The run warns of it.

**Cause.** The continuum model is fitted to all channels, and so has each line's mean. The survey keeps only bright, compact emission out of it.

**It is no limit of the data.** The loss is [what least squares gives](../line-science.md#lines-that-are-not-named) any continuum that is fitted to those channels, even with true gains, and the cube is rightly the data less that model.
But these lines stand over 30 sigmas high in their planes, so a run could find their channels, and naming those removes the loss. So does `--fit-order`, which needs no knowledge of the lines.

**Not tried.** The run could find the channels whose residuals hold sky, and give them no weight. Its selection is now fixed when it is planned, so its PSF, weights and model would have to be made again.
That would not serve a field whose lines fill the band between them, as `--fit-order` does, pixel by pixel.
