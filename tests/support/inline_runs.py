"""Whole runs in this process: the service's own workflow, and real operations, with no cluster."""

from collections.abc import Iterable
from copy import deepcopy
from dataclasses import dataclass, fields, replace
from typing import Any

import numpy as np

from skyfacet.admission.workflows import build_workflow
from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.api.schemas import NewInvert, NewSelfcal
from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.data.chunks import Chunk
from skyfacet.data.contents import Contents
from skyfacet.data.sky import Beam, ImageGeometry, Pointing
from skyfacet.data.spectra import TaylorTerms
from skyfacet.operations import Residual
from skyfacet.operations.base import Input
from skyfacet.planning import Plan, PlanOptions, WorkerResources
from skyfacet.planning.parts import plan_with_parts
from skyfacet.science.calibration.selfcal import CONTINUUM
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.gains import for_other_runs
from skyfacet.state.records import Agenda, Provenance, Run, Step
from skyfacet.store import checksum
from skyfacet.store.memory import MemoryStore
from skyfacet.workflows import new_submission
from skyfacet.workflows.base import RunDocuments, StepHistory, Workflow
from tests.support.inline import InlineWorkers

_RESOURCES = WorkerResources(1, 1, 2**32, 2**32)


@dataclass(frozen=True)
class Finished:
    """What a run that cleans has given."""

    history: StepHistory
    image: np.ndarray  # restored, [y, x] in Jy/beam
    model: np.ndarray  # [y, x] in Jy/pixel
    beam: Beam
    has_gains: bool  # that were solved for, unlike those of 1 that only subtract sources
    reads: float  # of all the visibilities
    agenda: Agenda  # as its record would have it


class InlineService(InlineWorkers):
    """Holds one observation, and cleans or self-calibrates it."""

    def __init__(self, pointing: Pointing, contents: Contents, chunks: Iterable[Chunk]) -> None:
        super().__init__(MemoryStore())
        self._context = Context(MemoryCatalog(), self.store, Limits())
        observations, count = self._context.observations, 0
        observations.open("sky", "tester", pointing, "sky", contents=contents)
        for count, chunk in enumerate(chunks, 1):
            observations.accept("sky", count - 1, b"".join(encode_chunk(chunk)))
        self._visibilities = observations.seal("sky", count).accepted.visibilities

    def upload(
        self, image: ImageGeometry, pixels: np.ndarray, terms: TaylorTerms | None = None
    ) -> str:
        """Store float32 pixels of the image's square as a model, and return its id.

        With `terms`, they are [term, y, x].
        """
        models, tile = self._context.models, (image.size, "float32")
        planes = [each.tobytes() for each in (pixels if terms else [pixels])]
        for data in planes:
            models.accept("model", *tile, data)
        pointing = self._context.observations.get("sky").pointing
        models.commit("model", image, pointing, *tile, list(map(checksum, planes)), terms=terms)
        return "model"

    def clean(self, **request: Any) -> Finished:
        return self._finish(NewInvert(owner="tester", observation="sky", **request))

    def selfcal(self, **request: Any) -> Finished:
        return self._finish(NewSelfcal(owner="tester", observation="sky", **request))

    def residuals(self, run: Finished) -> list[Chunk]:
        """Return all the data as `--gains RUN --subtract RUN` leaves them."""
        last, found = run.history.latest("image"), []
        assert last and not last.data.thin

        class Kept(Residual):
            def chunk_weigher(self, job, store):
                return lambda chunk: found.append(deepcopy(chunk)) or chunk

        settings = {each.name: getattr(last.operation, each.name) for each in fields(Residual)}
        for each in run.history.kept_finished_steps:
            settings |= {"model": each.result} if each.series == CONTINUUM else {}
        if gains := settings["gains"]:
            manifest = gains.read(self.store)
            used = for_other_runs(manifest.gains, self.observation.pointing)
            settings["gains"] = Input(None, self._write(replace(manifest, gains=used)))
        self.run(Kept(**settings | {"survey": None, "outliers": 0.0}))
        return found

    def workflow(self, **request: Any) -> Workflow:
        """Return the workflow of a self-calibration, without running it."""
        return self._build(NewSelfcal(owner="tester", observation="sky", **request))[0]

    def _build(self, new: NewInvert | NewSelfcal) -> tuple[Workflow, RunDocuments]:
        def planner(source, image, duties, facets):
            options = PlanOptions(facets=facets or new.options.facets or 1, duties=duties)
            pages = source.footprint_pages()
            return plan_with_parts(image, pages, _RESOURCES, options, source.sampling), _RESOURCES

        builder = WorkflowBuilder(self._context, "run", planner)
        return builder.with_spares(build_workflow(builder, new)), builder.documents

    def unfinished(self, until: str | tuple[str, ...], **request: Any) -> Run:
        """Return the record of a self-calibration that has just come to a step named `until`."""
        new = NewSelfcal(owner="tester", observation="sky", **request)
        workflow, documents = self._build(new)
        fields = {"owner": new.owner, "kind": new.kind, "observation": workflow.data.observation}
        fields |= {"provenance": Provenance(settings=new.model_dump(mode="json"))}
        run = new_submission(workflow, documents, checkpoint_seconds=1, **fields).run
        names = (until,) if isinstance(until, str) else until
        agenda = workflow.agenda(self._take_steps(workflow, documents, names))
        return replace(run, state="running", agenda=agenda)

    def _take_steps(
        self, workflow: Workflow, documents: RunDocuments, until: tuple[str, ...] = ()
    ) -> list[Step]:
        finished = list[Step]()
        for ref, contents in documents.contents.items():
            self.store.put(ref.key, contents)
        while (history := workflow.replay(finished)).forecast:
            if history.forecast[0].name in until:
                break
            step, data = workflow.agenda(finished).steps[-1], history.forecast[0].data
            self.observation = data.observation
            self.plan = Plan.decode(documents.contents[data.plan])
            result = self.run(history.forecast[0].operation)
            finished.append(replace(step, manifest=result.manifest, statistics=self.statistics))
        return finished

    def _finish(self, new: NewInvert | NewSelfcal) -> Finished:
        workflow, documents = self._build(new)
        history = workflow.replay(steps := self._take_steps(workflow, documents))
        image, model = history.outcomes[-1].result, history.latest("model")
        passes = (each.data.observation for each in history.outcomes if each.reads_visibilities)
        return Finished(
            history,
            pixels := self.pixels(image),
            self.pixels(model.result) if model else 0 * pixels,
            image.image(self.store).beam,
            workflow.aliases(history).get("gains") not in (None, "survey-sources"),
            sum(each.accepted.visibilities for each in passes) / self._visibilities,
            workflow.agenda(steps),
        )
