"""Flares that the data place only on a strip, as one dump of an east-west array does.

Every point of the strip has the same visibilities, so any of them subtracts the flare. But to draw
one would be a guess, so the whole strip is drawn. See journal/flares-on-strips.md.
"""

import math

import numpy as np
import scipy

from skyfacet.data.sky import HALF_POWER, Beam, ImageGeometry
from skyfacet.science.calibration.gains.chain import Floats, towards
from skyfacet.science.calibration.gains.directions import Strip, Transient
from skyfacet.science.calibration.samples import lengths_of
from skyfacet.science.calibration.sources.pursuit import Pursuit

_REACH = 3.0  # sigmas of the error of the flare's place, to either side
_LENGTHS = (np.arange(32) + 0.5) / 32  # of the longest baseline, at which a strip is fitted


def strip_of(sky: Pursuit, part: Pursuit, flare: Transient, flux: float) -> Strip | None:
    """Return the strip on which a flare may lie, or None if its place is known to about a beam.

    In each direction, the error of a place is the resolution over the signal to noise.

    Args:
        sky: The sample of all the data.
        part: The samples in which the flare shines, less the flare.
        flare: Where it was fitted.
        flux: Its mean over those samples, in Jy.
    """
    uvw = part.samples["uvw"]
    moments = uvw.T * part.weights @ uvw / part.weights.sum()
    least, most = np.linalg.eigvalsh(moments[:2, :2])
    noise = np.linalg.norm(part.weights * part.left) / (flux * part.weights.sum())
    if least > most * noise**2:
        return None
    baseline = np.linalg.eigh(moments)[1][:, -1]
    along, image = _axes(baseline, flare)[0], sky.image
    reach = _REACH * noise / (math.tau * math.sqrt(least)) if least > 0 else math.inf
    first, last = _ends_within(image, flare, along, reach)
    # A strip of 1 Jy has these visibilities, which are 1 wherever the flare shines.
    sinking = along @ (flare.l, flare.m) / (1 + towards(flare.l, flare.m)[2])
    lengths, weights = lengths_of(sky.samples), sky.samples["weight"]
    turns = sky.samples["uvw"] @ [*along, -sinking] * (last - first)
    turns *= lengths.max() / lengths.clip(1e-30)
    fluxes = (1 / np.average(np.sinc(each * turns) ** 2, weights=weights) for each in _LENGTHS)
    return Strip(
        tuple(baseline.tolist()), (first, last), tuple(map(float, fluxes)), float(lengths.max())
    )


def strip_pixels(flare: Transient, l: Floats, m: Floats, beam: Beam) -> Floats:
    """Return a flare's restored strip at some direction cosines, in Jy/beam for a mean of 1 Jy.

    It is as high as the steady strip that fits the flare best, which is what cleaning builds, and
    as narrow as the fan beam of the flare's own baselines.
    """
    strip = flare.strip
    assert strip
    u, v, w = baseline = np.array(strip.baseline)
    along, across = _axes(baseline, flare)
    # In a wide image the strip is curved: it is where the baseline's delay is the flare's.
    delay = u * l + v * m + w * (np.sqrt((1 - l**2 - m**2).clip(0)) - 1)
    delay -= baseline @ towards(flare.l, flare.m)
    distance = (l - flare.l) * along[0] + (m - flare.m) * along[1]
    # Places become complex numbers z, with the strip along the real axis and a beam of exp(-|z|^2).
    step = _in_beams(along, beam)
    z = abs(step) * (distance + delay * _in_beams(across, beam) / step)
    first, last = abs(step) * np.array(strip.ends)
    shape = scipy.special.erf(z.real - first) - scipy.special.erf(z.real - last)
    middle = 2 * math.erf((last - first) / 2)  # where it may not outshine the flare's mean
    sharpness = abs((abs(step) * _in_beams(across, beam) / step).imag) * math.hypot(u, v)
    waves = math.pi * strip.longest / sharpness  # the beam's transform falls as exp(-waves^2)
    flux = waves * np.mean(strip.fluxes * np.exp(-((waves * _LENGTHS) ** 2)))
    height = min(flux / (last - first), 1 / middle)
    # Parallel baselines have in one direction the mean square that the beam's have in two.
    fan = HALF_POWER * (beam.major**-2 + beam.minor**-2) * (across @ across)
    return np.asarray(height * shape * np.exp(-fan * delay**2))


def _axes(baseline: Floats, flare: Transient) -> tuple[Floats, Floats]:
    """Return a unit step in (l, m) along the strip, and one across it that adds a unit delay."""
    place = np.array([flare.l, flare.m])
    slope = baseline[:2] - baseline[2] * place / (1 + towards(*place)[2])
    return np.array([-slope[1], slope[0]]) / math.hypot(*slope), slope / (slope @ slope)


def _ends_within(
    image: ImageGeometry, flare: Transient, along: Floats, reach: float
) -> tuple[float, float]:
    """Return how far a strip goes to either side: to its `reach`, or else to the image's edge."""
    edges = np.array([[-0.5], [0.5]]) * image.size * image.pixel - [flare.l, flare.m]
    before, after = np.sort(edges / np.where(along, along, 1e-300), axis=0)
    first, last = np.clip([before.max(), after.min()], -reach, reach).tolist()
    return first, max(last, first + image.pixel)


def _in_beams(step: Floats, beam: Beam) -> complex:
    turned = complex(step[1], step[0]) * np.exp(-1j * beam.angle)
    return math.sqrt(HALF_POWER) * complex(turned.real / beam.major, turned.imag / beam.minor)
