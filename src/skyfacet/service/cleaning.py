"""The steps of cleaning: major cycles up to the most allowed, and then restoring."""

from collections.abc import Iterable, Iterator
from dataclasses import replace

from skyfacet.planning import Plan
from skyfacet.science.cleaning import Cleaning
from skyfacet.storage.records import StoredImage
from skyfacet.storage.steps import Draft

_CHANCE_OF_ANOTHER = 0.7  # major cycle, for the run's progress


def major_cycles(
    residual: Draft,
    cleaning: Cleaning,
    mask: StoredImage | None,
    plan: Plan,
    numbers: Iterable[int],
    series: str = "cleaning",
) -> Iterator[Draft]:
    """Minor cycles and a residual pass for each number. `plan` is one `for_cleaning`."""
    for place, number in enumerate(numbers):
        cycle = replace(residual, cleaned=True, series=series, chance=_CHANCE_OF_ANOTHER**place)
        yield _on_facets(cycle, f"model-{number}", cleaning, plan, mask=mask, kind="model")
        yield replace(cycle, name=f"residual-{number}")


def restoring(residual: Draft, cleaning: Cleaning, plan: Plan) -> Draft:
    return _on_facets(replace(residual, cleaned=True), "image", cleaning, plan, kind="restored")


def _on_facets(draft: Draft, name: str, cleaning: Cleaning, plan: Plan, **more: object) -> Draft:
    changes = {"name": name, "cleaning": cleaning, "plan": plan, "solve": None, "gains": None}
    return replace(draft, **changes | more)  # type: ignore[arg-type]
