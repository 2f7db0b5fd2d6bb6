# A dirty cube stood for its first plane

Script: `dirty-cube-as-a-model-is-its-first-plane`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** `predict --model RUN --to-ms` of a dirty cube whose first plane was flagged wrote zeros in every channel.

**Cause.** The product `image` of a cube that has no mean is its first plane, and only cleaned cubes and snapshots were refused.

**Fix.** A run of several planes is an image only if it has their mean. Any other is refused as a model or a mask, since no one image stands for it.

**Test.** `tests/cubes/test_own_models.py::test_a_dirty_cube_without_a_mean_stands_for_no_one_image`

**Cost.** None.
