"""Beginning a run again that an earlier version planned. The coordinator starts this for each.

The run is planned afresh from its own request, so it takes just the steps of a new one, and no
workflow need know another version's rules. One fenced commit then sets its finished steps aside.
"""

import argparse
import sys
import time
from contextlib import suppress

from pydantic import TypeAdapter, ValidationError

from skyfacet.api.schemas import NewRun, NewSelfcal
from skyfacet.errors import ConflictError, DamagedError, SkyfacetError, UnavailableError
from skyfacet.planning.request import TooLittleMemoryError
from skyfacet.service.admission import build_submission
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.state.backends import open_catalog
from skyfacet.state.commits import DeposedError, FencedRun, RunEndedError, StepEndedError
from skyfacet.state.identity import open_cluster_store
from skyfacet.state.records import LivePassProgress
from skyfacet.state.runs import Runs

_REFUSED = "Skyfacet was upgraded, and this version refuses the run."


def begin_again(context: Context, fenced: FencedRun) -> bool:
    """Begin the run again, or fail it if this version refuses it. Return False if it must wait."""
    run = fenced.run
    try:
        new: NewRun = TypeAdapter(NewRun).validate_python(run.provenance.settings)
    except ValidationError:
        fenced.fail(f"{_REFUSED} Submit it again with the options that this version has.")
        return True
    try:
        submission = build_submission(context, run.id, new)
    except SkyfacetError as error:
        if _may_pass(context, new, error):
            waiting_for = f"its new plan, since Skyfacet was upgraded. {error}".removesuffix(".")
            fenced.publish(LivePassProgress(0.0, 0.0, 0, waiting_for, time.time()))
            return False
        fenced.fail(f"{_REFUSED} {error}")
    else:
        fenced.begin_again(submission)
    return True


def _may_pass(context: Context, new: NewRun, error: SkyfacetError) -> bool:
    """Tell whether a refusal is for want of a node, of an object, or of a parent's cycle."""
    if isinstance(error, ConflictError) and isinstance(new, NewSelfcal) and new.parent:
        return new.parent.run in context.runs.waiting()
    return isinstance(error, TooLittleMemoryError | UnavailableError | DamagedError)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("catalog", "store", "run"):
        parser.add_argument(f"--{name}", required=True)
    parser.add_argument("--fence", type=int, required=True, help="the version of `leader`")
    flags = parser.parse_args()
    catalog = open_catalog(flags.catalog)
    runs = Runs(catalog, open_cluster_store(flags.store, catalog))
    fenced = FencedRun(runs, runs.get(flags.run), flags.fence)
    with suppress(DeposedError, RunEndedError, StepEndedError):
        if fenced.run.must_begin_again:
            sys.exit(not begin_again(Context(catalog, runs.store, Limits()), fenced))


if __name__ == "__main__":
    main()
