# A survey of the sky before the first solve

**The problem.** Gains absorb whatever the model lacks. [Rule after rule](bugs/lower-residual-worse-image.md) had been added to notice that afterwards, and the best that any could do was to give back the image of cleaning alone.
Of the cases from seed 700000 to 700239 that had a far source and a steady sky, most ended so, with errors of up to 296 sigmas. The search for sources outside began only in the third round, when the gains had already followed them, and it covered two widths of the image.

## What was chosen

The dirty image's pass keeps a sample of up to 2^19 visibilities. One facet fits points to it by matching pursuit, in coarse images of 2.1 and 8.4 widths. A run in which it finds nothing takes the steps that it took before.

| it finds | what follows |
|---|---|
| anything | phases are solved against all its points. If they are significant, the corrected data are surveyed again, and that survey counts |
| a source outside | it joins the chain of gains at once. Cleaning alone subtracts it too, so the judge compares like with like, and a run that keeps no gains still reaches the noise |
| a line or a flare | it is added to the model's visibilities by direct sum, and is measured again before each cycle. The gains are judged with it subtracted, and the final clean has it back |

Single cases, in sigmas:

| seed | sky | cleaning alone | before | after | true gains |
|---|---|---|---|---|---|
| 41183 | far source, diffuse, 15 degrees | 62.3 | 65.4 | 1.06 | 59.8 |
| 3051 | edge, five antennas | 35.3 | 35.3 | 0.99 | 35.3 |
| 700002 | far source, east-west, 30 degrees | 8.46 | 8.46 | 1.04 | 9.92 |
| 700185 | a source half a pixel beyond the last | 104 | 104 | 1.54 | 104 |
| 700015 | a line, 30 degrees | 35.9 | 18.6 | 10.4 | 9.54 |

## Options

- **A guard band of pixels** had mended 10 of 14 known misses in a prototype. It was not built. Only a request can plan, so every run would need a second set of plans, and Briggs's weights, masks and models all depend on the image's size.
  A direct sum holds a point on the edge exactly, and restoring draws its wing. It does not hold an extended source there, as a guard band would.
- **A pass of its own for the survey** came first, and cost every run a read. In the dirty image's pass it costs none.
- **Lines and flares in the chain of gains** would have let branches inherit them. But `invert --gains` and exports would then take a user's line out of the data.
- **Restoring a flare as a point**, with no artefacts, would lower the error far below what true gains give. But an east-west array sees a flare only as a stripe, so the point would be drawn at a guessed place, and the residual would no longer be the data less the model. It was [adopted later](restored-transients.md), for those that can be placed.

## What failed on the way

| what happened | cause | remedy |
|---|---|---|
| Five of the first six skies that were examined had false flares | in one dump, steady sources on a fan beam add up like one | steady points are fitted first, without the loud bins |
| False lines of 4 and 19 Jy | a spectrum of six terms ran wild in the ignored channels | those are given the mean flux, and the raw data must show a transient too |
| With a true line in the model, the phases swung by 70 to 180 degrees (seeds 700018, 700136) | one channel ruled the sums, so any delay fitted | a line's channels have no say in a refinement |
| Up to 12 aliases of one source | grating lobes of a few dumps cross | the highest peak goes first, and each quarter of the time must see a source |
| A grating lobe of diffuse emission passed even that, on four dumps (310076) | points do not describe that sky | a finding must be 4 times the highest peak that is left. On sparse arrays, 2 false findings had 1.8 and 2.0, and about 50 true ones had 9.7 or more |
| Random phases gave three false sources, and gains gathered a real one on them | speckles are far from Gaussian | findings are dropped if their phases are over 67 degrees, or 34 with a `--model` |
| Steady errors pushed corner sources over the edge, and the sky then stayed 0.013 radians out of place, against 0.0016 | the survey's solve centres it only roughly | if the second survey finds nothing, all its steps are discarded |

An independent review found one more. In a solve, the rings that a wrong spectrum leaves around a corner source gave three false sources outside, and a true one's flux was then 5% off.
The test for a remnant took their flux at the band's two edges, where it is highest. It now takes the mean.

**Cost.** Over the first 200 or so cases of a trial, while the survey still had a pass of its own, runs took 5% more processor time and 2% more reads than before.
Six skies of the guide kept their errors to 0.01 and their fluxes to 0.1%.

**Changed tests.**

- Seed 50251, an east-west array with a flare, now keeps its true gains. Its fluxes are 20% off where they were 34%, but its error is 39.1 sigmas where cleaning alone has 32.1 and the true gains 39.0. It is now held against the true gains, and its fluxes against cleaning alone. That is weaker in the rms, and stricter in the fluxes.
- Two tests of branches needed parents whose search had found aliases. One now gives a parent such figures. The other checks what the judge is told, beside a new test of that rule.
- The stepped workflows' default image of outliers is now a tenth of the noise, since one as loud as the noise is interference, which a run without gains now leaves out.

## A jet passed for a flare

An independent review put a bright, straight jet before 12 antennas in an east-west line. They see it only while they look along it, and in one dump a fan beam cannot tell it from a point.
The survey took it for a flare, and the error was 7.1 sigmas where `111f88ec` had 2.4. But steady sky within the image changes little in half a uv cell, so samples of other times beside the run's see it too (`transients._flux_beside`).
Two jets had 2.1 and 2.2 times the point's flux there, and the lines and flares of nine seeds at most 0.02. The error was then 3.0, and a later run of the test's jet gave 2.43, beside 2.38 at `111f88ec`. This came after the trial of seeds from 800000.
The test is `test_a_jet_that_an_east_west_array_sees_only_briefly_is_no_flare`.

## What is found, and when

Gains absorb any sky that the model lacks. So the pass that makes the dirty image also searches a sample of the data
for sky that no pixel can hold. If it finds any, the first gains are solved against its points. The step's manifest lists them, as `surveyed`.

| it finds | if | the run then |
|---|---|---|
| a source beyond the edge, in a square 8.4 times as wide as the image, or of 1 radian | all times and baselines see it, and it has a fifth of the brightest flux. Later solves find fainter ones | subtracts it, with gains of its own, and restores whatever of it reaches into the image |
| an unresolved point between the last two pixels, or under a quarter of a pixel beyond them | it is as bright, lies [surely on no pixel](points-on-the-edge.md), and there is no starting model | does the same, so the model lacks it and `--gains` subtracts it |
| a spectral line or a flare | one point explains a run of loud channels or times | subtracts it in every pass. The restored image and the catalogue have it as a point, with its mean flux by the imaging weights. The model and the gains lack it, so `--subtract`, `--gains` and exports leave it whole in the data |
| a fainter flare, with 6 to 20 antennas, or up to 40 on a line | [a fit](flares-on-few-antennas.md) of up to 32 compact sources and every dump's gains needs it by 8 sigmas, and it explains its dumps | does the same, with the flux of that fit. The fit takes a few seconds of one core |
| any other faint flare, by one more read during the cycles | in a sample of the residuals one peak has 8 sigmas, no factor on the whole sky explains it, no fall shows that a source has only moved, and no known flare shines at that time. Beside a known line or flare it looks only between cycles | does the same. Each solve measures it again, and the last cycle goes on until five have and it has stopped growing |
| such a flare on an east-west array | it also has 32 baselines or more, and other times show that it is no steady jet | does the same, and cleans the faintest sources again if the model may hold a part of it. The image usually has it as a short strip |
| a flare of a source that has gains of its own, in all the data of each solve | it rises, and outshines the other sources by 8 times its noise and its usual scatter, in a run of at least 8 intervals | keeps it out of the gains, and does the same |
| fainter lines, of any shape or sign | in a solve's sample, the image of one of 8 to 64 bins of channels has a peak of 8 sigmas that the pixel's smooth spectrum lacks | cleans on without those channels at the end, if it may read the data twice more. `--subtract` takes that product, `continuum`. The image, the model, predicts and exports keep the lines' mean flux |
| such lines in data that are over twice the sample | the last solve leaves clearly more power in some bins, away from the band's ends. One more read shows a peak of 8 sigmas in their image, and another shows that the channels beside them lack it | does the same |
