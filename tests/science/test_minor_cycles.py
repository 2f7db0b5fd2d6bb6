from dataclasses import replace

import numpy as np

from skyfacet.science.deconvolution import Cleaning, Ending, MinorCycleLimits
from skyfacet.science.deconvolution.minor_cycles import BoxImages, CleaningBox

SIDE = 64
PSF = np.exp(-np.sum((np.mgrid[:SIDE, :SIDE] - SIDE // 2) ** 2, axis=0) / 8).astype(np.float32)
ORDERS = MinorCycleLimits(
    noise=1e-4, peak=1, threshold=1e-3, mask_level=0, iterations=10_000, last=False
)
AFRESH = Cleaning(afresh=True, negative=False)


def blurred() -> BoxImages:
    """The sky is 1 Jy at (20, 40), and the model has a fifth of that in the next pixel."""
    model = np.zeros_like(PSF)
    model[20, 40:42] = 0.8, 0.2
    here, beside = (np.roll(PSF, (-12, shift), axis=(0, 1)) for shift in (8, 9))
    box = CleaningBox.around((slice(0, SIDE), slice(0, SIDE)), SIDE)
    return BoxImages(box, 0.2 * (here - beside), model, None, beam=4.7)


def test_cleaning_afresh_takes_a_wrong_component_out_of_the_model():
    scene = blurred()
    model = scene.model + scene.clean(PSF, AFRESH, ORDERS)[0]
    assert np.argwhere(model).tolist() == [[20, 40]]
    assert abs(model[20, 40] - 1) <= ORDERS.threshold


def test_the_old_model_stays_if_the_iterations_run_out():
    change, _, ending = blurred().clean(PSF, AFRESH, replace(ORDERS, iterations=5))
    assert ending is Ending.OUT_OF_ITERATIONS and not change.any()
