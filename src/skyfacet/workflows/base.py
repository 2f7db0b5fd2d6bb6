"""How a workflow, which is written as an ordinary loop, decides a run's next step.

A workflow calls `history.run(...)` for each step, and looks at the statistics that come back. It
is never kept waiting. Whenever a step has finished, the workflow is replayed from its beginning,
and each call is answered from the steps that are on record. The first call with no record is the
next step. The calls after it, which get no statistics, are a forecast of the rest of the run, from
which progress and quotas are estimated. So a workflow decides only `if step.finished`. Those
that clean stop at the next step instead, and have a `forecast` apart.
"""

from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, fields, is_dataclass, replace
from itertools import count
from typing import Any, Self

from skyfacet.data.chunks import Tally
from skyfacet.data.planes import PlaneNames
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import ConflictError
from skyfacet.operations import Average, Invert, describe
from skyfacet.operations.base import PIXEL_BYTES, Dataset, Input, Operation
from skyfacet.operations.shapes import Map, PerFacet, Reduce, Rewrite
from skyfacet.planning import Plan
from skyfacet.state.artifacts import Manifest, StoredGains, StoredImage, refs_in
from skyfacet.state.records import Agenda, Forecast, Observation, Step, encode
from skyfacet.state.runs import document_ref, folders_of
from skyfacet.store import Ref
from skyfacet.transform import Layout
from skyfacet.workflows.padding import padding_bytes

COARSE = "coarse-"
"""What is put before the name of a result that has to be made again with a finer kernel."""

_NOT_YET = Ref("", 0, "")
_OTHER_VERSION = "Another version of Skyfacet began this run: submit it again."


class SpareWantedError(Exception):
    """A workflow cannot choose its next step until this order for a spare plan is answered."""

    def __init__(self, order: Ref) -> None:
        super().__init__(order)
        self.order = order


def finer_of(data: Dataset) -> Dataset | None:
    """Return the same data with a finer kernel, or None if there is no room for one."""
    if not data.finer and data.precision and data.precision.spare:
        raise SpareWantedError(data.precision.spare)
    return data.finer


@dataclass(eq=False)
class StepOutcome:
    """One step of a run as its workflow sees it: the operation, and its result if it
    has finished.
    """

    name: str
    operation: Operation
    data: Dataset
    series: str  # the cycle that it belongs to, if any
    record: Step | None  # None until it has finished
    chance: float = 1.0  # that the run comes to it from the step under way, for estimates
    scratch_share: float = 1.0  # of its workflow's usual scratch, that the store holds meanwhile
    discarded: bool = False  # it stays readable, but nothing builds on it
    expired: bool = False  # its image is deleted
    is_paid_for: bool = False  # it only fills gaps in an earlier step's result
    inherited_planes: int = 0  # that it stores beyond its operation's, since its input has them

    @property
    def finished(self) -> bool:
        return self.record is not None

    @property
    def is_coarse(self) -> bool:
        """Whether its result missed the wanted accuracy, so that the next step makes it again."""
        return self.name.startswith(COARSE)

    def drop_as_coarse(self) -> None:
        self.name, self.discarded, self.expired = COARSE + self.name, True, True

    @property
    def statistics(self) -> dict[str, float]:
        assert self.record, "A workflow may look only at a step that has finished."
        return self.record.statistics

    @property
    def result(self) -> Input:
        """A reference by which a later operation can read this step's result."""
        return Input(self.name, (self.record and self.record.manifest) or _NOT_YET)

    @property
    def kind(self) -> str:
        return self.operation.kind

    @property
    def reads_visibilities(self) -> bool:
        return isinstance(self.operation, Reduce) and self.operation.READS_VISIBILITIES

    @property
    def effort(self) -> float:
        return self.operation.effort(self.data)

    @property
    def stored_bytes(self) -> int:
        if self.is_paid_for or (self.is_coarse and isinstance(self.operation, Map)):
            return 0
        freed = PIXEL_BYTES * self.data.pixels * self.operation.planes if self.expired else 0
        inherited = 0 if self.expired else PIXEL_BYTES * self.data.pixels * self.inherited_planes
        return self.operation.result_bytes(self.data) + self._unplanned_bytes + inherited - freed

    @property
    def _unplanned_bytes(self) -> int:
        """What its units turned out to store beyond their `SIDE_BYTES`."""
        if not (self.record and isinstance(self.operation, Reduce)):
            return 0
        planned = self.operation.SIDE_BYTES * self.data.observation.accepted.visibilities
        return max(round(self.statistics.get("side_bytes", 0) - planned), 0)


class StepHistory:
    """The steps that a workflow has asked for in one replay, and which of them it has discarded."""

    def __init__(self, records: Sequence[Step]) -> None:
        self.outcomes: list[StepOutcome] = []
        self.warnings: list[RunWarning] = []
        self._records = records

    def run(
        self,
        name: str,
        operation: Operation,
        data: Dataset,
        series: str = "",
        directly: Invert | None = None,
    ) -> StepOutcome:
        """Add a step to the run, and return its outcome, which has results if it has finished.

        Its name must be unique, and is how users ask for its result. An image that finds that it
        has missed its `precision` is dropped, and the outcome is that of a step which repeats it.
        A mean is repeated by the pass that is given as `directly`.
        """
        place = len(self.outcomes)
        record = self._records[place] if place < len(self._records) else None
        if record and (record.operation["type"], record.series) != (
            type(operation).__name__,
            series,
        ):
            raise ConflictError(_OTHER_VERSION)
        self.outcomes.append(outcome := StepOutcome(name, operation, data, series, record))
        if not (record and isinstance(operation, Invert | Average) and operation.precision):
            return outcome
        if (reached := record.statistics.get("accuracy", 0)) <= operation.precision.wanted:
            return outcome
        if not (finer := finer_of(data)):
            self.warn_of_accuracy(f"The product {name}", reached)
            return outcome
        outcome.drop_as_coarse()
        again = replace(directly or operation, precision=finer.precision)
        return self.run(name, again, finer, series)

    def warn_of_accuracy(self, result: str, reached: float) -> None:
        """Tell the user that a result misses the accuracy that was asked for."""
        self.warnings.append(
            RunWarning(
                "accuracy_missed",
                f"{result} is so much smaller than its input that its relative error may be "
                f"{reached:.0e}, even with the finest kernel that the cluster has room for.",
            )
        )

    @property
    def forecast(self) -> list[StepOutcome]:
        """The next step, and those that would follow if no result ended anything early."""
        return self.outcomes[len(self._records) :]

    @property
    def kept_finished_steps(self) -> list[StepOutcome]:
        """The steps that have finished, and have not been discarded."""
        return [each for each in self.outcomes if each.finished and not each.discarded]

    def latest(self, kind: str) -> StepOutcome | None:
        """Return the last step of this kind that has not been discarded."""
        alike = (each for each in reversed(self.outcomes) if each.kind == kind)
        return next((each for each in alike if not each.discarded), None)

    def has(self, name: str) -> bool:
        return any(each.name == name for each in self.outcomes)

    def unused(self, name: str) -> str:
        """Return a name for a step, with a number after it if another has that one."""
        names = (f"{name}-{number}".removesuffix("-1") for number in count(1))
        return next(each for each in names if not self.has(each))

    def rename(self, step: StepOutcome, name: str) -> None:
        """Rename the latest step. The records of earlier ones never change."""
        assert step is self.outcomes[-1]
        step.name = self.unused(name)


@dataclass(frozen=True, kw_only=True)
class Workflow(ABC):
    """The logic that chooses a run's steps, with the inputs and plans that it needs."""

    @abstractmethod
    def steps(self, history: StepHistory) -> None:
        """Choose the run's steps, by calling `history.run` for each in order."""

    def aliases(self, history: StepHistory) -> dict[str, str]:
        """Return the steps that general names, such as `image` and `gains`, stand for now."""
        return {}

    @property
    def plane_names(self) -> PlaneNames | None:
        """The names of its images, if it makes a cube."""
        return None

    def max_bytes(self, forecast: list[StepOutcome]) -> int:
        """Return the bytes that a new run reserves from its owner's quota."""
        return sum(each.stored_bytes for each in forecast)

    def step_bytes(self, step: StepOutcome) -> int:
        """Return the room that a step needs in the store, beside the earlier steps' results."""
        return step.stored_bytes + round(step.scratch_share * getattr(self, "scratch_bytes", 0))

    def scattered_bytes(self, ahead: list[StepOutcome]) -> tuple[int, int]:
        """Return the scratch that is there before these steps, and that the first one writes."""
        return 0, 0

    def padding(self, forecast: list[StepOutcome], layouts: Mapping[Ref, Layout]) -> float | None:
        """Return what the run stores besides, for each byte of `max_bytes`.

        It is None for a run that solves, since the data decide what it surveys and makes again.
        """
        if any("gains" in e.operation.makes or e.data.plan not in layouts for e in forecast):
            return None
        steps = [(each.operation, layouts[each.data.plan], each.stored_bytes) for each in forecast]
        return padding_bytes(steps) / max(sum(each.stored_bytes for each in forecast), 1)

    def share_done(self, history: StepHistory) -> float:
        """Return the least that the finished steps count for, if the run can end early."""
        return 0.0

    def with_spare(self, order: Ref, finer: Dataset | None) -> Self:
        """Return the workflow with the answer to one of its orders for a spare plan."""

        def answered(value: Any) -> Any:
            if isinstance(value, Dataset):
                if not (value.precision and value.precision.spare == order):
                    return value
                precision = replace(value.precision, spare=finer.plan if finer else None)
                return replace(value, precision=precision, finer=finer)
            if isinstance(value, dict):
                return {key: answered(each) for key, each in value.items()}
            if type(value) is tuple:
                return tuple(map(answered, value))
            if is_dataclass(value) and not isinstance(value, type):
                old = {each.name: getattr(value, each.name) for each in fields(value)}
                return value if (new := answered(old)) == old else replace(value, **new)
            return value

        return answered(self)

    def replay(self, finished: Sequence[Step]) -> StepHistory:
        history = StepHistory(finished)
        self.steps(history)
        if len(history.outcomes) < len(finished):
            raise ConflictError(_OTHER_VERSION)
        return history

    def agenda(self, finished: Sequence[Step], progress: float = 1.0) -> Agenda:
        """Return a run's steps once these have finished: they and the next, unless the run is over.

        The rest of the run's progress is shared among the steps to come by their expected effort.
        A step that must be repeated counts for no more than the `progress` that has been reported.
        """
        history = self.replay(finished)
        done, ahead = history.outcomes[: len(finished)], history.forecast
        steps = [replace(step, name=each.name) for step, each in zip(finished, done, strict=True)]
        if done and done[-1].is_coarse:
            reported = max(progress - sum(step.share for step in steps[:-1]), 0.0)
            steps[-1] = replace(steps[-1], share=min(steps[-1].share, reported))
        elif done and ahead:
            owed = max(self.share_done(history) - sum(step.share for step in steps), 0.0)
            steps[-1] = replace(steps[-1], share=steps[-1].share + owed)
        efforts = [each.effort * each.chance for each in ahead]
        left = max(1 - sum(step.share for step in steps), 0.0)
        forecast = [
            Forecast(
                each.name, each.kind, left * effort / sum(efforts), each.series, each.data.thin
            )
            for each, effort in zip(ahead, efforts, strict=True)
        ]
        if ahead:
            steps.append(_step_for(ahead[0], forecast.pop(0).share, later=ahead[1:]))
        scattered, scattering = self.scattered_bytes(ahead)
        return Agenda(
            steps=tuple(steps),
            done=len(finished),
            forecast=tuple(forecast),
            discarded=tuple(each.name for each in done if each.discarded),
            expired=tuple(each.name for each in done if each.expired),
            aliases=self.aliases(history),
            warnings=tuple(history.warnings),
            held_bytes=sum(each.stored_bytes for each in done),
            planes=self.plane_names,
            step_bytes=self.step_bytes(ahead[0]) if ahead else 0,
            scattered_bytes=scattered,
            scattering_bytes=scattering,
        )


def _step_for(outcome: StepOutcome, share: float, later: list[StepOutcome]) -> Step:
    operation, data = outcome.operation, outcome.data
    readers = (each.operation for each in later if isinstance(each.operation, PerFacet))
    return Step(
        name=outcome.name,
        kind=operation.kind,
        observation=data.observation,
        plan=data.plan,
        operation=describe(operation),
        makes=operation.makes,
        inputs=operation.inputs,
        share=share,
        series=outcome.series,
        thin=data.thin,
        reads_data=not isinstance(operation, PerFacet),
        reads_visibilities=outcome.reads_visibilities,
        caches_tiles=any(each.READS_CACHED_TILES for each in readers),
        receipted_bytes=outcome.stored_bytes if isinstance(operation, Map | Rewrite) else 0,
        rejection=operation.rejection,
    )


@dataclass
class RunDocuments:
    """The plans and other small objects that a new run refers to, held until it is accepted.

    Nothing is stored until the run has been accepted.
    """

    run: str
    contents: dict[Ref, bytes] = field(default_factory=dict)
    needs: set[str] = field(default_factory=set)
    """The folders of other things in the store, which must not be deleted until the run ends."""
    max_facets: int = 0
    unit_counts: dict[Ref, int] = field(default_factory=dict)  # by plan
    layouts: dict[Ref, Layout] = field(default_factory=dict)  # likewise

    def add(self, name: str, data: bytes) -> Ref:
        self.contents[ref := document_ref(self.run, name, data)] = data
        return ref

    def dataset(
        self, observation: Observation, plan: Plan, picks: bytes | None = None, thin: bool = False
    ) -> Dataset:
        """Register an observation and its plan as a step's input.

        For a view, `picks` are its chunks.
        """
        if picks:
            observation = replace(observation, table=self.add("picks", picks))
        self.needs |= folders_of(observation)
        self.max_facets = max(self.max_facets, plan.checkpoint_count)
        seconds, pixels = float(plan.costs.sum()), plan.layout.image.size**2
        self.unit_counts[ref := self.add("plan", plan.encode())] = plan.unit_count
        self.layouts[ref] = plan.layout
        return Dataset(observation, ref, seconds, pixels, thin)

    def image(self, name: str, image: StoredImage) -> Input:
        """Register an uploaded image, or another run's, as an input of the new run."""
        self.needs |= folders_of(*refs_in(image))
        return Input(None, self.add(name, encode(Manifest(Tally(), (), image))))

    def gains(self, gains: StoredGains) -> Input:
        """Register another run's gains as an input of the new run."""
        self.needs |= folders_of(*refs_in(gains))
        return Input(None, self.add("gains", encode(Manifest(Tally(), (), gains=gains))))

    def result(self, manifest: Ref) -> Input:
        """Register the result of another run's step as an input of the new run."""
        self.needs |= folders_of(manifest)
        return Input(None, manifest)
