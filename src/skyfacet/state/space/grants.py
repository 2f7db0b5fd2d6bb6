"""How much of the store's room a queued run has been granted, has filled, and has kept for it.

Each figure follows from the run's own record, without its earlier steps. `room` adds them up.
"""

import math
from bisect import bisect_right
from dataclasses import replace

from skyfacet.state.observations import copy_bytes
from skyfacet.state.records import PIECES, Run
from skyfacet.state.runs import bytes_written

BLOCK = 2**12
"""A disk rounds each object up to a multiple of so many bytes."""

STEP_OVERHEAD = RECEIPT_OVERHEAD = 2 * BLOCK
"""The bytes for a step's manifest, or for a unit's index, and for rounding up its other object."""

CHUNK_OVERHEAD = 128
"""The bytes for a predicted chunk's entry in its unit's index."""

LISTS_SHARE = 1 / 256
"""The lists of a large result's objects and checksums take less than this share of its size."""


def granted_bytes(run: Run) -> int:
    """Return the room that a run has been given for its results and scratch, written or not."""
    if run.kind == "regroup":
        has_scratch = run.provenance.settings.get("shuffle", True)
        return copy_bytes(run.observation) // (1 if has_scratch else 2)
    return run.stored_bytes if run.room_bytes is None else run.room_bytes


def unwritten_bytes(run: Run) -> int:
    """Estimate the part of its grant that a run has yet to fill."""
    if run.kind == "regroup":
        return round(granted_bytes(run) * (1 - run.saved_progress))
    return max(granted_bytes(run) - bytes_written(run) - _scratch_bytes(run), 0)


def _scratch_bytes(run: Run) -> int:
    """Return the part of its grant that a run's finished scatters have filled."""
    is_to_be_freed = run.lacks_scratch and run.step.kind != PIECES
    return 0 if is_to_be_freed else run.agenda.scattered_bytes


def overhead_bytes(run: Run) -> int:
    """Return what a run stores besides the pixels and the samples that its grant counts.

    The padding is not known for a regrouping, a solve, batches, or a run of format 4.
    """
    granted, chunks = granted_bytes(run), run.observation.accepted.chunks
    late = 2 * bool(run.provenance.settings.get("follow"))  # a plan and a workflow, at the seal
    steps = max(len(run.steps), run.steps_done + (not run.step.manifest)) + len(run.agenda.forecast)
    indices = STEP_OVERHEAD * (steps + late) + RECEIPT_OVERHEAD * run.receipts
    indices += CHUNK_OVERHEAD * chunks * (run.kind == "predict")
    if run.padding is None:
        return indices + unknown_padding(granted)
    return indices + math.ceil(granted * (run.padding + LISTS_SHARE))


def unknown_padding(size: int) -> int:
    """Allow for padding that no plan tells: a quarter up to 256 MiB, or else a sixteenth."""
    return max(min(size // 4, 2**28), size // 16)


def grant_for_plan(run: Run, planned: Run) -> int:
    """Return what is left of a run's grant, once it has paid for a new plan's larger overhead."""
    granted = granted_bytes(run)
    more = overhead_bytes(replace(planned, room_bytes=granted)) - overhead_bytes(run)
    return max(granted - max(more, 0), 0)


def kept_bytes(run: Run) -> int:
    """Return the free room that is kept for a queued run.

    Its checkpoints go when their step ends, so the later steps can have their room.
    """
    return unwritten_bytes(run) - lent_bytes(run) + overhead_bytes(run)


def grant_after_giving(run: Run, size: float) -> int:
    """Return the largest grant with which `size` bytes less are kept for a run, or else 0."""
    grants, kept = range(1, granted_bytes(run)), kept_bytes(run) - size
    return bisect_right(grants, kept, key=lambda each: kept_bytes(replace(run, room_bytes=each)))


def still_to_store(run: Run, held: float) -> int:
    """Leave out `held` more bytes of the grant, and the overhead of all that has been written."""
    rest = max(unwritten_bytes(run) - held, 0)
    rest += overhead_bytes(run) * rest / max(granted_bytes(run), 1)
    return round(rest) - lent_bytes(run)


def lent_bytes(run: Run) -> int:
    """Return the part of its later steps' room that a run's checkpoints fill meanwhile."""
    return min(_later_bytes(run), _checkpoint_bytes(run))


def _later_bytes(run: Run) -> int:
    """Return the part of a run's grant that only its later steps will fill."""
    unwritten = unwritten_bytes(run)
    return max(unwritten - (run.agenda.step_bytes or unwritten), 0)


def _checkpoint_bytes(run: Run) -> int:
    return sum(copy.size for each in run.checkpoints.values() for copy in each.copies)


def filled_bytes(run: Run) -> int:
    """Estimate what a queued run has in the store, for a store that cannot tell its use."""
    if run.kind == "regroup":  # whose copy counts in full from the start
        return _scratch_bytes(run) - unwritten_bytes(run)
    return bytes_written(run) + _checkpoint_bytes(run) + _scratch_bytes(run)
