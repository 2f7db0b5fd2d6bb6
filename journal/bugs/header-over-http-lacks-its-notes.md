# A plane's header over HTTP did not say that it had no data

Scripts: none. State: fixed.

Found by: reading, while [the export](blank-plane-exported-as-empty-sky.md) and [the borders](channels-take-the-next-planes-model.md) of such planes were mended.

**How it showed.** A file that was put together from `fits-header` and the tiles lacked both notes. So the model of a plane without data passed for an empty sky.

**Cause.** The client and the API each made their own label for an image. Comparing them showed three more differences:

- The client wrote NaN for a cube's planes without data, and `cube-frame` did not say which those were.
- The client refused a cube whose run had fitted no beams, and `cube-frame` did not.
- The command gave a cleaned run's model the restoring beam. `Client.export_image` and the API did not.

**Fix.** `api/labels.py` makes every label of a run's image or cube, for both. `cube-frame` has `blank_planes`.
Sending the label with each manifest was the other way. It would have repeated the run's settings in the thousands of manifests of a cube.

**Test.** In `tests/cubes/test_own_models.py`: `test_the_api_gives_the_header_that_an_export_writes` and `test_the_frame_of_a_cube_lists_the_plane_without_data`.
