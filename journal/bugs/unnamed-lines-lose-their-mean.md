# Lines that are not named lose their mean

State: partly fixed. Found by: `benchmarks.line_science`.

**How it shows.** Without `--line-channels` or `--fit-order`, a cube made with `--subtract` lacks [up to 25% of a line's flux](../line-science.md). The run warns of it.

**Cause.** The continuum model is fitted to all channels, and so has each line's mean. The survey keeps only bright, compact emission out of it.

**It is no limit of the data.** The loss is [what least squares gives](../line-science.md#lines-that-are-not-named) any continuum that is fitted to those channels, even with true gains, and the cube is rightly the data less that model.
But these lines stand over 30 sigmas high in their planes, so a run could find their channels, and naming those removes the loss. So does `--fit-order`, which needs no knowledge of the lines.

**Fixed.** The solves now [find those channels](../line-science.md#finding-their-channels), and the run ends with a second model that lacks them, which `--subtract` takes. So do [exported residuals](residual-is-not-the-runs.md).

**Open.** The search sees only a sample, and in an image of over 256 pixels only its shorter baselines. A limit on reads may leave none for that model.
Nor does it serve a field whose lines fill over two thirds of the band between them, as `--fit-order` does, pixel by pixel.
