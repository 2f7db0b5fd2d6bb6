"""What an observation, a model or a run is charged for. The index adds these up by owner."""

from skyfacet.state.artifacts import StoredImage
from skyfacet.state.observations.senders import RECORD_BYTES
from skyfacet.state.records import Observation, Run, encode

RECORD_OVERHEAD = 500
"""Bytes that a record is charged beyond its value, for its keys and for the catalog's index."""

RECEIPT_BYTES = 1000
"""What a receipt counts for, with that overhead."""


def record_bytes(record: object) -> int:
    """Return the bytes that a record of the catalog counts for against its owner's quota."""
    return len(encode(record)) + RECORD_OVERHEAD


def steps_bytes(run: Run, count: int) -> int:
    """Return what so many other steps of a run count for, each like its latest."""
    return count * len(encode(run.step))


def receipt_bytes(run: Run) -> int:
    return run.receipts * RECEIPT_BYTES


def run_bytes(run: Run, size: int) -> int:
    """Return what a run counts for in the catalog, with its steps, if its record has this size."""
    earlier = run.agenda.step_number - bool(run.step.manifest)
    return size + RECORD_OVERHEAD + steps_bytes(run, earlier)


def observation_bytes(observation: Observation, size: int) -> int:
    """Return the same for an observation, with its senders' records."""
    return size + RECORD_OVERHEAD + observation.senders * RECORD_BYTES


def tiles_bytes(model: StoredImage | None) -> int:
    return sum(tile.size for tile in set(model.tiles) if tile) if model else 0
