# The viewer misnumbered a rectangle's pixels, and rounded fine positions

Scripts: `page-misnumbers-a-rectangle`, `page-rounds-vlbi-positions`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** In an image of 256 by 128, every row's number was 64 more than in its FITS file, and rows outside it were shown. At 0.2 mas, a position was up to 43 pixels from the pixel's own.

**Cause.** Only the plot of a spectrum knew that a rectangle is stored as the square around it. Positions were always rounded to 10 mas.

**Fix.** `wcs.js` has the one rule for a rectangle's window, which the picture, the cursor, the facts and the plot all use. A position has enough decimals for a tenth of a pixel. The first script points at a row outside the image, where nothing is now shown, so it can no longer set its case up. An independent review found that honest, and six points inside the image right.

**Test.** `tests/service/test_page.py::test_a_rectangle_of_fine_pixels_is_numbered_and_placed_as_in_its_file`

**Cost.** None.
