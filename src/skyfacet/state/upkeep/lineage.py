"""What each run has used, by its own record, and so what is old enough to be deleted."""

import threading
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from graphlib import TopologicalSorter

from skyfacet.catalog import Catalog
from skyfacet.state.runs import folder, folders_named
from skyfacet.state.runs.keys import folders_of
from skyfacet.state.upkeep.users import records_of


@dataclass(frozen=True, slots=True)
class RunInputs:
    """A run's owner, the Unix time at which it ended, and the folders of all that it used."""

    owner: str
    finished: float | None
    folders: frozenset[str]


class Lineage:
    """The inputs of all runs. It reads a record again only if that has changed.

    Safe to share between threads.
    """

    def __init__(self, catalog: Catalog) -> None:
        self._catalog, self._lock = catalog, threading.Lock()
        self._known: dict[str, tuple[int, RunInputs | None]] = {}  # with each record's version

    def of_all(self) -> dict[str, RunInputs]:
        """Return them by the id of each run whose record can be read."""
        with self._lock:
            listed = self._catalog.versions("runs/").items()
            versions = {key.removeprefix("runs/"): version for key, version in listed}
            self._known = {id: e for id, e in self._known.items() if versions.get(id) == e[0]}
            for id, run, _ in records_of(self._catalog, versions.keys() - self._known.keys()):
                inputs = None
                if run:
                    folders = frozenset(folders_named(run) | folders_of(run.observation))
                    inputs = RunInputs(run.owner, run.finished, folders)
                self._known[id] = versions[id], inputs
            return {id: inputs for id, (_, inputs) in self._known.items() if inputs}

    def users_of(self, place: str) -> list[str]:
        """List the runs that have used the run, model or observation in this folder."""
        return sorted(id for id, each in self.of_all().items() if place in each.folders)


def old_runs(
    runs: Mapping[str, RunInputs], owners: Collection[str], before: float
) -> tuple[list[str], set[str]]:
    """Choose these owners' runs that ended before a time, unless a remaining run used them.

    Returns:
        Their ids, each before those of the runs that it used, and the folders that the remaining
        runs have used.
    """
    old = {
        folder(id): id
        for id, each in runs.items()
        if each.owner in owners and each.finished is not None and each.finished < before
    }
    remaining, used = [id for id in runs if folder(id) not in old], set[str]()
    while remaining:
        folders = runs[remaining.pop()].folders
        remaining += [old.pop(each) for each in folders if each in old]
        used |= folders
    inputs = {id: [old[e] for e in runs[id].folders if old.get(e, id) != id] for id in old.values()}
    return list(TopologicalSorter(inputs).static_order())[::-1], used
