# One page of limits

## The problem

Two rounds of fixes went on flares and transmitters on tiny arrays, and half of the later finds were those fixes' own regressions. Every case that remained was listed as a bug,
in a README of which 1,192 words were known issues. Each had an expected failure, which passes however much worse its case becomes.

## The choice

An independent review measured those cases with up to 520 antennas, and beside WSClean and DP3 on the smallest array. Most errors shrink with the array, and the usual tools share them.
So they get no more detectors or thresholds, and stand on [one page](../docs/limits.md) with what a user can do.

Where a case has a figure, its expected failure is now a plain test with a bound about 10 to 25% above that figure. Running both releases showed what the expected failures had hidden:
after the fixes for crowded skies, the sparse array 909196 went from 3.2 to 4.2 sigmas, and an extended variable from keeping 0.87 of its change to 0.92. The others moved by under 10%.
A case that only passes or fails, such as a flare that is not found, cannot get worse, and keeps its expected failure.

## The longer list that the guide had

- **Errors of phase can leave the sky where cleaning alone puts it**, which may be a tenth of a beam out with ten antennas and steady errors of 30 degrees. In each dump a shift is exactly a set of antenna phases. The run finds it from a wide band, a `--model`, or [a track of some hours](steady-errors.md). With over 16,384 antennas times solution intervals, the track needs one more solve to do so.
- **One dump of an east-west array places a flare only on a strip.** It stays subtracted, and the run says so. The restored image has the whole strip, [about as bright as cleaning would make it](flares-on-strips.md) but without its sidelobes. That is no more than the flare's mean, and with few dumps it is much less. The model, the residual and the catalogue lack it. An image of just those times has the true flux.
- **A line or a flare that the survey misses leaves artefacts**, as it does in cleaning alone. So does the part of a resolved one that no point holds.
- **A line or a flare loses the share of its samples that are rejected** as interference.
- **Interference upon a line or a flare stays in the image** if it is under about twice as loud as that source in those channels or dumps.
- **A flare of one dump on about six antennas can be rejected** if it is extended or its gains are wrong. Random phases on so few baselines [fit some place in the image nearly as well](sky-among-outliers.md#what-the-data-cannot-decide). So can one on up to 16, if its phases err by over about 35 degrees. The run then usually warns, and `--outliers 0` keeps it.
- **A burst of one dump on up to about 16 antennas can pass for a flare**, since so few phases may fit some place in the image. That is likeliest with eight or fewer, or if it is no louder than the sky.
- **A transmitter that fills half the band at a few times the sky's flux can spoil the gains of its dumps**, and may then be taken for a flare. The run warns of the noise: flag those times.
- **Beside a bright line, the image's error varies by about 5% by chance**, since cleaning fits the line's artefacts. It may then be [that much above cleaning alone's](known-misses.md#seed-800213), even with the true gains.
- **On an east-west array, a model can absorb a tilt of the phases along it.** Sources may then stay some hundredths of a beam out of place, with a residual at the noise.
- **A bright source beyond the survey is not subtracted.** The run then usually keeps no gains.
- **A limit on reads is a limit on rounds, and a small array gets few.** Near the least limit, a bright sky with extended sources can end well above the noise. A run warns if its limit cut cleaning short, or may have left a flare in the gains.
- **A source with no gains of its own can lose its changes to the common gains** if it outshines the rest of the sky, and over a third of them if not. That is one of several beams, or one beyond `--directions` that the test for changes misses. On under 20 antennas it is also the only bright one, one beside extended emission, or the fainter of two within 24 pixels, as on any east-west array. Its flares are still found.
- **A source with gains of its own has lost 10% of a slow ramp.** The core of a bright jet or halo usually loses 3 to 15% of its changes, and has lost over half on an array with a dense core.
- **An absorption line that is under about 10% deep, or not on the brightest source, can lose about 14% of its depth, and by chance a fifth,** with 32 to 40 antennas whose bandpasses have ripples of 2%. `--line-channels` protects it.
- **Diffuse flux that no baseline measures is inferred from the empty sky around it.** A source that is [too wide to be fitted](../docs/cleaning.md), or touches the image's edge, may lack some.
- **A model of points alone** may have a third too little faint diffuse flux.
- **Only Stokes I is calibrated**, so no solve removes differences between an antenna's two feeds.
- **An ionosphere moves each source by its own mean amount**, which left 45 sigma on a bright one.
- **A source within rounding of a threshold**, such as the least flux of a direction, may fall on either side of it on another cluster.
