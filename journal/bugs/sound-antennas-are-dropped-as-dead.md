# Sound antennas with small gains were dropped as dead

Scripts: review4-sound-antennas-are-dropped-as-dead. State: fixed, but for the case under "Not covered". No release had it.

Found by: an independent review of [the fix for dead antennas](dead-antenna-drowns-an-image.md).

**How it showed.** Seven of 20 antennas had 16 times the electronic gain of the rest, and an ingest dropped 89% of the samples. Twelve dishes were near a null towards a corner, and an image of all directions dropped 85%. Nothing said so.

**Cause.** An amplitude alone cannot tell a dead antenna from one with another scale or beam.

**Fix.** The rule is now about the noise of the corrected samples, as that page describes. Both images are within 2e-7 of a direct sum again, and whatever is dropped is named.

**Considered, and not built.** A median in place of the quartile would drop a sound minority, and keep a dead majority. Asking for a small gain in every direction would let one failed solution drown its facet. A worker cannot judge by its own chunks, since the weights would then depend on how the data are cut.

**Test.** `tests/formats/test_applying.py::test_only_the_antennas_whose_data_are_amplified_noise_are_dead`, `tests/uses/test_regional_gains.py::test_antennas_near_a_null_in_one_direction_are_kept_and_any_that_are_not_are_named`, and `tests/client/test_exports.py::test_a_set_that_was_ingested_with_an_h5parm_is_exported_with_it`.

**Cost.** An ingest whose H5parm has small gains reads every row's time and antennas once more, in one process. That was not timed. A source file's record and an upload's axes gain fields in format 7.

**Not covered.** An image of all directions does not measure the noise of gains under a hundredth of the usual amplitude. So it drops, and names, a sound antenna that has one in one of its directions. Gains that are uploaded over HTTP get the warnings only if their axes list `small` and `dead`.
An ingest gives each antenna one verdict for all its small gains, from a sample of its rows.
