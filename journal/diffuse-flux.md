# Diffuse flux that no baseline measures

## The problem

Small arrays [lost 11 to 18% of their faint diffuse flux](bugs/thinned-run-loses-diffuse-flux.md), and 31% under a limit on reads. Two fixes had blamed thinning and the limit.

The skies here are `dishes` with 512 pixels, 60 sources, a dynamic range of 20,000 and Briggs weights of 0, as `of_diffuse_sky` in `tests/science/test_no_harm.py` makes them.
Runs with no thinning have 128 channels, and the others 2,048. A figure is `TrueSky.judge`'s error of diffuse flux, in one run unless there is a range.

| the code before | seed 900, 40 antennas, 8 dumps | seed 417, 32 and 12 | seed 904, 40 and 8 |
|---|---|---|---|
| cleaning with no errors, over four draws of the noise | -9.9 to -10.9% | -3.2 to -11.4% | -1.4 to -7.5% |
| the same by WSClean's multiscale, one draw | -28.1% | | |
| self-calibration with no thinning | -12.6% | -8.7% | |
| thinned | -17.1% | -14.4% | -12.2% |
| and with `--max-reads 4.3` | -17.6% | -31.2% | -10.3% |

So the noise decides up to 4% rms. Cleaning loses 4 to 10%, the gains 1 or 2% more, thinning 5% more, and the limit up to 17% more.

## The cause

A map of the error showed one smooth bowl, and the PSF's transform a hole of 4 cells in radius. **The missing flux lay in that hole.** With seed 900 the model lacked 11.7% and the residual showed 1.2%.

- CLEAN takes peaks of the residual, so it stops when what is missing no longer shows. [The floor under a Gaussian's PSF](joined-cleaning.md) holds it back further.
- Errors of gain open the automatic mask widely while the data are thinned. Thousands of faint points then fit the negative bowl, which would have led cleaning to the flux. That is what thinning adds.

## The fix

`science/deconvolution/diffuse.py` ends each deep round. It cancels the smooth part of the faint points outside all emission, and then fits each diffuse source by least squares within its outline.
It reads no data, and took 0.1 to 1.0 core-seconds a round on 512 pixels, on a busy machine. A box whose model has no Gaussian skips it.

These were tried on the last model and residual of the runs above.

| option | seed 900, cleaning alone | seed 900, thinned | why not |
|---|---|---|---|
| none | -10.9% | -17.1% | |
| Gaussians cleaned to 0.5 sigma in place of 2, as a whole run | -9.4% | | a small gain, for a read |
| a lower bound on a scale's noise, as a whole run | -11.7% | | no gain |
| matching pursuit with positive Gaussians, all refitted | -5.4% | | the error on `galaxy` rose to 14.7 sigmas, and it took 17 s |
| least squares, with one spectrum and the PSF's transform clipped at 0 | -6.6% | -11.4% | clipping pretends that the data see the hole |
| not clipped | -2.0% | -6.0% | one spectrum cannot serve a bright source |
| every term free, and the points outside left alone | -4.3% | -13.0% | they hold the bowl |
| and cancelled, with a ridge on the change | -2.6% | -4.6% | it ran away, as below |
| **and faint places drawn towards 0** | **-1.8%** | **-4.8%** | |

## What failed

- **Fitting too early ruined a bright galaxy**, to an error of 13 sigmas with natural weights. Its "noise" was still sidelobes, and its outline was as wide as the PSF is known, so the matrix was probably not positive.
  A round must now have cleaned every scale to the mask's level, an outline must be narrower than the PSF's reach, and a fit that raises the misfit by half is dropped. The three were not tried apart.
- **Repeated fits ran away**, to +26% in eight rounds. Each gained a little in the hole, which widened the outline and freed the next. Drawing faint places towards 0 gives the fit a fixed point:
  from a model with twice the flux it returns to 0.95 of the truth, where without that it goes to 3.3.
- **That pull was first set by the pixels' noise.** With more noise on short baselines the flux was then 13% too high. It follows the smoothed residual's now.

The constants were tuned on seeds 402, 406, 408, 417, 900, 904 and 906, and on the sky of `tests/science/test_diffuse.py`.

## A read that was left unused

With 32 antennas the sample is 0.195 of the data. Each thinned cycle took a pass however little room was left, so a limit of 4.3 ended after 3.37 reads, with only two of all the data.
A thinned cycle between two others is now left out if that saves the third. By itself, after the fit:

| seed | error, in sigmas | diffuse |
|---|---|---|
| 417 | 1.39, and now 1.07 | -5.7%, and now -4.6% |
| 925 | 1.21, and now 1.07 | -19.0%, and now -10.0% |
| 927 | 1.28, and now 1.05 | -13.7%, and now -5.4% |

## The result

Nothing was tuned on these seeds, though 925 showed the unused read.

| seed | antennas and dumps | no limit | `--max-reads 5.3` | `--max-reads 4.3` |
|---|---|---|---|---|
| 924 | 40, 8 | -3.4% | | -6.0% |
| 926 | 40, 8 | +0.5% | | +0.3% |
| 933 | 40, 8 | | | +1.8% |
| 929 | 40, 16 | | | +0.3% |
| 928 | 56, 6 | | | -0.7% |
| 925 | 32, 12 | -2.2% | -4.8% | -10.0% |
| 927 | 32, 12 | -0.2% | | -5.4% |
| 930 | 32, 12 | -4.9% | -6.8% | -11.7% |
| 931 | 32, 12 | | -5.3% | +9.7% |
| 932 | 32, 12 | | | +0.4% |

To repeat one, call `of_diffuse_sky(930, 4.3, antennas=32, dumps=12)`. With no errors and four draws of the noise, cleaning gave -2.8 to +1.5% for seed 930, and -0.1 to -1.2% for seed 900.
So what a tight limit still costs is not the noise's doing. Those runs end at 1.03 to 1.18 times the noise, and more passes mend them.

[The guide's skies](selfcal-measured.md) gave these, one run each. All but the last two ran before the pull was changed, as did the bug page's figures with no limit.
The four real sets are too narrow in band or too wide in field to have Gaussians.

| sky and seed | error | artefact | faint | diffuse, before and now |
|---|---|---|---|---|
| `dishes` 404 | 1.01 | 5 | -0.2% | -0.7%, +1.1% |
| `stations` 408 | 1.01 | 13 | -1.6% | -9.5%, -1.0% |
| `galaxy` 402 | 1.03 | 16 | +6.4% | +0.6%, +0.8% |
| `faint` 403 | 1.00 | 5 | +0.1% | -3.3%, -1.5% |
| `stations` 401 | 1.01 | 5 | +0.6% | -3.1%, +1.5% |
| `dishes` 405 | 0.99 | 13 | +3.7% | -3.9%, -5.8% |

Of 39 random skies with a diffuse source, from seed 920000, the fit acted on 4, and changed their errors by -4 to +1%. Their images have 128 pixels, which limits an outline to about 45.

**Not tried:** averaging the short baselines, thinning the smallest arrays by more than 3 now that this fit exists, and refusing a limit that is too tight.

## Rounds in place of a read

The table above has errors of up to 12% with 32 antennas and 4.3 reads. Their sample is a fifth of the data, so three whole reads left it six passes, of which one solved for amplitudes.
The first whole read then met a residual of 8 or 9 times its noise, for which a sample would have served. The last gains were solved against a model that lacked a sixth of the diffuse flux.

| error of diffuse flux, in one run each | seed 925 | 930 | 931 | |
|---|---|---|---|---|
| six thinned passes and three whole | -10.1% | -11.9% | +10.0% | |
| one more round on the last residual, by the PSF alone | -6.2% | -9.7% | +4.8% | the residual would no longer be exact |
| solves without baselines under 400 wavelengths | -6.9% | -6.7% | +11.1% | so the gains had absorbed flux |
| a thinner sample, for ten passes and three | -4.8% | -9.0% | -2.0% | the chunks allow no thinner |
| **up to eleven passes and two** | **-6.1%** | **-6.6%** | **+1.3%** | |
| that, without the short baselines | -3.1% | -4.7% | -13.2% | the last lost a read to a comparison with cleaning alone |

So thinned cycles may use the third read, if the sample would have under seven passes and the phases have clear errors. Ten new seeds, 940 to 949, gave
-2.4, -4.1, -3.2, +4.6, -2.9, -0.4, -3.2, -1.7, -2.7 and -1.7%, at 1.01 to 1.10 times the noise. The first four gave -1.8, -8.0, -6.3 and -1.1% before.
Seed 940's bright fluxes are up to 4.7% too low, and were 4.4%, with an artefact of over 50 sigmas in both. The mean of its true gains, which no self-calibration can know, explains 2.2%.

With 40 antennas the sample has seven passes, and the trade gained nothing, so it is not made. Seeds 405, 924, 950 and 951 went from +7.6, -6.0, -2.7 and -0.6% to -8.7, -5.7, +0.2 and -1.5%.

With phase errors of 5 degrees in place of 25, the comparison with cleaning alone takes that read. Seeds 952 and 953 gave +7.0 and -9.4%, at 1.27 and 1.33 times the noise, and this change does nothing for them.
A cheaper comparison was not tried.

## A sample that fits the limit

Were those errors the price of the limit? `python -m benchmarks.limited_reads` cleans the same sky and noise with no faults, as the true gains would leave it. It does so by the self-calibration's own rounds, and by four reads of all the data.
By the same rounds the true gains were within 3.4% where self-calibration erred by 7 to 9%. So the gains lacked passes, and not the cleaning.

The sample kept 8 visibilities a pixel, since a thinner one saves no time. But a user who limits reads has said that those are dear. It is now thinned until 14 passes fit, as far as its chunks allow, which is to an eighth here.

A second search for flares could also take the pass that was left for the next major cycle, which then cost a whole read. That cycle now ends there, and a search that would itself cost that read is left out. Such a one had taken seed 930 to -16%.
By itself the first rule took seed 904100 from 3.38 reads, 1.19 times the noise and -6.6% to 4.25, 1.03 and -1.8%. The other rows ran before it.

Each cell has the error of diffuse flux with `--max-reads 4.3`, and the image's error over the noise, from one run. Nothing was tuned on the seeds from 904101.

| seed | antennas, degrees | before | now | true gains, same rounds | true gains, four whole reads |
|---|---|---|---|---|---|
| 405 | 40, 25 | +7.8%, 1.06 | -5.6%, 1.02 | -2.7% | -2.6% |
| 924 | 40, 25 | -7.9%, 1.18 | -5.0%, 1.01 | -1.0% | -13.7% |
| 930 | 32, 25 | -6.6% | -8.0%, 1.00 | -4.5% | -7.3% |
| 952 | 32, 5 | +7.0%, 1.27 | -2.7%, 1.13 | -0.1% | -0.9% |
| 953 | 32, 5 | -9.4%, 1.33 | -1.5%, 1.19 | -3.4% | -3.6% |
| 904100 | 32, 25 | | -1.8%, 1.03 | +0.1% | -12.2% |
| 904101 | 32, 25 | | +0.6%, 1.03 | +0.2% | +0.2% |
| 904102 | 32, 5 | -39.5%, 1.61 | -0.8%, 1.37 | -2.7% | -3.4% |
| 904103 | 32, 5 | | +4.8%, 1.25 | -0.8% | -1.5% |
| 904104 | 32, 5 | | -2.5%, 1.13 | +0.1% | +0.1% |
| 904105 | 40, 25 | | -1.9%, 1.03 | -0.8% | -13.3% |
| 904106 | 40, 25 | | +1.2%, 1.01 | +0.9% | -0.5% |
| 904107 | 40, 25 | | +0.8%, 1.05 | -1.5% | -1.6% |

So twelve of the thirteen are within the 6% of runs with no limit. Seed 930 became worse, and the true gains lose most of that too.
Slight errors still cost a whole read for their comparison, and leave up to 1.37 times the noise. Seed 904104's faint points sum to 25% too much, and to 15% with the true gains.

| also tried | result |
|---|---|
| that sample with two whole reads, for 14 passes | -7.2, -12.1 and -13.6% for seeds 405, 924 and 930 |
| a seventh | -2.5% for seed 952, but -44% for seed 904102, which [was traced later](tight-limits.md) |
| an eleventh, by leaving out groups of rows | -7.8% at 1.13 times the noise for seed 930 |
| that, with five passes kept for the comparison | -41% for seed 904102, though it had three whole reads |
