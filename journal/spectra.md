# A sky with a spectrum

**The problem.** With flat models, self-calibration of an independent simulation from 0.9 to 1.67 GHz stopped at 3 to 5 times the
thermal noise, and faint sources were lost in the rings of bright ones. A prototype had shown that four polynomial terms leave
0.06 sigma rms, where 16 constant sub-bands leave 0.58. So a pass has to evaluate a polynomial at every channel, and give minor cycles
a residual for each of several sub-bands. This page is about the passes. [Joined minor cycles](joined-cleaning.md) have their own.

## Where the planes go

| option | for | against |
|---|---|---|
| a pass for each sub-band, as `--channels-out` does | it existed | a chunk that straddles an edge is read twice, each pass pays the fixed seconds, and one solve cannot see the whole band |
| each plane of a facet is placed by itself | facets stay large, so subgrids stay narrow | placement, ledgers, checkpoints, progress and the count of chunks all know only facets; cleaning needs a box's planes together |
| **a facet holds all its planes, and facets get smaller** | the coordinator does not change, and one ledger covers every plane | more facets widen every subgrid, and multiply the messages |

Only the last was built, and the choice was by argument. A subgrid got one more field, `image_plane`. Messages, the gridders' logs, replay
and adoption then carried sub-bands with no change. The simulation's first 1,000 faults with the new kinds of run found no violation.

**The first plane of every image is the whole band's.** The viewer, masks, statistics and exports read only that, and so needed no change. It costs one
tile more for each facet. A model's first plane is its mean by the imaging weights and not M0, since the mean is what restores to the whole band's image.
That mean needs the moments of frequency under the weights, so gridders sum six of them for each sub-band, and they travel in the tally.

**Polynomials, not power laws.** A polynomial is linear in the pixels, so each term is an ordinary image that facets can transform. A power law's is not.

## Summing the terms

At first each term was resampled to channels, and NumPy summed them. Now the native loop sums them under each channel's taps, and on long rays
at each step, before the filter. All three ways of gridding a row stay within 5e-7 of the reference, with four dense terms or seven in a corner,
each as large as the first at the band's edge (`tests/transform/test_spectra.py`).

## What a pass costs

A residual with 4 terms and 8 sub-bands, against a flat one, on `wedge`. The aim was 2.5 times. The machine was crowded, so these are CPU times.

| | flat, ns a visibility | with a spectrum | ratio |
|---|---|---|---|
| the first version, through the service, 1,792 pixels, 3.9e8 stored visibilities | 39 | 139 | 3.6 |
| the same code, the transform alone, 4,096 pixels, three units | 23 | 71 | 3.2 |
| with larger units and sums at each step (27f8e87), the transform alone, 4,096 pixels | | | 2.4 |
| 7c7e78d, through the service, 4,096 pixels, 2e9 visibilities generated as they stream; one pair, not checked | 41 | 98 | 2.4 |
| 7c7e78d, through the service, 1,792 pixels, stored and in the page cache; three pairs, errors 7e-8 | 41 | 136 | 3.3 |

`python -m benchmarks.spectra` goes through the service, and `python -m benchmarks.spectral_pass` times the transform alone.

**So the aim is met by the transform and with generated input, and is not shown for stored data.** Generating costs both passes a little more than reading does, so I
expect about 2.7 for the whole `wedge` from a disk, which this machine had no room for. The small one misses by more: its rows have 438 channels, so each
sub-band's ends weigh more, and a pass of 12 s does not repay the fresh memory of six stores.

**My wrong guess** was that the terms would be the cost. The largest part was the planner's: it charged each row nine full geometries, so units fell from
78 to 9 million visibilities, and the towers rose from 2 to 22 ns. A chunk reaches two or three sub-bands, and a further geometry shares its coordinates.
What remains is inherent in the method: each term is taken from its lattice (2.5 to 11 ns), and each sub-band's rays have their own 36 steps at the ends.

## At 65,536 pixels

`karoo` on 500 nodes of 8 gridders, with weights, 4 terms and 8 sub-bands. These are plans: no pass of this size has been run with a spectrum.

| gridder | facet worker | dumps | result |
|---|---|---|---|
| 4 GiB | 8 GiB | 4 | refused, though a flat pass fits |
| 8 GiB | 8 GiB | 4 | refused: 484 facets fit, but their subgrids need gridders of 9 GiB |
| 4 GiB | 32 GiB | 4 | refused: gridders need 4.5 GiB |
| 5 GiB | 24 GiB | 4 | 169 facets, 14.9 GiB on each; 6.5% of the chunks are cut into parts |
| **8 GiB** | **16 GiB** | 4 | 256 facets, 10.1 GiB on each; 1.5% are cut; planned in 8 s |
| 8 GiB | 16 GiB | 32 | 256 facets; 0.8% are cut (before the last change to that rule); planned in 71 s. It expects 40 core-hours of gridding, and 83 of folding planes again |

The first attempt took 150 s to refuse. Three things were wrong.

- Every chunk was charged the subgrid images of all eight sub-bands, so most were cut into parts. It is now charged those that it can reach.
- The planner's groups of chunks mixed frequencies. With a spectrum, each group is now of one block of channels. Footprints hold no frequency, so blocks are
  told apart by their fractional widths. Two blocks with exactly the same width would share a group, and its bound would then be too low by up to 8/3.
- The planner tried 64 facets, then 81, then 100, and took the first that fitted with one w-plane, which would have spent 6,000 core-hours on FFTs. It now starts
  from the first that has room for two.

**The price of smaller facets is real.** With 484 of them a contribution spreads 410 cells to each side of a subgrid of 1,024, and the widest chunk's images may take 660 MiB for each plane.
Placing planes apart would keep 64 facets, and is the design to try if nodes have less than 80 GiB. Planning all 400 TB with a spectrum was not tried: it
must read the coordinates of every chunk that it cuts, and at these rates that would take about an hour.
