"""Make units grid their rows in one way wherever they can, whatever it costs."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

import pytest

from skyfacet.planning import Plan, make_plan
from skyfacet.transform import Unit, lattices, methods

METHODS = ("points", "rays", "lattices")


@contextmanager
def forced(method: str) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(methods, "MIN_RAY_CHANNELS", 2**30 if method == "points" else 1)
        patch.setattr(methods, "MAX_STEPS_PER_CHANNEL", 1e9)
        patch.setattr(lattices, "LATTICE_POINT", 1e-20 if method == "lattices" else 1e9)
        # A plan has no room for lattices that would not pay.
        patch.setattr(
            "skyfacet.imaging.make_plan", lambda *given: _with_ample_memory(make_plan(*given))
        )
        yield


def methods_used(unit: Unit) -> set[str]:
    used = any(unit._methods.points), not unit._merged.all(), unit._merged.any()
    return {method for method, is_used in zip(METHODS, used, strict=True) if is_used}


def _with_ample_memory(plan: Plan) -> Plan:
    return replace(plan, sample_bytes=2**30)
