"""What the fits and searches on a facet worker share: their turns, and rough images."""

from collections.abc import Iterator
from contextlib import contextmanager
from threading import Lock
from weakref import WeakValueDictionary

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.imaging import invert
from skyfacet.operations.base import Visibilities
from skyfacet.operations.refine.memory import SEARCH_BYTES
from skyfacet.operations.shapes import Facet
from skyfacet.planning import PlanOptions
from skyfacet.planning.faceting import SUPPORTS
from skyfacet.planning.memory import IO_BYTES, PROCESS_BYTES
from skyfacet.science.calibration.gains.chain import Floats
from skyfacet.system.killable import StoppedError

_COARSE = PlanOptions(1e-2, supports=SUPPORTS[0])  # trying wider kernels only lengthens planning
_TURNS: "WeakValueDictionary[str, Lock]" = WeakValueDictionary()  # by run
_FINDING_TURNS = Lock()


@contextmanager
def turn_to_fit(facet: Facet) -> Iterator[None]:
    """Wait for the run's other fits on this worker, and give up if the facet is no longer wanted.

    Each run's plan has memory for one fit on each worker, so no run waits for another's.
    """
    with _FINDING_TURNS:
        turn = _TURNS.setdefault(facet.job.run, Lock())
    with turn:
        if not facet.wanted():
            raise StoppedError
        yield


def coarse_image(
    uvw: Floats, values: Visibilities, weights: Floats, image: ImageGeometry
) -> NDArray[np.floating]:
    """Make a rough dirty image of samples whose uvw are in wavelengths."""
    weights = (weights / weights.max())[:, None]
    memory = 2 * (PROCESS_BYTES + IO_BYTES + SEARCH_BYTES)  # it plans for two idle processes too
    return invert(
        uvw, [SPEED_OF_LIGHT], values[:, None], weights, image, _COARSE, memory, bounded=False
    )
