"""Finding the objects that a run's lost passes and workers have left, before the run has ended.

They would otherwise hold the room in which their work must be done again. Only objects with random
keys are taken, since no later pass can write those again. `FencedRun.free_orphans` deletes them.
"""

from collections.abc import Iterable, Iterator

from skyfacet.errors import MissingObjectError
from skyfacet.state.artifacts import Manifest
from skyfacet.state.cubes.scratch import Scratch, names_in
from skyfacet.state.records import PIECES, Run, decode
from skyfacet.state.runs import Runs
from skyfacet.state.runs.checkpoints import FinishedFacet, read_checkpoint
from skyfacet.state.runs.keys import folder, pieces_folder, unfinished_folder
from skyfacet.store import Store, read

_OF_FACETS = "tiles", "checkpoints", "density", "gains", "sources", "copies"
_OF_UNITS = "predicted", "indices", "planes", PIECES


def orphans_among(keys: Iterable[str], runs: Runs, run: Run, with_saves: bool) -> list[str]:
    """Return those keys that nothing in a run's record leads to, although a live pass may.

    `with_saves` adds the saved work of unfinished planes, which is only a cache.

    Raises:
        DamagedError: Something that may name them cannot be read.
    """
    places = tuple(f"{folder(run.id)}{each}/" for each in _OF_FACETS + _OF_UNITS)
    places += (unfinished_folder(run.id),) * with_saves
    named = {ref.key for ref in runs.referenced_objects(run)}
    named.update(_in_checkpoints(runs.store, run), _in_scratch(runs.store, run))
    own = (key for key in keys if key.startswith(places))
    return [key for key in own if named.isdisjoint({key, key.rpartition(".")[0]})]  # as in a sweep


def find_orphans(runs: Runs, run: Run, with_saves: bool) -> list[str]:
    return orphans_among(runs.stored_parts(run.id), runs, run, with_saves)


def _in_checkpoints(store: Store, run: Run) -> Iterator[str]:
    """Yield the keys in finished facets' results, and in a scatter's lists of its pieces."""
    pieces, is_scatter = pieces_folder(run.id), run.step.kind == PIECES
    for checkpoint in (each for each in run.checkpoints.values() if is_scatter or each.done >= 1):
        saved = read_checkpoint(store, checkpoint.copies[0])[1]
        if isinstance(saved, FinishedFacet):
            yield from (ref.key for ref in saved.objects)
            lists = list(saved.objects.values())
        else:
            lists = [saved.data]  # whose rows of sums only add names that no object has
        if is_scatter:
            yield from (pieces + name for rows in lists for name in names_in(rows))


def _in_scratch(store: Store, run: Run) -> Iterator[str]:
    """Yield the keys of the finished scatters' pieces, and of the pages that list them."""
    for step in (each for each in run.steps if each.kind == PIECES):
        if manifest := step.manifest or (run.held and run.held.manifest):
            listing = decode(Manifest, read(store, manifest)).scattered[0]
            for page in decode(Scratch, read(store, listing)).pages:
                yield page.rows.key
                try:
                    rows = read(store, page.rows, page.start)
                except MissingObjectError:  # it was freed or lost, so its pieces are of no use
                    continue
                yield from (pieces_folder(run.id) + name for name in names_in(rows))
