# Light curves were left in the wrong jobs and exports

Scripts: none. State: fixed.

Found by: an independent review of commit 8cf52825. All four came with [the fix for variable sources](gains-flatten-a-variable-source.md), and no release had them.

| how it showed | cause | fix |
|---|---|---|
| A source had 4 Jy on one night and 2 on the next. After a joint self-calibration, each night's image had 3 | "All the times" was read from the job's options | The job's dumps are compared with the intervals that were solved |
| After `selfcal --interval`, a job that repeated that selection had 1.6 times the run's residual | the same | the same |
| An image of some dumps showed an excess of 0.71 Jy, and its exported residual had 0.003 | An export always took the gains as they were solved | A job's provenance says whether it left the curves in, and its export does the same |
| With the gains of 61a1122a, steady sources varied by up to 19% | Every self-calibration's directions were taken to hold light curves. Those only undo what its common gains took | A chain of gains says whether it has them |

**What an export should hold.** No one column can both keep a source's changes and give an image without their artefacts. So every export is the run's own.
At first a self-calibration's corrected data kept the changes, which [broke a promise](corrected-data-do-not-give-the-runs-image.md). The H5parm needed no change: its direction for the whole field has no light curve, and a source's own direction must give that source from the run's model.

**Test.** `tests/client/test_light_curves.py`
