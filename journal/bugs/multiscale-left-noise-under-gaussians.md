# A deep multiscale clean erred more on extended sources than the release

State: fixed.

**What was wrong.** Under a dense PSF, `--multiscale` in one band had moved from radler to our Clark's method. With `--auto-mask 5 --auto-threshold 1`, its image's error from the true sky
was higher on all of twelve images of six skies: by 0.3 to 3.4% over the whole image, and by 4 to 9% on the sources. Other draws of the noise move those figures by about 1% and 2%. With `--auto-threshold 3` alone, the two were alike.

**Two wrong guesses.** Cleaning Gaussians to one sigma in place of two, which [the journal](../fast-minor-cycles.md) had blamed, changed the error by 0.2% at most. Leaving out the fit of diffuse sources changed nothing.

**The cause.** radler has one mask for all its scales, so it takes points down to one sigma wherever the model is bright. Ours allowed points only beside other points.
Noise that is taken into the model is restored with the clean beam, which lacks the PSF's longest baselines, and so it shrinks.

**The fix.** In one band under a dense PSF, points may lie wherever the model is above the noise. Joined sub-bands keep their rule, which is the release's.

| eight new skies of points and Gaussians, on 256 pixels: ours over the release's | |
|---|---|
| the error on the sources | -1.3 to +1.3% |
| the error of the whole image | -0.4 to +0.6% on six; +1.7 and +1.9% on two |
| the share of the sky's flux in the model | 97.5 to 99.3%, for 92.9 to 98.3% |

On those two the release took one or two more major cycles, because it went on cleaning into the noise. Cleans of points alone differ from it in the same way.
One of the first six skies still errs by 4% more on its sources, and by 0.2% in all. `tests/science/test_dense_multiscale.py` compares the two methods.
