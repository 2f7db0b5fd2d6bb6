# Faint flares on east-west arrays

**The problem.** After `--gains` and `--subtract`, such a flare lacked [about three quarters of its flux](flaring-sources.md#east-west-arrays). Each dump sees it as a ridge across the image, and cleaning builds a steady strip there, which the other dumps hardly see.
Of seeds 901000 to 901011, nine lost 64 to 87%. The other three were given to a source that their ridge crossed, and lost 26 to 58%.

The solves' samples showed when the flux goes. The first still had about 95% of it, the second about 55%, and the third about 35%. Once the strip is in the model, no residual tells how much it holds.

## What was chosen

1. **Finding it.** A ridge rules its snapshot's rms, so its contrast hardly passes 8. Its peak is held against those of the other snapshots instead.
2. **Telling it from a jet.** Steady sky changes little within half a uv cell. So the samples of other times beside the flare's must lack it, by two sigmas, at three places along the ridge. Without such samples it is left as steady sky.
3. **Placing it.** Every solve moves it to where the ridges of its dumps cross. A flare that a direction's sums found is taken over in the same way. It is drawn as a short [strip](flares-on-strips.md).
4. **Keeping it out of the model.** The next round cleans no deeper than twice the mean that the last measurement added.
5. **Forgetting.** If cleaning had already gone below the flare's mean, one round only removes the components of under four times that. The next solve then sees the whole flare.
6. **Letting go.** A ridge that falls below 5 sigmas is dropped.

| error of the flux, as each part was added | 901004 | 901006 | 901013 | 901025, on a source |
|---|---|---|---|---|
| before | -71% | -26% | not run | not run |
| 1 to 4 | -24% | -27% | -11% | not run |
| forgetting faint sources, but nothing near bright ones | -2.4% | -2.8% | -1.8% | -18% |
| forgetting faint components wherever they are | -0.7% | -0.4% | -3.2% | +0.5% |

## New seeds

    python -m benchmarks.flare_fluxes 901600 901624 --east-west --hosts none none 0 none 1 3
    python -m benchmarks.flare_fluxes 901630 901636 --east-west --hosts none --antennas 14

| flare | within 7% | the others |
|---|---|---|
| in empty sky | 11 of 12 | -21% |
| on one of the four brightest sources | 7 of 12 | -7.3, -7.6, -12, -14 and -91% |
| in empty sky, with 14 antennas | 4 of 6 | -8.2 and -11% |

The worst, 901618, was never found: the first search could not tell it from its uncleaned source, and by the second, the model and the gains had it all. With eight dumps in eight hours, seed 901028 cannot be shown to be no jet, and loses 95%. [A joint fit](flares-on-few-antennas.md) has since mended both, in skies of few sources.

Seed 902441, with its flare on the third source, also gets a false second flare 31 pixels away. That fit mended it too.

Twelve new jets and the 38 unthinned east-west skies with errors of gain from 901700 to 901999 came to no harm, and none had a false ridge.

## What failed

- Sampling again in the solve after one that saw a possible flare mended only one of six misses.
- Making the model afresh did nothing when the residual was below the threshold. Elsewhere its positive components spoilt a bright source, and the cycle diverged.
- Testing for a jet only at the flare's guessed place took 3 of 11 jets for flares, and doubled one image's error. With three places, none of 13 new jets was taken. One of the old three still is, and is then let go.
- Errors of gain passed for a flare in 2 of 26 random skies. One is now let go. The other had five antennas, so a ridge needs 32 baselines.
- Drawn as points, flares lay up to 7 formal sigmas from the truth, since the model hides most of such an error. The strip allows four times the formal error.
- Denying every direction its common amplitude during the flare gained nothing: the lost flux was in the model.
- The directions' light curves found false flares while the model was shallow. They are not searched beside a ridge.
