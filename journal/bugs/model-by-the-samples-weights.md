# Under a limit on reads, the model was averaged over the band by the sample's weights

Scripts: `model-by-the-samples-weights`. State: fixed.

Found by: an independent tester of self-calibration.

**How it showed.** With sources of index -2.5, uniform weights and `--max-reads 3`, `-model.fits` was 9.2% brighter than the model that had been subtracted and restored. The restored image was right.

**Cause.** A model's first plane is the mean of its spectrum, by the weights of the residual that its round cleaned. If no round on all the data was made or kept, those were the weights of the thinned sample.

**Fix.** Before such a model is restored, one more round is made on the residual of all the data. It cleans nothing, and so only takes that mean again. The script's two fluxes are now both 5.0669 Jy.

**Test.** `tests/science/test_no_harm.py::test_a_model_from_the_sample_is_averaged_over_the_band_as_the_image_is`

**Cost.** One more step and stored model in those runs, and no read of the data. The workflow has the new field `reweighs_model`, so that runs which earlier versions began keep their steps.

**What is left.** The model is not averaged again if gains flag more samples after its last round on all the data. That has not been measured.
