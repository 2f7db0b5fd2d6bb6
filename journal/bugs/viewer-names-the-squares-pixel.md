# The viewer's chart named the wrong pixel of a rectangle

State: fixed.

Found by: an independent review of commit 234499e2.

**How it showed.** The readout said "265, 184", and the chart "Spectrum of pixel 265, 334". The values were right.

**Cause.** The caption counted the pixels of the square around the image.

**Fix.** It names the pixel that it asks for.

**Test.** `tests/cubes/test_spectrum.py::test_the_viewer_names_a_rectangles_pixel_as_its_files_do`
