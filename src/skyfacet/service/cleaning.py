"""The steps of cleaning: major cycles up to the most allowed, and then restoring."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any

from skyfacet.planning import Plan
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.records import StoredImage
from skyfacet.state.steps import Draft

_CHANCE_OF_ANOTHER = 0.8  # major cycle, for the run's progress


@dataclass(frozen=True)
class Cleaner:
    imaging: list[Draft]  # those of the PSF and the dirty image
    residual: Draft  # what every residual pass is like
    mask: StoredImage | None
    plan: Plan  # one `for_cleaning`

    def beginning(self) -> list[Draft]:
        return [*self.imaging[:-1], replace(self.imaging[-1], name="dirty")]

    def major_cycles(self, cleaning: Cleaning, series: str = "") -> Iterator[Draft]:
        """Minor cycles and a residual pass for each, named like model-2 or model-SERIES-2."""
        for place in range(cleaning.nmiter):
            label = f"{series}-{place + 1}".removeprefix("-")
            own: dict[str, Any] = {
                "series": series or "cleaning",
                "chance": _CHANCE_OF_ANOTHER**place,
            }
            yield self._on_facets(f"model-{label}", cleaning, kind="model", **own)
            yield replace(self.residual, name=f"residual-{label}", **own)

    def restoring(self, cleaning: Cleaning) -> Draft:
        return self._on_facets("image", cleaning, kind="restored")

    def _on_facets(self, name: str, cleaning: Cleaning, **more: Any) -> Draft:
        """Restoring has the mask too, since its peak is compared with the last round's."""
        draft = replace(self.residual, name=name, cleaning=cleaning, plan=self.plan, gains=None)
        return replace(draft, mask=self.mask, **more)
