"""Make units grid their rows in one way wherever they can, whatever it costs."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

import numpy as np
import pytest

from skyfacet.planning import Plan, make_plan
from skyfacet.transform import Unit, lattices, methods

METHODS = ("points", "rays", "lattices")


@contextmanager
def forced(method: str) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(methods, "MIN_RAY_CHANNELS", 2**30 if method == "points" else 1)
        patch.setattr(methods, "MAX_STEPS_PER_CHANNEL", 1e9)
        patch.setattr(lattices, "STEP_SAVING", 1e20 if method == "lattices" else 0.0)
        # A plan has no room for lattices that would not pay.
        patch.setattr(
            "skyfacet.imaging.make_plan", lambda *given: _with_ample_memory(make_plan(*given))
        )
        yield


def methods_used(unit: Unit) -> set[str]:
    """Run a unit's predict, since each tower chooses its own lattices, and say what it took."""
    before, rays = sum(side.merged_steps for side in unit._towers), unit._methods.rays
    shapes = map(unit._towers[0].layout.image_shape, unit.subgrids)
    list(unit.predict(np.zeros(shape, complex) for shape in shapes))
    merged = sum(side.merged_steps for side in unit._towers) - before
    used = any(unit._methods.points), merged < (rays["stop"] - rays["first"]).sum(), merged > 0
    return {method for method, is_used in zip(METHODS, used, strict=True) if is_used}


def _with_ample_memory(plan: Plan) -> Plan:
    return replace(plan, sample_bytes=2**30)
