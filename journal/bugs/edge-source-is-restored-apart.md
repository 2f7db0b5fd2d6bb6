# A refracted source at the edge was split, and one part was restored a pixel away

State: fixed. The catalogue still lacks a part that lies over half a pixel beyond the image. Found by: an independent tester, who traced [the artefact of 166 sigmas](../selfcal-behind-a-screen-on-32-machines.md) to it on a smaller sky.

**How it showed.** An ionosphere moved a point of 0.969 Jy from the corner's pixel to 0.23 pixels beyond it. That pixel had 0.88 Jy/beam, for at least 0.93.

**Cause.** The model cannot hold such a point, so a search took a fifth of it for a source outside, and placed that a pixel out. A source outside keeps its listed place, and its own phases make up for any error in it. So the residual was right, but restoring drew the source at its listed place.

**Fix.** Each solve fits a shift of the sky to the own phases of each source outside, and stores it as `displacement`. Restoring draws the source there, and the pixel has 0.94. The same holds for any source outside that the search has misplaced, or that centring has moved.
The split itself stays, since the second point subtracts what the model's pixels cannot.

**Test.** `test_a_source_outside_is_restored_where_its_gains_put_it`, in `tests/science/test_sources_outside.py`.

**Cost.** Two numbers for each direction. Earlier gains have none, and restore as they did.
