"""Refusing a new request that has an option which its run would ignore.

The schemas do not, since they also read the requests that earlier versions accepted.
"""

from skyfacet.api.schemas import NewMosaic, NewRegroup, NewRun, NewSelfcal, NewSolve, RunOptions
from skyfacet.errors import BadInputError
from skyfacet.science.calibration.selfcal import Strategy


def require_every_option_used(new: NewRun) -> None:
    if isinstance(new, NewSelfcal):
        _check_selfcal(new)
    if isinstance(new, NewSolve):
        calibration = new.calibration
        if calibration.mode == "phase" and not (calibration.normalise or new.gains):
            raise BadInputError("Phases set no flux scale: give --no-normalise --mode amplitude.")
    if isinstance(new, NewMosaic):
        _require_defaults(new, "accuracy", "subgrids")
    if isinstance(new, NewRegroup):
        _require_defaults(new, "accuracy", "subgrids", "facets")


def _require_defaults(new: NewMosaic | NewRegroup, *names: str) -> None:
    for name in names:
        if getattr(new.options, name) != getattr(RunOptions(), name):
            raise BadInputError(f"A {new.kind} grids no visibilities: leave out --{name}.")


def _check_selfcal(new: NewSelfcal) -> None:
    """Asking for none of a thing is never refused, since the run then does as it was asked."""
    strategy, usual = new.strategy, Strategy()
    refines = any(each.refined and each.calibration.bands == 1 for each in new.cycles)
    chooses = strategy.directions not in (0, usual.directions) and not new.parent
    if (chooses or new.regions) and not refines:
        raise BadInputError(
            "Only a cycle that refines its gains in one band gives sources gains of their own: "
            "leave out --directions and --regions, or else --bands, refined=false or --cycles 0."
        )
    if strategy.outliers not in (0, usual.outliers) and not (new.cycles or new.parent):
        raise BadInputError("A run with no cycles rejects nothing: leave out --outliers.")
