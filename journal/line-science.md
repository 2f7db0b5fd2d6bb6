# Lines and flares in cubes

## The problem

A self-calibration and one more command should give each plane within 1.1 times its thermal noise, line fluxes within 4%, an absorption line's depth within 5% and a flare's flux within 7%.
Nobody had tried. `benchmarks.line_science` does, with 32 antennas, 24 dumps, 64 channels, errors of 8 to 25 degrees and 3 to 10%, and targets that peak at 40 to 200 sigmas of a plane.

Its first form held each plane against the expected noise. The worst of 64 small planes was then 8% above it largely by chance, so it now uses the image of the very noise that was added.

## What it found, on seeds 1 to 3

| case | worst plane's excess noise | worst flux |
|---|---|---|
| lines named, and two sources with gains of their own | 7.5% | 3.2% |
| lines not named, with `--fit-order 1` | 9.9% | 4.3%, of the absorption |
| lines not named, and no fit | 93% | -22%, of the galaxy |
| a flare of three dumps | 55% | -27% |

Unnamed lines leave their mean in the model, and the run warns of that. The fit is the remedy. The flare's miss had no warning.

## Lines that are not named

Is the third row the run's own fault? The model has a polynomial spectrum, so least squares gives it that polynomial's fit to each line, whatever the gains. We computed that share from the true lines, with no free parameter, and added it back to the planes.

| | excess noise | point | galaxy | absorption |
|---|---|---|---|---|
| seed 2, cleaned | 68% | -12.8% | -22.1% | -0.1% |
| with that share added back | 3.3% | -1.8% | -0.4% | +4.3% |
| seed 3, cleaned | 76% | -7.1% | -22.2% | -4.8% |
| with that share added back | 2.6% | +2.7% | -0.6% | -0.2% |

So that share is the whole miss, and what is left is as small as with a fit. The benchmark then held this case to that prediction, within the same limits on both sides.
New seeds 103 and 104 met it: up to 24% of excess noise and 25% of flux became 3.5% and 2.0%. But with `--fit-order 1`, seed 104's cleaned galaxy lacked 5.2%, which missed the aim of 4%.

That was not the noise. With true gains and continuum (`--perfect`) it lacked 3.8%, and in dirty planes 3.6%, of which a fit that is told the lines left only 0.9%. Seven other seeds lacked 0.8 to 2.2%.
The galaxy's outskirts and sidelobes are under three sigmas in each bin, so the fit took their mean. It now also leaves out the bins in which a pixel nearby has a clear line.
That took the cleaned galaxy from -5.2 to -3.5%. Dirty planes gained only about half a point, since their sidelobes reach farther. Leaving a line's bins out of the whole image was not tried.
On new seeds 902600 and 902601 every fitted cube met the aims, with -3.6% at worst. Without the fit, the first one's cleaned point kept 4.8% more than least squares predicts. The benchmark counts that as a miss, and it was not traced.

## Finding their channels

The solves that keep a sample make a rough image of each of up to 64 bins of channels, and take a straight line out of every pixel's spectrum. Where a peak of 8 sigmas is left, the robust fit of `--fit-order` tells which bins that pixel's line fills.

| way to keep them from the subtracted model | verdict, by reasoning: only the last was built |
|---|---|
| subtract each as a point, as for bright lines | a turning galaxy needs dozens of points, each by direct sum in every pass |
| give the channels no weight from then on | the judge would compare images of different data, and a maser would vanish from the image |
| clean on without them at the end, and keep that as a second model | the image, the gains and the verdict cannot change. It costs a PSF and two reads, only where there are lines |

On seeds 1 to 6, the galaxy lacked 0.2 to 1.7% in the residual visibilities, and the absorption was within 3.2%. The benchmark no longer adds any share back.
On new seeds 905400 and 905401, all six commands without a fit met the aims, with 5.1% of excess noise and -4.3% at worst. Subtracting the first model, the second seed had 149% and -27%.
Its cleaned cube with `--fit-order 1` lacks 7% of the absorption with either model. That misses the aim of 5%, and was not traced.
With 20 antennas and 24 channels, seed 16's absorption seemed 17% too shallow and its point 5.6% too faint. Its channels were found. But that run's model is flat, and the absorbed source's slope was left in every channel, at up to half the line's depth. Only `--fit-order` removes that.

## The flare

The survey takes a flare only if it has 0.3 of the data's usual amplitude, since errors of gain can fake a fainter one. A flare that it missed lost 6% as its mean in the model, and up to 19% to that dump's gains.
N gains have 2N of a dump's N(N - 1) numbers, and so take about 2 / N of any faint source. We supposed that the directions took the rest, which [was wrong](bugs/unfound-flares-lose-flux.md).

Once a cycle has removed most of the errors, the flare is plain in the residuals. Another survey in every run would cost a read. But the solves that look for sources outside already keep a sample of residuals.
They now make a rough snapshot of each bin of time from it, by one FFT. Only if a few have a peak of 8 sigmas does the run survey again, and later solves subtract what that finds.

| error of the flux in dirty snapshots, by seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| at first | -25% | -20% | -13% | | | |
| surveying between cycles | -9% | -20% | -11% | | | |
| surveying at once, since some show only in the last cycle | -11% | -12% | | -11% | -10% | -13% |
| and with surveyed flares kept out of the model | -0.6% | -1.8% | -1.2% | -1.5% | -2.0% | -4.2% |

The flare is measured after the gains have taken some of it, so they still take a share of that share.

## Beside a known flare

The pass that measures known lines and flares again before each cycle has the very sample that the search needs, so it now searches too, at no further read.
These skies also have a flare of three times the brightest source. The flux is measured in the residual visibilities, less the known noise. Nothing was tuned.

| error of the faint flare's flux, by seed | 1 | 885001 | 885002 | 885003 | 885004 |
|---|---|---|---|---|---|
| before | -25% | -26% | -13% | -26% | -19% |
| after | -5.8% | -2.5% | -1.6% | -1.9% | -2.4% |
| reads, before and after | 25, 19 | 29, 29 | 25, 16 | 33, 25 | 24, 15 |

Two of them still end above the thermal noise, by 1.3 and 2.7 times, and say so. A faint flare beside a known line takes the same path, but was not measured.

## Not done

The sample has a fixed size. In large data it therefore shows only flares far above a snapshot's noise, and fainter ones still lose their share. That was not measured, and nor was the time of the snapshots.
A run that knows of one line or flare looks for another flare only between cycles, and at other times. A flare that a snapshot cannot place, as on an east-west array, is not taken. Those of steady sources have [their own entry](flaring-sources.md).

## Real data

Each of 109 channels of the OVRO-LWA set, 11 of the MWA's and 5 intervals of the VLBA's agreed with WSClean's dirty planes to 1.3e-6. The ALMA set's intervals begin at other times than WSClean's,
which counts each distinct time as a dump, so those were not compared.

## The rules of the fit, and what a missed flare loses

Lines need not be named. The planes are averaged in up to 64 bins, and in each pixel a bin that is over three sigmas from a first, robust fit is left out, with its neighbours. So is a bin that has six sigmas within 12 pixels, unless that would leave out half of them.
Where the fit would then be noisier than a bin, as at the band's ends, a bin stays out only if it is six sigmas clear of that noise too, or is in the wing of a line that is.
If a line's wing reaches the last bins, it is inferred from a symmetrical profile that fits the line.
That takes at least 2K + 4 planes. Name the lines if they fill over a quarter of the band, or peak at its end: a polynomial can then pass for them.
With barely 2K + 4 planes, one of high order can also pass for a line of 20 sigmas or less.

A flare that [the survey](../docs/selfcal.md#the-survey) does not find loses its mean too, and a share to the gains of its dumps, with no warning. On an east-west array the model then takes [about three quarters](flares-on-ridges.md), as that of a plain clean does.
With about 8 antennas it takes nearly all. In empty sky, with N antennas, the gains' share is about 2 / N on average, and depends on the flare's place: by linear least squares on 60 skies with 32 antennas, it was 1 to 17%.
[The journal](line-science.md) has more skies, and worse ones.

## The table that left the guide

After a self-calibration, the aims for one more command are planes within 10% of the thermal noise, line fluxes within 4%, absorption within 5% and flares within 7%.
These are the worst errors that `benchmarks.line_science` found in dirty planes, cleaned planes and dynamic spectra, on two to four simulated skies with 32 antennas. One of those skies was also used in development.

| sky, and what was given | excess noise | flux |
|---|---|---|
| lines, with `selfcal --line-channels`, also beside sources with gains of their own | 5.1% | 3.2% |
| lines, with only `--fit-order 1` | 7.2% | 7.1% |
| lines, with neither | 5.1% | 4.3% |
| a flare | none | 3.2% |
| a flare of a bright steady source | none | 4.0% |
