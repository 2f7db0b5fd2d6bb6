# A self-calibration from a model lost its gains beside a point at the edge

State: fixed.

Found by: an independent review of commit 234499e2, as a lead. It repeated at three places of three, and at 61a1122a.

**How it showed.** A self-calibration took a 3 Jy point between the image's last pixels as an outside source, and ended at 0.98 times the thermal noise. A second one with `--model` of the first gave up its gains, with a warning, and ended at 4.4 times.

**Cause.** With any given model, the survey left such points alone, on the guess that the model had them. This one did not, so the first gains were solved against two fifths of the sky.

**Fix.** The survey reads the model about each such point, and leaves the point alone only if over 3% of its flux is there, or if the model also lists sources. The second runs now end at 0.97 to 0.98 times the noise.

**Test.** `tests/science/test_given_edge_point.py`

**Cost.** A survey may read a tile of the model.
