"""The spectral index of each bright pixel, from its brightness in several sub-bands."""

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.spectra import IndexCurve

FAINTEST_INDEX = 10.0
"""The least brightness of either sign, in sigmas, at which a pixel gets an index. Over a band of 2
to 1 the error there is about 0.5."""

_ROUNDS = 32  # of which each may step by 1, and a primary beam's rim has indices of -15
_LARGEST_STEP, _SETTLED = 1.0, 1e-5
_DAMPING = 1e-13  # so that a fit which runs off into one sub-band can still be solved
_CURVATURE_RANGES = {"beam": 5.0, "parabola": 1.0}  # priors; a beam's quarter power gives -3.3
_PRECISION = 1e-3  # of a bright pixel, which even a high signal to noise does not better


def spectral_indices(
    brightness: NDArray[np.floating],
    frequencies: NDArray[np.float64],
    shares: NDArray[np.float64],
    reference: float,
    noise: float | NDArray[np.float64],
    curve: IndexCurve = "beam",
) -> NDArray[np.float64]:
    """Fit S = S0 exp(alpha t + beta c(t)), with t = ln(f / reference), and return alpha.

    A primary beam bends a spectrum far more than a source does, so c(t) = (exp(2t) - 1 - 2t) / 2
    has a Gaussian beam's shape. Near the reference it is t^2. A prior holds beta back where the
    data hardly tell it, as if the pixel is faint or the sub-bands lie in two tight groups.
    The fit is by least squares on S itself, since a logarithm would bias faint pixels.

    Args:
        brightness: [band, pixel], Jy/beam, all with one beam. A pixel's mean may be negative.
        frequencies: [band], Hz. There must be two or more.
        shares: [band], each one's share of the weight.
        reference: The frequency in Hz at which the index is wanted.
        noise: Of the whole band's image, Jy/beam, for all pixels or for each.
        curve: "parabola" repeats the fit that earlier formats have stored, with c(t) = t^2.

    Returns:
        [pixel].
    """
    logs = np.log(frequencies / reference)
    bend = np.expm1(2 * logs) / 2 - logs if curve == "beam" else logs**2
    design = np.column_stack([np.ones_like(logs), logs, bend])  # [band, parameter]
    means = shares @ brightness
    data, fit = (brightness / means).T, np.zeros((len(means), 3))
    prior = np.zeros((len(means), 3, 3)) + 1e-12 * np.eye(3)
    prior[:, 2, 2] = (np.hypot(noise / means, _PRECISION) / _CURVATURE_RANGES[curve]) ** 2
    moving = np.arange(len(means))
    for _ in range(_ROUNDS):
        model = np.exp(fit[moving] @ design.T)
        normal = np.einsum("pb,bi,bj->pij", shares * model**2, design, design) + prior[moving]
        slope = (shares * model * (data[moving] - model)) @ design
        slope -= np.einsum("pij,pj->pi", prior[moving], fit[moving])
        normal += _DAMPING * np.einsum("pii->p", normal)[:, None, None] * np.eye(3)
        step = np.linalg.solve(normal, slope[..., None])[..., 0]
        fit[moving] += step.clip(-_LARGEST_STEP, _LARGEST_STEP)
        if not len(moving := moving[np.abs(step).max(axis=1) > _SETTLED]):
            break
    return fit[:, 1]
