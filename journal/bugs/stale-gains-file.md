# An earlier run's gains and images were left beside a new image

Scripts: `files/stale-gains-file`, `science/stale-gains-file`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A second `selfcal -o sky.fits` that kept no gains left the first run's `sky-gains.h5`,
`sky-alpha.fits` and sub-bands, and said nothing.

**Cause.** A run wrote only the files that it had.

**Fix.** Images, H5parms, plots and regions carry the id of their run. Once the new files are written, those of the run
that was replaced are moved to a folder such as `skyfacet-earlier-1`, unless they are inputs. Any other file with a side file's name is left and named. That
includes source lists, Zarr, and gains from before this fix, none of which has such a mark.

**Test.** `tests/cli/test_side_files.py::test_only_the_replaced_runs_own_files_are_moved_away`,
`test_side_files_that_their_owner_has_edited_are_never_lost`

**Cost.** An H5parm has the attribute `skyfacet_run`, and a PNG a description. Moved files keep their room.

**Review.** The first fix deleted those files. An independent review showed that an image which its owner had edited in place kept
its mark, and was lost. An H5parm has the same weakness. Nothing is deleted now. A second review found `test_only_the_replaced_runs_own_files_are_moved_away` as strict as the test that it replaced: the same files must be gone
from beside the image.
