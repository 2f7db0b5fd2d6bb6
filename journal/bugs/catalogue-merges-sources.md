# The catalogue merged sources that lay behind diffuse emission

Scripts: `science/catalogue-merges-sources`. State: partly fixed.

**How it showed.** Of 16 points of 15 to 45 sigma behind a faint halo, the catalogue had 4. The others' flux went to the halo's row.

**Cause.** Components that touch were one source, and a halo's touch everything. Only cores above 50 sigma were split off.

**Fix.** Each peak that stands 5 sigma above its surroundings, and falls to a level background all round, is first taken from its island. Its flux is that of its components less the background, which rings around it measure. This does not rely on the halo being smooth in the model, so it serves for Hogbom's CLEAN too. What remains is listed as before, except that noise no longer makes cores at the 50 sigma level.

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

**Test.** `tests/science/test_restoring.py::test_sources_behind_a_halo_are_listed_apart_from_it`, `tests/science/test_restoring.py::test_a_smooth_source_is_not_broken_up`

**Cost.** Listing the sources of these small images took under 0.1 s, which is about three times what it took before.

**Review.** An independent review compared the lists before and after the fix, on drawn models: crowded fields of points, elongated beams, negative sources and pairs. Fields of points gave nearly the same rows as before. It found that a resolved source took flux from a neighbour about three beams away, which was listed with 0.36 to 0.86 of its flux where it had been right before. A source now ends at the valley before such a neighbour: see `test_a_resolved_source_takes_no_flux_from_its_neighbour`. Two faults remain for bright, resolved sources whose wings overlap. The fainter can still lose flux, 40% in the worst case tried, and the wings that both leave can be listed as a third row. `test_two_bright_sources_whose_wings_overlap_are_two_rows` is expected to fail.
