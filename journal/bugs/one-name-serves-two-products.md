# One name served a product's earlier bytes, and later its new ones

Scripts: none. State: fixed.

Found by: an independent review of an upgrade from 61a1122a. The last three cases were found by reading.

**How it showed.**

1. A run began again, and listed only `earlier-dirty`. But a request for `dirty` got that image, and later the new one.
2. If it began again once more, `earlier-dirty` passed to the newer image.
3. The page's viewer, and an image that Python had opened lazily, went on fetching small tiles by name. So they could mix the two images.
4. A cube's `MFS-image` could be read while the run was still judging it. If it had missed 1e-6, it was then made again under that name.

**Cause.** The old name was kept as an alias on purpose, and abandoned steps were named from the newest back. Small tiles have no checksum in the manifest. A mean was readable as soon as it had a receipt, as a plane is.

**Fix.** The alias is gone, for gains too. The first abandoned product keeps `earlier-NAME`, and the next is `earlier-2-NAME`.
A reader of small tiles gives the digest of the image that it opened, and is refused if that has been made anew. No mean is served before its run has ended.
Branches, mosaics and other users of a run were not affected: they take only its present steps, by their checksums.

**Test.** In `tests/state/test_beginning_again.py`: `test_no_route_serves_a_product_by_its_old_name_until_it_is_made_again` and `test_it_begins_again_once_for_each_upgrade`.
Also `tests/service/test_viewer.py::test_an_open_image_takes_no_pixels_of_one_that_is_made_anew`, and `tests/simulation/test_means.py`.

**Cost.** A script must say `earlier-NAME` for such a product.

**What stays.** A `dirty` that was read before the upgrade is `earlier-dirty` after it, and the run then makes a new `dirty`, as [the promises](../../docs/promises.md) say. A status counts those `beginnings`.
