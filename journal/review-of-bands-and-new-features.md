# A review of the shifted bands, the shorter schedule and the new features

An independent review held 12dd91a10 against direct sums and against 31a3362e3, on new seeds. It found no miss of the accuracy, and two bugs, which are fixed:
[a late comparison passed the limit on reads](bugs/a-late-comparison-passes-the-limit-on-reads.md), and [a dead direction took away all gains](bugs/a-dead-direction-takes-away-all-gains.md).

## Accuracy

| trial | cases | worst error |
|---|---|---|
| `benchmarks.fuzz`, from seed 88300000 | 500, of which 9 warned | 0.32 of the accuracy |
| the same with 16 to 144 facets, up to 70 degrees and 150 turns of w, and sources on facets' corners | 785, of which at least 92 had twelve taps. 5 more warned | 3.3e-7 |
| a predict of a listed model and an invert, on two nodes with packing forced on, with 4 to 64 facets and up to 1,600 pixels | 82 | 3.2e-7 |
| `benchmarks.fuzz_cancelling`, from seed 88400000 | 48 | no miss |

No case had real links between machines, or a packed model that was dense.

## The diffuse flux of seed 9415

[The journal](fewer-passes.md#other-skies) does not give all of that sky's options, so its -11% **was neither reproduced nor explained**. These skies also have 900 antennas and one dump. A cell has the error of the diffuse flux, in percent.

| seed | channels, pixels | 31a3362e3 | 12dd91a10 |
|---|---|---|---|
| 9415 | 48, 512 | -0.7 | -0.9 |
| 9415 | 96, 512 | +0.8 | +0.8 |
| 9415 and 88101 | 32, 512 | +2.4, +0.5 | +2.3, +0.5 |
| 9415 and 88201 to 88205, with a dynamic range of 3,000 | 64, 384 | +0.4, -1.1, +1.9, +1.9, +0.3, +0.9 | +0.2, -2.6, +1.9, +2.1, +0.5, +1.2 |

The ten pairs differ by 0.1 points on average, and by 1.5 at most. So they show no general loss, and the schedule was left as it is. A rare loss is not ruled out.

## The new features

- **H5parms.** Tables with their directions, antennas or feeds in another order are within 1.7e-7. Directions with no place, the same place or places in degrees are refused in one sentence, as are a cut file and another day's.
- **Adding nights**, with gains, with none, in another band or to a self-calibration, gave the exact residual to 3e-10 Jy. Where the night's run rejects outliers, so does the deep image. About 20 mistaken commands were refused.
- **The verdict.** An uncalibrated night made a deep image poor, and `--strict` made `wait` and `export` exit with 3.
- **The catalogue.** 112 sources in pairs have their true widths to 1.2%, where 31a3362e3 had 21 to 39% too much.
- **Flares.** Six faint ones on bright sources have their fluxes to 3.1%.
