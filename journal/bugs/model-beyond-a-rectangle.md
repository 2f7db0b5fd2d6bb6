# A model's source beyond a rectangle cost a self-calibration its gains

Script: `list-beyond-a-rectangle`. State: fixed.

Found by: an independent review of commit 234499e2. 61a1122a kept the gains.

**How it showed.** `selfcal --height --model` was given the true sky, of which one source lay beyond the rectangle and within its square. The run dropped its gains for having invented a source, and its residual was 1.46 times the thermal noise.
After `invert --continue` of that model, the catalogue had a row off the image.

**Cause.** Cleaning alone subtracts such a source as one outside, while the calibrated model keeps it. The two images were compared, and sources were listed, over the whole square.

**Fix.** Both now keep to the rectangle. The script's residual is 0.90 times the thermal noise.

**Test.** `tests/science/test_beyond_a_rectangle.py`
