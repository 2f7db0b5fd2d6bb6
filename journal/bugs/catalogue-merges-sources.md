# The catalogue merged sources that lay behind diffuse emission, or whose wings overlapped

Scripts: `science/catalogue-merges-sources`. State: fixed, but for a limit that has no fix.

Found by: the independent review of commit 30df955.

**How it showed.** Of 16 points of 15 to 45 sigma behind a faint halo, the catalogue had 4. The others' flux went to the halo's row. An independent review then found that bright sources whose wings overlap shared their flux wrongly, or left those wings as a third row.

**Cause.** Components that touch were one source, and a halo's touch everything. Only cores above 50 sigma were split off. Cutting a source out along a circle or a valley cannot share pixels that belong to two.

**Fix.** An island with a peak of 50 sigma is first fitted with one elliptical profile for each of its peaks, and a wide one for a background if that helps. A profile's wings may be anything from an exponential disc's to steeper than a Gaussian's. If the fit explains every pixel, the island's flux is shared by it. These are 100 drawn groups of each kind, of 200 to 20,000 sigma, in which every source has a peak of its own:

| group | with a spurious row, before and now | with a flux over 10% wrong, before and now | worst flux now |
|---|---|---|---|
| pairs of Gaussians and points | 26, 0 | 25, 0 | under 0.1% |
| 3 to 6 of those | 65, 0 | 77, 0 | under 0.1% |
| 2 to 4 of those on a halo | 7, 0 | 46, 0 | 3% |
| 2 to 4 exponential discs and points | 88, 1 | 92, 2 | 28% |
| 2 to 4 flat discs and points | 32, 1 | 29, 0 | 8% |
| one exponential disc or point | 40, 0 | 54, 0 | 7% |

Errors leave out the first 4 sigma. In 80 random skies that were really cleaned, the fit made 17 of 405 sources better by over 10% of their flux, and one worse.

In any other island, each peak that stands 5 sigma above its surroundings, and falls to a level background all round, is first taken from its island. Its flux is that of its components less the background, which rings around it measure. This does not rely on the halo being smooth in the model, so it serves for Hogbom's CLEAN too. What remains is listed as before, except that noise no longer makes cores at the 50 sigma level.

| field | rows before | rows now |
|---|---|---|
| the script's 16 points and halo | 5 | 17, each at a true source |
| the same, with Hogbom's CLEAN | 10 | 17, each at a true source |
| 16 points of 8 to 800 sigma, and a halo of 6 Jy | 14, of which 6 were at no source | 17, each at a true source |
| the same, with Hogbom's CLEAN | 11, of which 4 were at no source | 15, each at a true source |
| those points alone | 16 | 16 |
| 6 Gaussians of 3 to 20 pixels, and 2 points | 8 | 8 |
| M87, with the VLBA | 2, with the core 17 pixels from its peak | 5: the core at its peak, and parts of the jet |
| the ring of HD 142527, with ALMA | 2 | 1 |

**Test.** `tests/science/test_restoring.py::test_sources_behind_a_halo_are_listed_apart_from_it`, `::test_a_smooth_source_is_not_broken_up`, `::test_a_resolved_source_takes_no_flux_from_its_neighbour`, `::test_two_bright_sources_whose_wings_overlap_are_two_rows`, `::test_each_source_of_a_tight_group_has_its_own_flux`

**Cost.** A fit takes 0.01 to 0.07 s for each group, and took 0.7 s for M87's jet, which it does not explain.

**Large islands.** The fit was dense, and so was given up beyond 12 peaks. The first try fitted groups of four peaks with their neighbours, each on
its own Voronoi cells. It left 7 of 16 islands unfitted, because wings from outside a group were missing, and took 0.2 s a source. Now each profile is cut off at 12
half widths, which makes one fit of the whole island sparse. On 16 drawn islands of 16 to 49 sources, the worst flux of a Gaussian was 0.2% wrong, and that of a disc 10.4%
(1 of 496 was over 10%). At 111f88ec most were wrong, by up to 114 times. An island takes 0.06 to 1.1 s. With no limit on peaks, an island of 449 artefacts in an uncalibrated image took minutes, so one of over 100 was not fitted. Every row now says whether it is `blended`, and gives its `island_flux`.

**The limit.** An image holds only the sum of its sources. Where two overlap, moving light from one to the other changes no pixel, so only an assumed shape can share it. Sources that have no such shape are still cut apart along circles and valleys. `test_overlapping_sources_of_no_regular_shape_have_their_own_fluxes` is expected to fail.

**Review.** An independent review drew 180 groups of three points or Gaussians under beams up to four times as long as they were wide. None had a spurious row and one had a flux over 10% wrong, where 45 and 42 had before. A box of 768 pixels with 600 resolved sources took 3.3 s in place of 0.4 s, and one with 1,500 points took 0.5 s. The test of two overlapping sources is stricter than it was, since it checks both fluxes.

**Review of large islands.** An independent review drew square lattices of equal Gaussians, 8 to 13 pixels apart. With 4 or 9, each had its row, and none was over 1.1% too bright. With 121, every row was marked as blended and had its island's flux to 0.1%.
But such an island had as few as 20 rows, and one held up to 113 sources' flux. `island_flux` is summed within one cleaning box and its margin, as the guide now says.

**Islands of over 100 peaks** are now fitted in overlapping parts of 48, of which the middle 12 are kept. The fit ends as soon as a profile leaves its peak.
In four drawn islands of 144 sources, the worst flux had been 100 to 660% wrong. It is 0.2% for Gaussians and 5.4% for discs, and an island takes 2 to 10 s in place of 0.25.
The test is `test_an_island_with_too_many_peaks_for_one_fit_is_fitted_in_parts`.

**Lattices and larger islands.** Each part was fitted as though the sources around it were not there, so in a tight crowd its profiles spread to hold their light, and the fit was given up. A part is now fitted to what all the other profiles leave, in two sweeps, from first guesses that are no wider than the gaps between the peaks.
The limit of 2^21 pixels now holds for each hundred peaks, and for the whole island only after each fitted profile has been cut to where it has light.

| drawn Gaussians, under a beam of 5 pixels | rows before | rows now | worst flux now |
|---|---|---|---|
| 121, of 4 pixels, 8 apart | 20 | 121 | 4.2% |
| the same, 10 apart | 34 | 121 | 0.1% |
| 121, of 6 pixels, 10 apart | 15 | 121 | 1.0% |
| 441, of 7 pixels, about 15 apart | 393, one with 245 times its flux | 441 | 0.1% |

The tests are the second case of that above, and `test_so_is_one_with_too_many_pixels_for_one_fit`. An island of 121 takes 5 to 12 s in place of 3 to 9, and that of 441 takes 21 s in place of 7.

**Crowds on a plateau.** The wings of exponential discs, 6 pixels wide and 10 apart, add up to a plateau from which no peak falls to half. So their first guesses and windows were as wide as the island.
Among over 12 peaks, both now follow from a half width of at most half the way to the next peak.

| discs | rows before | worst flux before | rows now | worst flux now |
|---|---|---|---|---|
| 36 | 36 | 126% | 36 | 8.0% |
| 64 | 1 | | 64 | 8.5% |
| 100 | 1 | | 100 | 8.6% |
| 121 | 1 | | 121 | 16% |

The last takes about 30 s, and the others take a quarter of the time that they did. The test is `test_a_lattice_of_discs_whose_wings_make_a_plateau_is_fitted`.
