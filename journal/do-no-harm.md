# Self-calibration that does no harm

## The problem

The default cycles had only been tried on the simulator, whose data always had large gain errors. On real observations
that were already calibrated, they made the image worse than plain cleaning
(`--niter 50000 --auto-mask 5 --auto-threshold 1`, both with `briggs:0`). On M87 (VLBA) the residual rose by 21% and the
model lost 7% of its flux. On HD 142527 (ALMA) the residual rose by 16% and the model lost 28%.

Cycle 2 solved for amplitudes against a model with half to three quarters of the flux. The amplitudes scaled the data
down to that model, so later models never found the rest. The only guard asked whether the gains' scatter exceeded their
noise, and an incomplete model passes that test.

## The options

Only the first and the last of these were built. The others were judged from the figures of each solve.

| design | evidence | verdict |
|---|---|---|
| Amplitudes from cycle 2 on, as before | The losses above. | Rejected. |
| Phases only | The simulator's 10% amplitude errors would stay, and they leave the residual far above the noise. | Rejected. |
| A significance test alone | Against shallow models of M87, which has no amplitude errors, the amplitudes had significances of 9.2, 4.1, 2.7 and 2.4. Against the complete model they had 0.9. | Not enough. |
| Always clean without gains first, and compare | It costs 4 to 12 passes over all the data. A thinned run reads them about 5 times in all. | Too slow where errors are plain. |
| **Test each solve, and compare unless the errors are clear** | See below. | Chosen, in a09fb89. |

[The guide](../docs/selfcal.md#safeguards) gives the four rules. Their limits come from these gaps:

- **Clear errors need a significance above 10 and 10 degrees.** On 21 data sets without errors, the first solve's significance
  was 0.4 to 2.4. With 30 degrees of error it was 14 to 900, except on the faint ALMA data (4.5), which just take the longer way.
- **Amplitudes must explain 70% of the misfit, unless the model is complete.** The flux that M87's shallow models lack let
  them explain up to 51%. Real errors of 10% explained 79% against a deep model.
- **The clean without gains is exactly plain cleaning.** M87's residual changes by 2 to 3% from one major cycle to the next,
  so a clean that is merely similar cannot promise to be within 3%. The default loop gain therefore went from 0.2 to 0.1, which doubles
  the minor iterations, and the final clean may take 12 major cycles in place of 6.

## Results

By `python -m benchmarks.real_selfcal --seed S`. The seed chooses the errors, the noise and the antennas. The figures are
ratios to plain cleaning of the data without added errors, for seeds 1 and 2.

| data | residual | flux | passes |
|---|---|---|---|
| all four observations as they are | 1.000 | 1.000, or no model at all for OVRO-LWA | 3 to 15 |
| 9 variants: other weights and sizes, added noise, 7 or 40 antennas | 1.000 | 1.000 | 6 to 17 |
| M87, 30 degrees for each dump | 0.95, 0.91 | 0.99, 1.00 | 23, 25 |
| M87, 30 degrees for each half hour | 0.88, 0.93 | 1.00, 1.00 | 24, 25 |
| M87, 5 degrees | 0.98, 1.03 | 1.01, 1.00 | 23 |
| M87, 10% in amplitude | 1.04, 1.03 | 0.97, 1.00 | 29, 28 |
| M87, 30 degrees and 10% | **1.13, 1.12** | **0.94**, 0.95 | 27 |
| HD 142527, 30 degrees | 0.98, 1.01 | 0.95, 1.01 | 18, 19 |
| MWA, 30 degrees | 1.01, 1.02 | 0.96, 0.96 | 11 |

With both kinds of error, M87 does not return to within 1.1. That is still 12 to 14 times better than cleaning the damaged data.

Eight simulated skies without errors, with 6 to 144 antennas and from bright to barely detected, all ended with no gains. In the faintest,
the gains passed the significance test by fitting the noise, and the final comparison rolled them back. With errors of 30 degrees and 10%,
six skies ended at 0.98 to 1.07 times the thermal noise. The extended `demo` sky ended at 1.22, 1.17 and 1.14 for three seeds, against 1.31, 1.22 and 1.18
with amplitudes forced from cycle 2. Its worst flux errors were 1.5, 0.22 and 0.11%, against 0.47, 0.25 and 0.12%.

## What went wrong on the way

- With 4 or 8 antennas, every solve was flagged, and the cycles went on cleaning with no gains. Once, that moved a
  small model's flux by 9%. A run that ends with no gains now goes back to the uncalibrated image.
- The first estimate of the thermal noise took differences of two channels, and favoured short baselines, where the sky changes
  least. But a spectrum has a slope at every length of baseline. With a spectral index of -0.7 that the model lacked, the estimate was
  twice the truth, and a residual of 3.0 times the noise was reported as 1.5. Second differences cancel the slope, and the ratio
  is now reported as 2.2. So the estimate is still 1.4 times too high on that sky, probably because its bright residuals also turn in phase across the band.
- I expected single channels to need no special care, but two of the four observations have one channel in each window. They use
  differences in time.

## The model's scale

A phase solve judged its noise from the misfit to the model as given. A model that was 17 times too bright therefore looked like
noise, and every gain was flagged. The misfit now fits one positive scale in each interval. This also helped self-calibration, whose
first model is too faint: M87's first solve went from a signal to noise of 9.0 to 13.4.

## What is still open

A run whose first solve shows clear errors is not compared with cleaning alone. If a shallow model ever produced such phases on good data,
nothing would catch it. The nearest case so far had a significance of 2.4, against the limit of 10.

## The rules in detail

Gains are kept only if they lower the residual or [undo a dimming](dimming.md), without moving, dimming or inventing sources. The two residuals are compared on one flux scale. Errors are **clear** if
their phases are over 10 degrees and remove ten times the misfit that noise would. A run with clear errors that reaches
the noise and keeps its first sources needs no more proof. Any other also cleans without gains, and is judged beside that:

| rule | limit | eased if |
|---|---|---|
| there are gains | the last cycle has some worth applying | |
| the sources were compared | both images were measured, which `--max-reads` may prevent | |
| the gains settle | one of the last two solves changes them by under 0.25 radians | at most one source was found outside |
| the sky stays in place | it shifts by under a tenth of a beam, and the phases are under 67 degrees, or 34 if sidelobes are high | the delays, the Earth's turning or a `--model` bear the gains out |
| the residual falls | by 2%. Beside slight gains or weak amplitudes, cleaning alone leaves out interference too | the deepest negative has halved, the sources regain over 3% of their brightness, or at the noise it was 10% below cleaning alone after as many rounds |
| it falls in as few rounds | by 10% if later rounds lower it as much again | phase errors clearly exceed 10 degrees, the sources regain over 3%, or the run reached the noise 10% below cleaning alone |
| no source is invented | under 3% of the brightness is in sources that have doubled | the residual has halved, or all the sources have doubled |
| no line or flare is absorbed | beside one that the survey missed, the residual is half that of cleaning alone without any interference | the errors are clear, and the cycles reached the noise |
| the sources stay bright | those too bright to be false peaks of the errors lose under 3% | the residual has halved or is at the noise, and the errors could have added that much |
| no source is replaced | under 10% is both lost and invented | no source outside could have been moved in |

## When a run warns

A run warns if its residual or its image's noise is over 1.3 times the thermal noise, or 1.2 with screens, and gives the likeliest cause and the option to try.
The thermal noise is estimated from differences between channels, and is checked against Stokes V or Q.
With only one correlation, the estimate can be too high if there are few channels and the model is poor, or too low after Hanning smoothing.
An error that the model and the gains have absorbed between them cannot be measured if sources fill the whole image, and the run then says so. Otherwise it may give no warning.

A run also warns if phases differ so much between sources, beyond any screens, that those without gains of their own lose over 3% of their peaks, as behind an ionosphere. Each solve reports that share as `peaks_lost`. The check needs three bright sources that span over an arcminute, and [may show only a third of what a few bad dumps cost](bugs/refraction-passes-for-a-flare.md).

## What a run keeps

A run keeps all its gains. It keeps the images of each cycle's end, of the last two major cycles, and of the one with the lowest noise. It also keeps any stored shares of outliers, which take about 0.02 bytes for each visibility, and their model. Other images may expire.
