# Lines that are not named lose their mean

State: partly fixed. Found by: `benchmarks.line_science`.

**How it shows.** Without `--line-channels` or `--fit-order`, a cube made with `--subtract` lacks [up to 25% of a line's flux](../line-science.md). The run warns of it.

**Cause.** The continuum model is fitted to all channels, and so has each line's mean. The survey keeps only bright, compact emission out of it.

**It is no limit of the data.** The loss is [what least squares gives](../line-science.md#lines-that-are-not-named) any continuum that is fitted to those channels, even with true gains, and the cube is rightly the data less that model.
But these lines stand over 30 sigmas high in their planes, so a run could find their channels, and naming those removes the loss. So does `--fit-order`, which needs no knowledge of the lines.

**Fixed.** The solves now [find those channels](../line-science.md#finding-their-channels), and the run ends with a second model that lacks them, which `--subtract` takes. So do [exported residuals](residual-is-not-the-runs.md).

That search sees only a sample, and in an image of over 256 pixels only its shorter baselines. So it missed lines in large data.

**Tried.** Two searches used the bandpass's sums, which hold all the data, in place of the sample. The figures are what the galaxy lost, where 4% is allowed.

| search | seeds 11, 12 and 13 on 20 antennas | seed 11 on 40 | why it was not kept |
|---|---|---|---|
| bins whose residuals correlate with the model | 10.5, 0.5 and 0% | 12.1% | A line away from the bright sources hardly shows in it |
| bins whose residuals have more power | 0.5, 0.4 and 0.7% | 1.3% | It cannot tell a line from noise. In a sky with no line, three channels that were 3% noisier cost the continuum 7 of its 24 channels, and the run reported lines |

The second found the line on 64 antennas with 128 dumps too. But real weights seldom follow the noise that well, and more data only make it see smaller errors.

**Second fix.** Where the sample has under half of the data, the bins with clearly more power than the rest are now suspects. The run ends by imaging them with all the data.
They hold a line if that image has a peak of 8 sigmas, which more noise does not make. The peak must also stay when the image of the channels beside them is subtracted, since an error of the model shows in both.
Comparing only the two images' peaks failed on all of four skies, because the model has the line's mean, and so leaves nearly as deep a hole beside it.

With a sample of 64, seeds 11, 12 and 13 lost 8.3, 8.5 and 7.6% of the galaxy, and now lose 0.4, 0.3 and 0.5%. Four unseen seeds with 48 channels lose 0.1 to 4.9%. Four skies with three channels that were 20% noisier got no line.

**Cost.** Loud channels cost one more read even if they hold no line. Finding a line takes two, besides the two for the continuum. A run whose `--max-reads` leaves fewer than four does not look.

**Open.** A line must show in the sample or in its channels' power, and in the second case must not touch an end of the band. With lines a fifth as bright, the galaxy lost 6%, where a sample of all the data left it whole.
Power is a weaker test the more rows there are. Only an image of every bin would find them all, which is the cube itself, and `--fit-order` uses that.
A user's limit on reads may leave none for the second model. Nor does that model serve a field whose lines fill over two thirds of the band between them.

**Test.** In `tests/cubes/test_line_science.py`, `test_a_line_that_is_neither_named_nor_fitted_keeps_its_flux` and `test_noisy_channels_are_imaged_and_not_taken_for_a_line`. The expected failure is `test_a_line_that_hardly_raises_its_channels_power_loses_little_in_large_data`.
