# A review of the fixes for wrong answers

An independent review tried these fixes on skies and seeds that their authors had not seen, beside 513317c5. It ran 88d38364, and repeated some cases at later commits.
Each figure is one run. "Noise" is the rms of the empty sky over the thermal noise. The skies came from `tests/support/`, with the changes that each section names.

| fix | verdict |
|---|---|
| [Divergence on crowded skies](bugs/crowded-sky-diverges.md) | Closed for steady skies |
| [The floor on cleaning](bugs/small-image-is-cleaned-below-its-noise.md) | Closed, with one false warning. The later fix for that has not been reviewed |
| [A crowded clean ends](bugs/crowded-clean-never-ends.md) | Closed |
| [A variable core](bugs/gains-flatten-a-variable-source.md) | Closed, after a further fix |
| [Spectral indices](bugs/spectral-indices-too-flat.md) | Closed, but close pairs were worse. The later fix for that has not been reviewed |
| [A line at the band's end](bugs/fit-order-dims-a-line-at-the-bands-end.md) | Closed, after a further fix |
| [Absorption on 520 antennas](bugs/bandpass-fills-an-absorption-line.md) | Closed |
| [The warning of smeared sources](bugs/refraction-passes-for-a-flare.md) | Not closed: it was false on real data. The later fix for that has not been reviewed |

## Crowded skies

Seven fields of 40 steady points, on 128 to 200 antennas in three layouts, ended at 0.97 to 1.29. Two were also run at 513317c5, and diverged to 7.2 and 9.8. The worst had 1.32 at b0136e1b.
An eighth, of 30 points on a cored array, never opened its mask and ended at 107 in both versions. It said only that it had left the data as they were.

Six more gave their three to eight brightest sources true gains of their own, of 10 or 20 degrees. None diverged, where three had.

| noise | cored, 128 | cored, 160 | Y, 128 | cored, 200, Briggs | cored, 128, 20 degrees | cored, 200 |
|---|---|---|---|---|---|---|
| 513317c5 | 3.74 | 3.25 | 7.79 | 1.61 | 1.46 | 0.92 |
| now | 1.74 | 1.06 | 2.11 | 1.67 | 1.52 | 0.90 |

The first gave no warning, and reported 1.12. The later warning that sources fill the image also comes on a sound one, at 0.96 times the noise.

## The floor

In eight crowded images the residual kept 0.74 to 0.84 of the true noise, where it had kept 0.10 to 0.58. They included Q, Hanning smoothing and two channels.
The floor left no more sky uncleaned: eight images that emission filled, six of them in Q, have the errors of 513317c5 within 4%. Both versions stall on those, with a residual of 6 to 49 times the noise. With Briggs -1 one image's error rose by 9%, which is the stated cost.

With 2,500 sources on 1,024 pixels, `--auto-mask 5 --auto-threshold 1` took 5 cycles, and 6 if three sources in ten were extended. Both had taken 12. They reported 0.99 and 1.04 of the true noise.

**A false warning.** A flawless Stokes I field of 20 positive and 20 negative points, on 128 pixels, has an error of 1.03. It reports 1.69, and warns of its noise. On 256 pixels another reports 1.13.

## A variable core

Cores in halos had steps, eclipses, flicker and ramps, beside 0 to 25 points. On 128 to 200 antennas, 11 of 14 kept 0.97 or more. Two kept 0.92 and 0.93, where the true gains keep 0.89 and 0.91. On 27 to 40 antennas all four kept 0.97 or more.
The eleven that were also run at 513317c5 kept as much as there within 0.02, or more. The best gains were from 0.07 to 0.93, and from 0.38 to 0.97.

**The miss** is a step of 20% each way, on a Y of 128 antennas with natural weights. It kept 0.30 in both versions, at 2.7 times the noise, and the true gains keep 0.89.
The rms rose once in cycle 3, from 6 to 10 mJy. The run warned that it had diverged, and went back to earlier gains. If the core is steady, that sky ends at 1.01.
22238123 mended that. The sky now keeps 0.99 at 1.39 times the noise, and two new ones like it keep 0.97 and 0.99.

## Spectra

**Indices.** On three skies with Briggs -0.5 and 128 antennas, the bias at 30 to 100 sigmas inside half power is -0.006 ± 0.015, where it was +0.071. But equal neighbours now share more of their indices. These are means of 16 pairs with Briggs 0, whose true indices are -1 and +0.5.

| beams apart | 1.3 | 1.7 | 4 |
|---|---|---|---|
| 513317c5 | -0.93, +0.54 | -0.92, +0.58 | -0.97, +0.51 |
| now | -0.82, +0.32 | -0.91, +0.43 | -1.00, +0.50 |

**Lines at the band's end.** Gaussians of 10 sigmas or more keep 1.00 to 1.06 of their flux, where they kept 0.84 to 0.97. No lopsided or double-horned line keeps less than before, though one pixel's error is up to 5% of the flux larger. Two horns of which one is in the last plane still keep as little as 0.21.

White noise made no more false lines, but `end_lines.py` took the planes' noise to be independent, and often it is not. These are the pixels of pure noise, among 40,000, that pass 6 sigmas after `fit_continuum`.

| planes, order | 24, 1 | 24, 2 | 32, 3 | 48, 3 |
|---|---|---|---|---|
| Hanning smoothing, 513317c5 and 88d38364 | 1, 7 | 7, 27 | 1, 106 | 27, 92 |
| the mean of two channels | 0, 0 | 2, 4 | 0, 17 | 10, 19 |

Another seed gave 1 and 93 for the third column's first row. Since d5e0fdf7 every count is that of 513317c5, on those seeds and a new one. Three Gaussian lines in smoothed noise then keep 0.95 to 0.98, where they kept 0.88 to 0.95.

**Absorption.** Four new skies on 520 antennas keep what the true gains keep, or up to 0.035 more. With no ripple, sky 401 keeps 0.956 on 128 antennas, and the true gains 0.959.

## Smeared sources

Forty simulated runs with no ionosphere gave no such warning. They included pointing errors, interference, rings, and 8 to 200 antennas. No loss was measured on M87 or UV Ceti.

**It is false on ALMA's HD 142527,** a ring a few arcseconds wide. All four cases of `benchmarks.real_selfcal` that were tried blame an ionosphere, for 11 to 21% of the peaks. The case with natural weights still does at 22238123, where the threshold is 3%.

Behind eight screens of 25 degrees, no source was called a flare. Five skies lost a tenth of their peaks, and four said so. The other, `ScreenedCase.of(69010, 25)`, gave up its gains and lost 17%, but measured 2.7%. It has warned since 57687b32.
On cored arrays the figure is too high: 32% for a true 9.5%, and 7% for 1.7%.

## Changed tests

- **The faint line's bounds** are honest. They are 0.89 and 0.84, for measured values of 0.922 and 0.881, and the upper bound is as it was. The old test was an expected failure that the true gains also fail, with 0.910 and 0.948. The comparison with the true gains allows 0.03, and has 0.003.
- **The halo's bound** of 0.12 was too loose. Three draws of the noise keep 0.940 to 0.949, and b0136e1b has put 0.07 back.
- No other test in `tests/science` that passed at 513317c5 was loosened. Several expected failures became tests of their measured bounds.
- In `tests/cli/test_every_option.py`, many options of `selfcal` need now only change its stored workflow, and not its results. That is weaker, though another job or a branch still runs each.

## Five later fixes

A second independent review tried these on new seeds, at ed3e8ad10. Each figure is one run.

| fix | verdict |
|---|---|
| No warning of an ionosphere in an image under an arcminute wide | Not closed, and now mended |
| Smoothed noise at the band's end | Closed |
| Cleaning goes on while its noise is over twice the thermal | No harm was found |
| No faint flare where a tenth of the weight is lost | It lost true flares, and is now mended |
| Overlaps for at most ten directions | No harm was found |

**The ionosphere.** HD 142527 had the false warning again, for 18%, once its image was widened to 64 arcseconds. The image's width says nothing of where its sources are. The sources whose losses are measured must now span an arcminute, and that image has no warning.

**Smoothed noise.** With five numbers of planes and orders, and with Hanning, boxcar or no smoothing, 0 to 4 pixels of 10,000 passed 6 sigmas. Each count is that of 513317c5.
Lines of 30 sigmas near the band's end kept 1.00 to 1.12 of their flux, where they kept 0.83 to 1.00. The 1.12 is for order 4, so smoothed data can now overshoot.

**Cleaning.** Four fields of 150 points, on four layouts, were cleaned with the rule and without it. Their errors agreed to four digits, and one took a round fewer. None of them ends far above the thermal noise, so the jet that prompted the fix is still its only such case.

**Flares.** The rule compared each interval's whole weight with the usual one, so anything that lowers weights passed for interference. We flagged 3 antennas of 32 during a flare of 40 sigmas, and left the search to the solves, as a crowded sky does.
On the brightest source it was missed in both skies, and lost 8.5 and 12% of its flux in silence. On fainter sources it was found.
The rule now counts the samples that each row has kept, which neither flagged rows nor lower weights change. Those two skies are within 0.3 and 3.3%, as with no rule, and the line among interference still passes.
That at first gave another sky's line a false flare. Interference in one channel of eight leaves 0.88 to 0.93 of the samples, so the limit of 0.9 had held there only by chance. It is now 0.95, which we chose after seeing that sky. Its quiet intervals keep 0.98 or more, and six new draws of it have no flare.
That lost flares during which a twentieth more of the samples were flagged, so between 0.9 and 0.95 the interval's level must now be raised too. `test_flagged_antennas_are_not_taken_for_interference_that_hides_a_flare` is the test.

**Ten directions.** Thirty points on 96 antennas, with 18 and 12 directions, ended at 0.98 and 1.03 times the noise. A third such sky, on a cored array with 14 directions, ended at 3.3 with the cap and without it, and at 2.9 with eight directions.
It warns of its noise, but also says falsely that some outliers are sky. The cap is not its cause, which is not known.
