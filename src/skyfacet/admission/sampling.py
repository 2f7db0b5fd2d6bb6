"""Accepting a run of a vast observation by a plan for a sample of its chunks.

Reading the whole table of chunks, and planning it, takes minutes. So the same code is given a
sample, and the run is queued as `provisional`. A worker then plans it: see `planning`.
"""

import math
from collections.abc import Callable
from copy import copy
from dataclasses import replace
from typing import TypeVar

from skyfacet.admission.context import AdmissionContext
from skyfacet.api.schemas import NewMosaic, NewRegroup, NewRun, PlanRequest
from skyfacet.data.chunks import Tally
from skyfacet.data.run_inputs import SKY_FIELDS
from skyfacet.errors import BadInputError
from skyfacet.planning.parts import TooManyPartsError
from skyfacet.planning.request import TooLittleMemoryError
from skyfacet.state.chunks.sources import WholeSource
from skyfacet.state.chunks.table_sample import TableSample
from skyfacet.state.records import Observation
from skyfacet.state.runs import Submission

T = TypeVar("T")

MANY_CHUNKS = 50_000
"""The most chunks that are planned while the user waits, which takes a few seconds."""

SAMPLE_CHUNKS = 4096


class SampledContext(AdmissionContext):
    """An API's context, in which the observations of one request have only some of their chunks.

    They keep their true counts of visibilities, by which workflows decide and quotas are charged.
    """

    def __init__(self, context: AdmissionContext, whole: list[Observation]) -> None:
        vars(self).update(vars(context))
        self._whole = {each.name: each for each in whole}
        self._stands_for = sum(each.accepted.chunks for each in whole) / SAMPLE_CHUNKS
        self._samples = {
            each.id: TableSample(context.source(each), self._stands_for, self._count(each))
            for each in whole
        }
        self.observations = copy(context.observations)
        self.observations.get = self._get  # type: ignore[assignment]

    def source(self, observation: Observation) -> WholeSource:
        return self._samples[observation.id]

    def provisional(self, submission: Submission) -> Submission:
        """Scale a run that was built in this context up to its whole observations."""
        run, ticket = submission.run, submission.ticket
        effort = self._stands_for * (ticket.effort or 0)  # too much, as its chunks lie far apart
        run = replace(
            run,
            observation=self._made_whole(run.observation),
            warnings=(),  # which the real plan may not bear out
            provisional=True,
        )
        return replace(submission, run=run, ticket=replace(ticket, effort=effort))

    def _count(self, observation: Observation) -> int:
        chunks = observation.accepted.chunks
        return min(chunks, math.ceil(chunks / self._stands_for))

    def _get(self, name: str) -> Observation:
        whole = self._whole[name]
        return replace(whole, accepted=replace(whole.accepted, chunks=self._count(whole)))

    def _made_whole(self, sampled: Observation) -> Observation:
        """Return the true observation. What a selection holds is only estimated."""
        if not sampled.members:
            return self._whole[sampled.name]
        members, found = tuple(self._whole[each.name] for each in sampled.members), sampled.accepted
        accepted = sum((each.accepted for each in members), Tally())
        if sampled.selection.has_conditions:
            scale = round(self._stands_for)
            accepted = Tally(scale * found.chunks, scale * found.visibilities)
        return replace(sampled, members=members, accepted=accepted)


def on_a_sample_if_vast(
    context: AdmissionContext, request: NewRun | PlanRequest, plan: Callable[[AdmissionContext], T]
) -> T:
    """Call `plan` with a `SampledContext` if the request has many chunks, and else with `context`.

    What lacks the memory for a sample lacks it for the whole, unless the sample had to allow for a
    model that it did not read. Any other refusal may be the sample's alone, so the whole decides.
    """
    if isinstance(request, NewRegroup | NewMosaic):
        return plan(context)
    names = request.observations if isinstance(request, PlanRequest) else [request.observation]
    whole = list(map(context.observations.get, names))
    if sum(each.accepted.chunks for each in whole) > MANY_CHUNKS:
        try:
            return plan(SampledContext(context, whole))
        except TooManyPartsError:
            raise
        except TooLittleMemoryError:
            if isinstance(request, PlanRequest) or not any(map(vars(request).get, SKY_FIELDS)):
                raise
        except BadInputError:
            pass
    return plan(context)
