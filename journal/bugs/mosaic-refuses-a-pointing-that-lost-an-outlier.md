# A mosaic refused runs that do show one sky

Script: `mosaic-refuses-a-pointing-that-lost-an-outlier`. State: fixed.

Found by: an independent review of the fixes to commit 61a1122a.

**How it showed.** Two pointings were refused since one had a source subtracted, far outside both images. 61a1122a joined them rightly. Q and U that CASA had turned could not be joined with data that needed `--parang`.

**Cause.** [The guards](mosaic-joins-unlike-runs.md) compared options, and not what those did to the shared sky.

**Fix.** A run with `--subtract` is refused beside one without only if its model has flux within both images and the mosaic. A run without `--parang` is refused beside one with it only if its feeds are recorded to turn on the sky. Otherwise it is taken to be in the sky's frame, with a warning, since the record does not say why it cannot be turned. If the model or the observation has been deleted, nothing can be checked and the refusal stands.

**Test.** In `tests/mosaics/test_points.py`, `test_a_source_that_only_one_run_images_may_be_subtracted_from_it_alone` and `test_data_that_were_turned_elsewhere_are_joined_with_those_that_need_parang`.

**Cost.** For such a mosaic the service reads the model's tiles where the runs overlap. Two runs that both subtract are still taken to have lost the same sources.
