"""Finding the objects that a run's lost passes and workers have left, before the run has ended.

They would otherwise hold the room in which their work must be done again. Only objects with random
keys are taken, since no later pass can write those again. `FencedRun.free_orphans` deletes them.
"""

from collections.abc import Iterable

from skyfacet.state.checkpoints import FinishedFacet, read_checkpoint
from skyfacet.state.records import PIECES, Run
from skyfacet.state.runs import Runs, folder

_FOLDERS = "tiles", "checkpoints", "predicted", "indices"


def orphans_among(keys: Iterable[str], runs: Runs, run: Run) -> list[str]:
    """Return those keys that nothing in a run's record leads to, although a live pass may.

    Raises:
        DamagedError: Something that may name them cannot be read.
    """
    has_scratch = run.checkpoints or run.held or any(e.kind == PIECES for e in run.steps[:-1])
    places = tuple(f"{folder(run.id)}{each}/" for each in _FOLDERS + (PIECES,) * (not has_scratch))
    named = {ref.key for ref in runs.referenced_objects(run)}
    for checkpoint in (each for each in run.checkpoints.values() if each.done >= 1):
        if isinstance(saved := read_checkpoint(runs.store, checkpoint.copies[0])[1], FinishedFacet):
            named |= {ref.key for ref in saved.objects}
    own = (key for key in keys if key.startswith(places))
    return [key for key in own if named.isdisjoint({key, key.rpartition(".")[0]})]  # as in a sweep


def find_orphans(runs: Runs, run: Run) -> list[str]:
    return orphans_among(runs.stored_parts(run.id), runs, run)
