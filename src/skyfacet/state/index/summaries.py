"""What the index holds of one run, observation or model, which follows from its records alone."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice
from urllib.parse import quote

from skyfacet.catalog import MAX_KEYS, Entry
from skyfacet.errors import UnreadableError
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.observations import Observations
from skyfacet.state.records import ModelClaim, Observation, Run, ShownState, decode, encode
from skyfacet.state.runs import ACTIVE, Runs, decode_ticket, folders_in_use, is_following
from skyfacet.state.runs.keys import kept_key
from skyfacet.state.space import charges, grants

ROWS = "index/rows/"

ANY_FOLDER = "*/"
MOST_FOLDERS = 16
"""A run that uses more is listed as a user of `ANY_FOLDER`, so that its rows fit in a commit."""

_KEYS_OF_A_RECORD = 3


@dataclass(frozen=True)
class Summary:
    """One thing's part in its owner's totals, and its rows in the lists."""

    owner: str
    amounts: dict[str, int]  # see `Totals`
    rows: dict[str, str] = field(default_factory=dict)  # by key, less `ROWS`


@dataclass(frozen=True)
class QueueRow:
    """What the list of unfinished runs says of each."""

    state: ShownState
    kept_bytes: int  # of the store's free room
    has_lent: bool  # some of its room, to its own checkpoints
    is_following: bool


def list_prefix(name: str, owner: str = "") -> str:
    """Return what the rows of a list begin with, for one owner or for all.

    The lists are `queue`, `observations`, and one for each state in which a run can end. The rest
    of a row's key is ORDER/NAME.
    """
    return f"{name}/{quote(owner, safe='')}/"


def users_prefix(folder: str) -> str:
    return f"users/{folder}"


def summaries_of(runs: Runs, keys: Iterable[str]) -> Iterator[tuple[str, Summary | None]]:
    """Read and sum up the records of these keys. One that is gone or unreadable gives None."""
    keys, observations = iter(keys), Observations(runs.catalog, runs.store)
    while batch := list(islice(keys, MAX_KEYS // _KEYS_OF_A_RECORD)):
        found = runs.catalog.get_many([each for key in batch for each in _keys_of(key)])
        for key in batch:
            (kind, name), summary = key.split("/", 1), None
            with suppress(UnreadableError):
                if kind == "runs":
                    summary = _of_run(name, found)
                elif kind == "models":
                    summary = _of_model(name, found)
                elif key in found:
                    summary = _of_observation(observations, found[key].value)
            yield key, summary


def _keys_of(key: str) -> list[str]:
    kind, name = key.split("/", 1)
    others = {"runs": ("queue", "kept"), "models": ("claims", "uploads")}.get(kind, ())
    return [key, *(f"{other}/{name}" for other in others)]


def _of_run(id: str, found: Mapping[str, Entry]) -> Summary | None:
    record, queued, kept = map(found.get, (f"runs/{id}", f"queue/{id}", kept_key(id)))
    ticket, run = decode_ticket(queued) if queued else None, None
    with suppress(UnreadableError):
        run = decode(Run, record.value) if record else None
    folders = folders_in_use(run, ticket)
    if len(folders) > MOST_FOLDERS or (ticket and ticket.needs is None):
        folders = {ANY_FOLDER}
    rows = {users_prefix(folder) + id: "" for folder in sorted(folders)}
    if not (run and record):
        return Summary(ticket.owner, {"in_queue": 1}, rows) if ticket else None
    size = max(run.stored_bytes, int(kept.value) if kept else 0)
    amounts = {
        "store": size,
        "filled": grants.filled_bytes(run) if run.state in ACTIVE else size,
        "catalog": charges.run_bytes(run, len(record.value)),
        "receipts": charges.receipt_bytes(run),
        "in_queue": int(bool(ticket)),
        run.shown_state: 1,
    }
    if run.state in ACTIVE:
        room = grants.kept_bytes(run), bool(grants.lent_bytes(run))
        row = encode(QueueRow(run.shown_state, *room, is_following(run))).decode()
        rows |= _rows("queue", run.owner, f"{_in_order(run.submitted)}/{id}", row)
    else:
        rest = f"{_in_reverse(run.finished)}/{id}"
        rows |= _rows(run.state, run.owner, rest, _in_order(run.submitted))
    return Summary(run.owner, {name: each for name, each in amounts.items() if each}, rows)


def _of_observation(observations: Observations, record: bytes) -> Summary:
    found = decode(Observation, record)
    amounts = {"catalog": charges.observation_bytes(found, len(record)), "observations": 1}
    if found.state == "open":
        amounts[f"growing/observations/{found.name}"] = 1
    else:
        amounts |= dict.fromkeys(["store", "filled"], observations.stored_bytes(found))
    rest = f"{_in_reverse(found.created)}/{found.name}"
    return Summary(found.owner, amounts, _rows("observations", found.owner, rest, ""))


def _of_model(id: str, found: Mapping[str, Entry]) -> Summary | None:
    if not (claim := found.get(f"claims/{id}")):
        return None
    record, image = found.get(f"models/{id}"), None
    with suppress(UnreadableError):
        image = decode(StoredImage, record.value) if record and record.value else None
    amounts = {"catalog": charges.record_bytes(image)}
    if f"uploads/{id}" in found:
        amounts[f"growing/models/{id}"] = 1
    else:
        amounts |= dict.fromkeys(["store", "filled"], charges.tiles_bytes(image))
    return Summary(decode(ModelClaim, claim.value).owner, amounts)


def _rows(name: str, owner: str, rest: str, value: str) -> dict[str, str]:
    return {list_prefix(name, each) + rest: value for each in ("", owner)}


def _in_order(unix_time: float | None) -> str:
    return f"{_microseconds(unix_time):017d}"


def _in_reverse(unix_time: float | None) -> str:
    return f"{10**17 - 1 - _microseconds(unix_time):017d}"


def _microseconds(unix_time: float | None) -> int:
    return min(max(round(1e6 * (unix_time or 0)), 0), 10**17 - 1)
