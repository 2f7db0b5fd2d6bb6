# Lines that are not named lose their mean

State: partly fixed. Found by: `benchmarks.line_science`.

**How it shows.** Without `--line-channels` or `--fit-order`, a cube made with `--subtract` lacks [up to 25% of a line's flux](../line-science.md). The run warns of it.

**Cause.** The continuum model is fitted to all channels, and so has each line's mean. The survey keeps only bright, compact emission out of it.

**It is no limit of the data.** The loss is [what least squares gives](../line-science.md#lines-that-are-not-named) any continuum that is fitted to those channels, even with true gains, and the cube is rightly the data less that model.
But these lines stand over 30 sigmas high in their planes, so a run could find their channels, and naming those removes the loss. So does `--fit-order`, which needs no knowledge of the lines.

**Fixed.** The solves now [find those channels](../line-science.md#finding-their-channels), and the run ends with a second model that lacks them, which `--subtract` takes. So do [exported residuals](residual-is-not-the-runs.md).

**Open.** The search sees only a sample, and in an image of over 256 pixels only its shorter baselines. A limit on reads may leave none for that model.
Nor does it serve a field whose lines fill over two thirds of the band between them, as `--fit-order` does, pixel by pixel.

**Tried.** Two searches used the bandpass's sums, which hold all the data, in place of the sample. The figures are what the galaxy lost, where 4% is allowed.

| search | seeds 11, 12 and 13 on 20 antennas | seed 11 on 40 | why it was not kept |
|---|---|---|---|
| bins whose residuals correlate with the model | 10.5, 0.5 and 0% | 12.1% | A line away from the bright sources hardly shows in it |
| bins whose residuals have more power | 0.5, 0.4 and 0.7% | 1.3% | It cannot tell a line from noise. In a sky with no line, three channels that were 3% noisier cost the continuum 7 of its 24 channels, and the run reported lines |

The second would pass the expected failure, and found the line on 64 antennas with 128 dumps too. But real weights seldom follow the noise that well, and more data only make it see smaller errors.
Imaging the bins that it names, in one more read, would tell the two apart. That was not built.

**Test.** The expected failure is the second case of `tests/cubes/test_line_science.py::test_a_line_that_is_neither_named_nor_fitted_keeps_its_flux`.
