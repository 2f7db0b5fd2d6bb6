# The noise, measured at ingest

**Problem.** In a few channels, differences of Stokes I cannot tell sky or smoothing from noise. The estimate was 0.26 to 111 times the truth in four simulated cases.

**Choice.** Ingest reads Stokes V, or else Q, in about 16,000 samples of each window, and stores bounds on variance times weight. A pass clips its own estimate to them. The upper bound is 1.25 times what V shows. There is a lower one only if V's variogram has the shape of smoothing, [in its amplitudes too](bugs/interference-counted-as-thermal.md).
Bounds join without a rule for disagreement: several windows or files take the widest.

| other option | why not |
|---|---|
| Sums of V along rows | An independent review's prototype gave up to 1.40 with 1% of leakage. Fitting Stokes I out first keeps the four cases within 0.85 to 1.25 with 30%, but also removes those sums |
| Use V alone, and delete the estimate in each pass | Pushed and older data have no V. In one or two channels leakage cannot be fitted, and V is then only an upper limit |
| Bound by the larger of the power and the variogram at lag 3 | With four channels that lag is too noisy: 1.44 times the variance |

| thermal noise in mJy/beam, Briggs 0 | before | now | a check |
|---|---|---|---|
| `m87` | 0.61 | 0.61 | |
| `m87`, with 30 degrees of errors added | 10.1 | 0.68 | the row above |
| `hd142b9` | 4.7 | 1.7 | its image of Stokes Q has an rms of 1.45 |
| `uvceti` | 214 | 213 | |

**What failed.** At first the bounded figure also decided whether the cycles had reached the noise. `hd142b9` never does, so its final clean started again, and ended at 5.73 mJy/beam in place of 5.39. A test of its noisy variant failed too, with 4.41 Jy against the 4.78 of cleaning alone.
That one decision now uses the unbounded estimate where it is higher, which a step reports as `scatter`. `hd142b9` ends at 5.39 again, against 5.46 at 111f88ec. Its noisy variant now keeps gains with Briggs weights, and ends at 10.35 against 10.92.
