"""The workflow of `skyfacet invert --follow`: image each batch of an ingest, and average them.

With natural weights, the mean of the batches' images by their sums of weights is the image of all
the data. Its counts are the sums of theirs, and it is committed only if they equal the seal's.

A worker gives the run a new version of this workflow with each batch: see `admission.following`.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

from skyfacet.operations import Invert
from skyfacet.operations.base import PIXEL_BYTES, Dataset
from skyfacet.operations.batches import InvertBatch, JoinBatches
from skyfacet.state.observations import TakenChunks
from skyfacet.state.records import Agenda, Step
from skyfacet.store import Ref
from skyfacet.transform import Layout
from skyfacet.workflows.base import StepHistory, StepOutcome, Workflow
from skyfacet.workflows.image import error_of

JOINED_AT_ONCE = 8
"""So many images are replaced by their mean, which bounds the run's storage and its last step."""


@dataclass(frozen=True)
class Batch:
    """A fixed set of an observation's chunks, with its plan."""

    data: Dataset
    facet_size: int  # in that plan
    share: float  # of the chunks that the ingest has announced, or 0 if it has announced none


@dataclass(frozen=True, kw_only=True)
class Follow(Workflow):
    """Image the batches so far, and then join them if the observation is sealed, or else wait."""

    whole: Dataset  # until the seal, only a stand-in that is never carried out
    awaited_bytes: int  # as in `Agenda`
    batches: tuple[Batch, ...] = ()
    taken: TakenChunks = TakenChunks()  # noqa: RUF009 (it is frozen)

    @property
    def is_sealed(self) -> bool:
        return self.whole.observation.state == "sealed"

    def steps(self, history: StepHistory) -> None:
        parts = list[StepOutcome]()
        for number, batch in enumerate(self.batches, 1):
            invert = InvertBatch(may_be_empty=True, precision=batch.data.precision)
            parts.append(history.run(f"batch-{number}", invert, batch.data))
            if len(parts) == JOINED_AT_ONCE:
                parts = [_join(history, f"batches-{number}", parts, joined(self.batches[:number]))]
        _join(history, "image", parts, self.whole)

    def agenda(self, finished: Sequence[Step], progress: float = 1.0) -> Agenda:
        """Until the seal, a batch counts for its share of the ingest, and the last step waits."""
        agenda = super().agenda(finished, progress)
        if self.is_sealed:
            return agenda
        *done, step = agenda.steps
        shares = {f"batch-{number}": each.share for number, each in enumerate(self.batches, 1)}
        shares["image"] = 1 - sum(shares.values())
        return replace(
            agenda,
            steps=(*done, replace(step, share=shares.get(step.name, 0.0))),
            forecast=tuple(e._replace(share=shares.get(e.name, 0.0)) for e in agenda.forecast),
            awaited_bytes=None if agenda.forecast else self.awaited_bytes,
        )

    def aliases(self, history: StepHistory) -> dict[str, str]:
        return {"image": "image"}

    def padding(self, forecast: list[StepOutcome], layouts: Mapping[Ref, Layout]) -> None:
        """It is not known, since each batch has a plan of its own."""

    def max_bytes(self, forecast: list[StepOutcome]) -> int:
        return PIXEL_BYTES * self.whole.pixels * (1 + JOINED_AT_ONCE * bool(self.awaited_bytes))


def joined(batches: Sequence[Batch]) -> Dataset:
    """Return the data of a mean of batches, which has their counts but reads no chunk.

    Its facets are no smaller than the tiles that they read, which bounds their memory.
    """
    first, *others = (each.data.observation.accepted for each in batches)
    data = max(batches, key=lambda each: each.facet_size).data.unjudged
    return replace(data, observation=replace(data.observation, accepted=sum(others, first)))


def _join(history: StepHistory, name: str, parts: list[StepOutcome], data: Dataset) -> StepOutcome:
    if not parts:
        return history.run(name, Invert(), data)
    errors = tuple(error_of(each) for each in parts if each.finished)
    images = tuple(each.result for each in parts)
    mean = JoinBatches(images=images, errors=errors, precision=data.precision)
    outcome = history.run(name, mean, data, directly=Invert())
    for each in parts:
        each.expired = outcome.finished
    return outcome
