"""Checking that the store has every object that the catalog names.

A store can check its own copies against each other, but only the catalog knows what ought to be
there. A scrub changes nothing in the store, and may run at any time beside other work.
It also checks the catalog's index against the records.
"""

import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial

from skyfacet.catalog import Catalog
from skyfacet.errors import SkyfacetError, UnavailableError
from skyfacet.state.artifacts import refs_in
from skyfacet.state.cluster.versions import has_earlier_format
from skyfacet.state.images.models import Models
from skyfacet.state.index.keeping import discard, first_difference
from skyfacet.state.observations import Observations
from skyfacet.state.records import decode, encode
from skyfacet.state.runs import Runs
from skyfacet.store import Store, find_damage

_KEY = "scrub"
_MAX_LOOKS = 4

_Check = Callable[[], Iterator[str]]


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
    """Check every observation, model and run, and record the outcome in a current catalog.

    Args:
        read_all: Whether to read every byte and check its checksum. Otherwise only the tables that
            name objects are read, and each object is merely asked for.
        report: Called with a sentence for each problem.
    """
    checks = _ScrubChecks(catalog, store, read_all).all()
    damaged = report_problems(catalog, checks, report)
    if difference := first_difference(Runs(catalog, store)):
        report(f"The catalog's index is wrong ({difference}), so the leader will build it again.")
        discard(catalog)
    outcome = ScrubReport(time.time(), len(checks), damaged)
    if not has_earlier_format(catalog):
        catalog.commit({}, {_KEY: encode(outcome)})
    return outcome


def record_keys(catalog: Catalog) -> list[str]:
    """List the key of each observation, model and run, whether or not its record can be read."""
    return [
        *catalog.versions("observations/"),
        *(key for key, entry in catalog.scan("models/").items() if entry.value),
        *catalog.versions("runs/"),
    ]


def report_problems(
    catalog: Catalog, checks: Mapping[str, _Check], report: Callable[[str], None]
) -> int:
    """Run the check of each record, report the problems that last, and count those with any."""
    damaged = 0
    for key, check in checks.items():
        if problems := _lasting_problems(catalog, key, check):
            damaged += 1
            kind, name = key.split("/", 1)
            for problem in problems:
                report(f"{kind.removesuffix('s').title()} {name}: {problem}")
    return damaged


def _lasting_problems(catalog: Catalog, key: str, check: _Check) -> list[str]:
    """Return the problems that two looks at one thing have in common.

    That clears what was being deleted, sealed, mended or replaced during one of them.
    """
    seen = set[str]()
    for _ in range(_MAX_LOOKS):
        found = _problems(catalog, key, check)
        if not found or not seen.isdisjoint(found):
            return [problem for problem in found if problem in seen]
        seen.update(found)
    return []


def _problems(catalog: Catalog, key: str, check: _Check) -> list[str]:
    """Look once at the thing whose record is at `key`. Only an outage stops the whole scrub."""
    found = []
    try:
        for problem in check():
            found.append(problem)
    except UnavailableError:
        raise
    except Exception as error:
        is_foreseen = isinstance(error, SkyfacetError)
        found.append(str(error) if is_foreseen else f"It could not be checked ({error!r}).")
    return list(dict.fromkeys(found)) if found and catalog.get(key) else []


class _ScrubChecks:
    """The checks of a scrub, each of which reads its record afresh and yields any problems."""

    def __init__(self, catalog: Catalog, store: Store, read_all: bool) -> None:
        self._catalog, self._store, self._read_all = catalog, store, read_all
        self._observations, self._runs = Observations(catalog, store), Runs(catalog, store)
        self._models = Models(catalog, store)

    def all(self) -> dict[str, _Check]:
        """Return a check for each record, by its key, whether or not it can be read."""
        keys = record_keys(self._catalog)
        return {key: partial(self._check, *key.split("/", 1)) for key in keys}

    def _check(self, kind: str, name: str) -> Iterator[str]:
        if kind == "observations":
            yield from self._observations.find_damage(name, self._read_all)
        elif kind == "runs":
            run = self._runs.get(name)
            yield from find_damage(self._store, self._runs.needed_objects(run), self._read_all)
            for chunks in self._runs.unsealed_chunks(run):
                yield from self._observations.damage_to_chunks(chunks, self._read_all)
        else:
            yield from find_damage(self._store, refs_in(self._models.find(name)), self._read_all)
