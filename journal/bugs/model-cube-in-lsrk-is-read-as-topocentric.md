# A model's frame of frequencies was ignored

Script: `model-cube-in-lsrk-is-read-as-topocentric`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A line of 1 Jy was cleaned with `--spectral-frame lsrk`. Subtracting that model from the same data left -0.86 and +0.86 Jy, four channels apart.

**Cause.** Nothing read `SPECSYS`, so the planes were evaluated at the stored frequencies.

**Fix.** A model carries its planes' span and frame, and every run shifts it to each row's time, by the code that aligns a cube. What cannot be shifted is refused. [The design](../models-in-a-frame.md) has the options.

The check that the planes cover the data moved to the service with it. It had judged the whole band, so a cube of selected channels was refused as a model of those very channels.

**Test.** In `tests/cubes/test_frames.py`, `test_a_model_is_predicted_where_its_frame_puts_it_in_every_dump` against casacore, and the three that follow it.

**Cost.** A shifted model is predicted a term at a time, with a factor for each sample. Its speed was not measured.
