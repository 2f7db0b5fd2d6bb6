"""The groups of options that jobs take, both as commands and as methods for notebooks.

A job has one parameter for each group, such as `weighting: Weights`. `with_options` puts the
group's options in that parameter's place, and makes its value from them.
"""

import inspect
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import wraps
from typing import Annotated, Any, TypeVar

from pydantic import ValidationError

from skyfacet.api.schemas import RunOptions, explain
from skyfacet.client import wording
from skyfacet.data.options import option_in, options_of, refusing_empty
from skyfacet.data.selection import Selection
from skyfacet.data.sky import Direction
from skyfacet.errors import BadInputError
from skyfacet.science.calibration import Calibration
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, Strategy
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting

T = TypeVar("T")


@dataclass(frozen=True, eq=False)
class OptionGroup:
    """A group of related options, and the function that builds one settings object from them."""

    options: Mapping[str, inspect.Parameter]
    make: Callable[..., object]

    @classmethod
    def of(
        cls, source: Callable[..., object], make: Any = None, **defaults: object
    ) -> "OptionGroup":
        """Return the options of a class or a function, with other `defaults` if any are given."""
        options = {
            name: each.replace(default=defaults.get(name, each.default))
            for name, each in options_of(source).items()
        }
        return cls(options, make or source)

    def take(self, given: dict[str, Any]) -> object:
        """Remove this group's keywords from those given, and return the value that they make."""
        values = {
            each.name: option.read(given.pop(name, each.default))
            for name, each in self.options.items()
            if (option := option_in(each))
        }
        try:
            return self.make(**values)
        except ValidationError as error:
            raise explain(error.errors()) from None


def cleaning_if_asked(niter: int | None, **method: Any) -> Cleaning | None:
    """Build the settings of cleaning, or return None if `niter` does not ask for any.

    Other options of cleaning are refused without `niter`, unless it is an explicit 0.
    """
    if Cleaning(**method) != Cleaning() and niter is None:
        raise BadInputError("The options of cleaning do nothing by themselves: give --niter too.")
    return Cleaning(niter=niter, **method) if niter else None


def _shared_solve_options() -> OptionGroup:
    """Return the options of gain solving that all cycles of self-calibration share.

    Each cycle chooses its own mode, and `min_uv` already means the limit of the image.
    """
    options = dict(OptionGroup.of(Calibration, seconds=None).options)
    options["solve_min_uv"] = options.pop("min_uv")
    own = "mode", "normalise", "balanced"
    return OptionGroup({name: each for name, each in options.items() if name not in own}, dict)


RunOptions.model_rebuild()  # it has no signature until its schema is built
Running = Annotated[RunOptions, OptionGroup.of(RunOptions)]
Selecting = Annotated[Selection, OptionGroup.of(wording.selection)]
Centred = Annotated[Direction | None, OptionGroup.of(wording.direction)]
Pointed = Annotated[Direction | None, OptionGroup.of(wording.pointing)]
Weights = Annotated[Weighting, OptionGroup.of(wording.weighting)]
AnyCleaning = Annotated[Cleaning | None, OptionGroup.of(Cleaning, cleaning_if_asked, niter=None)]
FinalCleaning = Annotated[Cleaning, OptionGroup.of(Cleaning, **vars(FINAL_CLEANING))]
Solving = Annotated[Calibration, OptionGroup.of(Calibration)]
SelfcalStrategy = Annotated[Strategy, OptionGroup.of(Strategy)]
SolvingInCycles = Annotated[dict[str, Any], _shared_solve_options()]


def with_options(job: Callable[..., T]) -> Callable[..., T]:
    """Wrap a function so that it takes a keyword for each option, in place of each
    group of them.
    """
    groups: dict[str, OptionGroup] = {}
    flat: dict[str, inspect.Parameter] = {}
    for name, parameter in inspect.signature(job).parameters.items():
        match getattr(parameter.annotation, "__metadata__", ()):
            case [OptionGroup() as group]:
                groups[name] = group
                for key, each in group.options.items():
                    flat[key] = each.replace(name=key, kind=each.KEYWORD_ONLY)
            case _:
                flat[name] = parameter

    @wraps(job)
    def run(*arguments: Any, **given: Any) -> T:
        if unknown := sorted(given.keys() - flat.keys()):
            known = ", ".join(name for name in flat if name != "self")
            raise BadInputError(f"There is no option {unknown[0]}: choose from {known}.")
        made = {name: group.take(given) for name, group in groups.items()}
        return job(*arguments, **given, **made)

    run.__signature__ = inspect.Signature(list(flat.values()))  # type: ignore[attr-defined]
    return refusing_empty(run)
