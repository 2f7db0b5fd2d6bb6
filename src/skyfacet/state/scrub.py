"""Checking that the store has every object that the catalog names.

A store can check its own copies against each other, but only the catalog knows what ought to be
there. A scrub changes nothing in the store, and may run at any time beside other work.
"""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

from skyfacet.catalog import Catalog
from skyfacet.errors import DamagedError, MissingObjectError, NotFoundError
from skyfacet.state.chunk_objects import Section, StoredChunk
from skyfacet.state.models import Models
from skyfacet.state.observations import Observations
from skyfacet.state.records import decode, encode
from skyfacet.state.runs import Runs
from skyfacet.store import Ref, Store, find_damage, find_missing

_KEY = "scrub"
_READERS = 8


@dataclass(frozen=True)
class ScrubReport:
    """The outcome of the last scrub that finished."""

    finished: float  # Unix time
    checked: int  # observations, models and runs
    damaged: int  # of those


def last_scrub(catalog: Catalog) -> ScrubReport | None:
    entry = catalog.get(_KEY)
    return decode(ScrubReport, entry.value) if entry else None


def scrub(
    catalog: Catalog, store: Store, read_all: bool, report: Callable[[str], None]
) -> ScrubReport:
    """Check every observation, model and complete run, and record the outcome in the catalog.

    Args:
        read_all: Whether to read every byte and check its checksum. Otherwise only the tables that
            name objects are read, and each object is merely asked for.
        report: Called with a sentence for each problem.
    """
    checks = _ScrubChecks(catalog, store, read_all).all()
    damaged = 0
    for name, check in checks.items():
        # A second look clears a thing that was being deleted, sealed or mended during the first.
        if _problems(check) and (problems := _problems(check)):
            damaged += 1
            for problem in problems:
                report(f"{name}: {problem}")
    outcome = ScrubReport(time.time(), len(checks), damaged)
    catalog.commit({}, {_KEY: encode(outcome)})
    return outcome


def _problems(check: Callable[[], Iterator[str]]) -> list[str]:
    found = []
    try:
        for problem in check():
            found.append(problem)
    except NotFoundError:  # it has been deleted
        return []
    except DamagedError as error:
        found.append(str(error))
    return list(dict.fromkeys(found))


class _ScrubChecks:
    """The checks of a scrub, each of which reads its record afresh and yields any problems."""

    def __init__(self, catalog: Catalog, store: Store, read_all: bool) -> None:
        self._store, self._read_all = store, read_all
        self._observations, self._runs = Observations(catalog, store), Runs(catalog, store)
        self._models = Models(catalog, store)

    def all(self) -> dict[str, Callable[[], Iterator[str]]]:
        names = [observation.name for observation in self._observations.all()]
        runs = [run.id for run in self._runs.all() if run.state == "complete"]
        return {
            **{f"Observation {name}": partial(self._observation, name) for name in names},
            **{f"Model {id}": partial(self._check_model, id) for id in self._models.all()},
            **{f"Run {id}": partial(self._check_run, id) for id in runs},
        }

    def _observation(self, name: str) -> Iterator[str]:
        observation = self._observations.get(name)
        yield from self._check_objects([observation.contents] if observation.contents else [])
        for chunks in self._observations.stored_chunks(name):
            if not self._read_all:  # a chunk whose object is lost may have been sent again
                missing = set(find_missing(self._store, (chunk.key for chunk in chunks)))
                chunks = [chunk for chunk in chunks if chunk.key in missing]
            with ThreadPoolExecutor(_READERS, "scrub") as threads:
                yield from filter(None, threads.map(self._check_chunk, chunks))

    def _check_chunk(self, chunk: StoredChunk) -> str:
        try:
            chunk.read(self._store, Section.COORDINATES, Section.VISIBILITIES)
        except DamagedError as error:
            return str(error)
        return ""

    def _check_model(self, id: str) -> Iterator[str]:
        if image := self._models.find(id):
            yield from self._check_objects(list(filter(None, image.tiles)))

    def _check_run(self, id: str) -> Iterator[str]:
        run = self._runs.get(id)
        yield from self._check_objects(self._runs.referenced_objects(run))

    def _check_objects(self, refs: list[Ref]) -> Iterator[str]:
        if self._read_all:
            return find_damage(self._store, refs)
        missing = find_missing(self._store, (ref.key for ref in refs))
        return (str(MissingObjectError(key)) for key in missing)
