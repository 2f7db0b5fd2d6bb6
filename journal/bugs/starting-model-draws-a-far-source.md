# With a starting model, the gains can move a far source onto the model's brightest

Scripts: none. State: open.

**How it showed.** Data with no errors had a source of 20 Jy far outside the image. With a true `--model` of the image, its source of 1 Jy became 19.6 Jy, and the others vanished. The run warned only that its residual was 3 times the noise.

**Cause.** A user's model is trusted to say where the sky lies, so any phases are accepted, and the sources are not compared with those of cleaning alone.

**Fix.** None yet. A test of whether a shift explains the delays was tried, but the gains follow such large delays only in part, and it caught neither of two cases. Refusing all random phases with large delays would refuse raw data with clock errors, which is what `--model` is for.

**Test.** As an expected failure, `tests/science/test_no_harm.py::test_a_starting_model_does_not_draw_a_far_source_into_the_image`

**Cost.** None.
