"""Multiscale minor cycles on one band by radler, which is WSClean's deconvolution.

They are a hundred times as slow as those of `clark`, but find an extended source's flux better
under high sidelobes. See journal/fast-minor-cycles.md.
"""

from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.deconvolution import Cleaning, MinorCycleLimits

_WIDEST = 256  # pixels, as a box's margin is
_PADDING = 2.0  # with radler's 1.1, the wings of a smoothed PSF wrap round, and cleaning diverges


def multiscale_by_radler(
    residual: NDArray[np.float32],
    mask: NDArray[np.bool_] | None,
    psf: NDArray[np.float32],
    beam: float,
    cleaning: Cleaning,
    orders: MinorCycleLimits,
) -> tuple[NDArray[np.float32], int]:
    """Return the components, and the number of iterations, as `hogbom` does.

    `beam` is the restoring beam's width, in pixels.
    radler wants a PSF of the image's size, so the box is padded to the PSF's, and masked.
    """
    import radler
    from astropy.io import fits

    side, (height, width) = len(psf), residual.shape
    allowed, padded, found = np.zeros((side, side), bool), np.zeros_like(psf), np.zeros_like(psf)
    allowed[:height, :width], padded[:height, :width] = (
        True if mask is None else mask,
        residual,
    )
    settings = radler.Settings()
    settings.trimmed_image_width = settings.trimmed_image_height = side
    settings.pixel_scale.x = settings.pixel_scale.y = pixel = 1e-6  # only beam / pixel matters
    settings.thread_count = 1
    settings.minor_iteration_count = orders.iterations
    settings.minor_loop_gain = cleaning.gain
    settings.absolute_threshold = orders.threshold
    settings.allow_negative_components = cleaning.negative
    settings.algorithm_type = radler.AlgorithmType.multiscale
    settings.multiscale.scale_list = _multiscale_sizes(beam, side)
    settings.multiscale.convolution_padding = _PADDING
    with TemporaryDirectory() as scratch:
        if not allowed.all():  # it takes a mask only as a file
            settings.fits_mask = str(Path(scratch, "mask.fits"))
            axes = {"CTYPE1": "RA---SIN", "CTYPE2": "DEC--SIN", "CDELT1": -1e-4, "CDELT2": 1e-4}
            axes |= {"CRVAL1": 0.0, "CRVAL2": 0.0, "CRPIX1": 1.0, "CRPIX2": 1.0}
            fits.writeto(settings.fits_mask, allowed.astype(np.uint8), fits.Header(axes))
        cleaner = radler.Radler(settings, psf, padded, found, beam * pixel)
        cleaner.perform(0)
    return found[:height, :width], cleaner.iteration_number


def _multiscale_sizes(beam: float, side: int) -> list[float]:
    """Choose the scales of multiscale CLEAN, in pixels.

    They are a point, then four beams and its doublings, for as long as a margin can hold them.
    """
    scales = 4 * max(beam, 1) * 2.0 ** np.arange(10)
    return [0.0, *scales[scales <= min(_WIDEST, side / 2)].tolist()]
