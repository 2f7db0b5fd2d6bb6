# Cleaning failed where the PSF and the box end

Plain cleans of a very bright point on six to twelve antennas ended at up to 88 times the noise. We had blamed [the fit between pixels](between-pixels.md), since turning it off took seed 904217 from 33 to 3.9. That was wrong.
The fit changed the model's flux by 0.2 Jy a round, while Clark's minor cycles swung it by 2 Jy. Errors here are in sigmas, from one plain clean each of `benchmarks.edge_points`'s skies.

## Three causes

1. **The PSF is only as wide as the box.** Components over half that width apart did not see each other. A baseline too short to resolve the field sees them all, so each round took about twice its residual, and the major cycles swung for ever.
2. **The padding around a box filled with rubbish.** It began at 0, and each component's PSF was subtracted from it. A point in a corner left most of its negative there, and Gaussians of 79 Jy were fitted to that, in a sky of 17 Jy. No baseline saw them, so they stayed. A point exactly on a pixel did the same.
3. **No point within seven pixels of the edge was fitted between pixels.** Lopsided kernels had [seemed to fail](points-on-the-edge.md#what-is-left) while the other two causes were there.

| change | 904217 | 904050 | 904200 | 904214 | 904213 |
|---|---|---|---|---|---|
| none | 32.7 | 17.3 | 87.7 | 9.29 | 7.04 |
| no Gaussians | 54.2 | 2.20 | | | |
| the true PSF of twice the width, alone | 0.99 | 30.0 | | | |
| the PSF continued, alone | 1.00 | 20.5 | | | |
| the padding emptied before each sweep, alone | 53.0 | 2.26 | 28.5 | 8.96 | 7.03 |
| both, with only 10 steps of continuing | 1.12 | 2.25 | 244 | 1.03 | 7.01 |
| both, with 30 steps | 0.98 | 2.23 | 2.73 | 1.03 | 7.04 |
| **both, with up to 50, and lopsided kernels** | | | 2.72 | | 1.81 |

A true PSF of twice the width would need a plan of its own, with four times the pixels. The continuation uses only that a PSF's transform is never negative (Papoulis 1975, IEEE Trans. Circuits Syst. 22, 735).

I first continued only PSFs of up to 512 pixels, but seed 904217 on 640 had 11.4. A wide PSF is now continued on a grid of 256 points, which holds the short baselines, so it costs two more large FFTs. That seed then has 0.99 on 640 pixels and 1.01 on 1,024.

Giving radler the continued PSF changed ten narrow-band skies by under 9%, in both directions, so it does not get it. With one spectral term on a wide band it still diverged on seeds 904217 and 904229, at 9.7 and 3.5.

## New seeds

Seeds 906400 to 906435, with points 1.5, 3.3 and 20.5 pixels inside in turn, have 14 skies with up to 20 antennas and joined sub-bands.

| seeds | before | first two changes | all three |
|---|---|---|---|
| 906403 | 6.34 | 2.53 | 1.00 |
| 906418 | 22.5 | 1.61 | 1.61 |
| 906420 | 13.4 | 1.16 | 1.04 |
| 906430 | 7.35 | 1.03 | 0.97 |
| the other ten | 0.87 to 1.40 | 0.93 to 1.39 | 0.93 to 1.39, of the seven near an edge |

A point within two pixels of the edge [can still leave rings](bugs/bright-point-near-the-edge.md).
