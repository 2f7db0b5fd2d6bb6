"""Marking which runs, observations and models have changed, in the commits that change them.

A mark is written without being read, so it makes no commit conflict with another. The leader
follows the queue by the marks, and removes each once the index has caught up: see `index`.
"""

from collections.abc import Iterable, Mapping

from skyfacet.catalog import Catalog, CommitGuard, is_nearly_full

MARKS = "index/head/changed/"

_KIND_OF = dict.fromkeys(["runs", "queue", "kept"], "runs") | {"observations": "observations"}
_KIND_OF |= dict.fromkeys(["models", "claims", "uploads"], "models")


class MarkingCatalog(CommitGuard):
    """A catalog that adds the marks to each commit. All that writes such records must use one."""

    def is_nearly_full(self, share_of_reserve: float = 1.0) -> bool:
        return is_nearly_full(self._catalog, share_of_reserve)

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Iterable[str] = ()
    ) -> int | None:
        delete = list(delete)
        parts = (key.partition("/") for key in (*put, *delete))
        marks = {
            f"{MARKS}{_KIND_OF[kind]}/{name}": b"" for kind, _, name in parts if kind in _KIND_OF
        }
        return self._catalog.commit(expect, {**put, **marks}, delete)


def marking(catalog: Catalog) -> Catalog:
    return catalog if isinstance(catalog, MarkingCatalog) else MarkingCatalog(catalog)


def changed_records(catalog: Catalog) -> dict[str, int]:
    """Return the version of each mark, by the key of its record."""
    return {key.removeprefix(MARKS): version for key, version in catalog.versions(MARKS).items()}
