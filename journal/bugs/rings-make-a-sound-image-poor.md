# Behind an ionosphere, images that met every aim were called poor

State: the verdict is fixed, and the rings remain. Found by: an independent tester.

**How it showed.** Three runs of `dishes` on 600 antennas at 10 degrees met every aim, and were poor for their negative peaks. So were three of three with 200 or 300 antennas and 512 pixels, on seeds 41231 to 41233.

**Cause.** Those three had 8, 13 and 8 troughs of 6 to 17 sigma. All were two to four beams from one of the two brightest sources, and at most 0.08% of its peak. The images had 1.01 to 1.03 times the noise, and bright fluxes within 1.1%.
The verdict took each trough for a fault of its own, and held their number against that of the sources. So two faint rings made a sparse field poor.

**Fix.** Restoring also counts the troughs that are under 0.3% of a peak within six beams. Those can make an image doubtful, as before, since a ring may hold false sources. They no longer make it poor.
`benchmarks.real_skies` now lets each bright point be refracted, if its sky has an ionosphere.

**Test.** `test_a_faint_ring_about_a_bright_source_makes_no_image_poor`, in `tests/test_quality.py`.

**Cost.** One maximum filter for each box that has a trough.

**What is left.** On a larger sky the rings were [the ripples of points between pixels](edge-point-rings-when-restored.md), which the ionosphere had left too unlike points to be redrawn. It was not traced why the faint fluxes of two of these skies were 4 and 5% low, where the aim is 10%. A run of an earlier release lacks the new count, and so keeps its verdict.
