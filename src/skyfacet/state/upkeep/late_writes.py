"""Clearing away what a paused or cut-off node's workers stored after a folder had been cleared.

Only a worker's own supervisor can kill it. So while a node is silent, its workers may still write
for runs that have ended since. Once it reports again they are killed, and those folders are cleared
again.
"""

from contextlib import suppress

from skyfacet.catalog import Catalog
from skyfacet.errors import NotFoundError
from skyfacet.state.cluster.nodes import NODES
from skyfacet.state.runs.keys import kept_key
from skyfacet.state.upkeep.deletion import Deletion

_SWEPT, _DELETED = kept_key(""), "deleted/"


class LateWrites:
    """Call `find` at intervals. A node is silent if it has not reported between two calls."""

    def __init__(self, catalog: Catalog, deletion: Deletion) -> None:
        self._catalog, self._deletion = catalog, deletion
        self._reports: dict[str, int] = {}
        self._silent: set[tuple[str, int]] = set()  # each report's key and version
        self._due: set[str] = set()

    def find(self) -> list[str]:
        """List the marks of what was swept or deleted while a node was silent that is now back."""
        reports = self._catalog.versions(NODES)
        if ended := self._silent - reports.items():
            since = min(version for _, version in ended)
            marks = self._catalog.versions(_SWEPT) | self._catalog.versions(_DELETED)
            self._due.update(mark for mark, version in marks.items() if version > since)
        self._silent, self._reports = reports.items() & self._reports.items(), reports
        return sorted(self._due)

    def clear(self, mark: str) -> None:
        with suppress(NotFoundError):  # a run that has been deleted since
            if mark.startswith(_DELETED):
                self._deletion.empty(mark.removeprefix(_DELETED))
            else:
                self._deletion.sweep_run(mark.removeprefix(_SWEPT))
        self._due.discard(mark)
