"""Commands that pause, resume and prioritise runs, and that delete old work."""

import math
import sys
import time
from collections.abc import Callable, Iterator
from functools import partial
from statistics import median_low
from typing import Annotated

import typer

from skyfacet.api.schemas import Priority
from skyfacet.cli.runs import RunId
from skyfacet.cli.service import connect
from skyfacet.client import Client
from skyfacet.data import quantities
from skyfacet.data.run_inputs import named_inputs
from skyfacet.errors import BadInputError, ConflictError

_REPORT_SECONDS = 60.0  # more than the age of any live node's report

Target = tuple[str, Callable[[], None]]
"""Something to delete: its description, and the function that deletes it."""


def pause(run: RunId) -> None:
    """Save a run's work and free its workers, until it is resumed."""
    with connect() as client:
        client.pause(run)
    print(f"Run {run} is paused.")


def resume(run: RunId) -> None:
    """Let a paused run go on."""
    with connect() as client:
        client.resume(run)
    print(f"Run {run} is resumed.")


def prioritise(run: RunId, priority: Annotated[Priority, typer.Argument()]) -> None:
    """Change a run's priority among its owner's runs. Admins may put one before all: urgent."""
    with connect() as client:
        client.prioritise(run, priority)
    print(f"Run {run} has {priority} priority.")


def delete(
    runs: Annotated[list[str] | None, typer.Argument(metavar="[RUN]...")] = None,
    observation: Annotated[list[str] | None, typer.Option(metavar="NAME")] = None,
    model: Annotated[list[str] | None, typer.Option(metavar="ID")] = None,
    older_than: Annotated[
        str | None,
        typer.Option(metavar="AGE", help="All your ended runs and models older than this: 30d."),
    ] = None,
    # Frees the room of old observations too, which was not measured. It is off because an
    # observation may be the only copy of its data. Give it when they can be ingested again, after a
    # --dry-run. See journal/bugs/slow-clock-gets-new-data-deleted.md.
    with_observations: Annotated[
        bool, typer.Option("--with-observations", help="Let --older-than take observations too.")
    ] = False,
    owner: Annotated[str | None, typer.Option(help="For admins: whose old work.")] = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only say what would go.")] = False,
) -> None:
    """Delete runs with their results, observations or models, for good."""
    if bool(runs or observation or model) == bool(older_than):
        raise BadInputError("Either name what to delete, or give --older-than.")
    if older_than and quantities.age(older_than) < 0:
        raise BadInputError(f"Everything is older than {older_than}: give an age such as 30d.")
    with connect() as client:
        if older_than:
            before = _earliest_clock(client) - quantities.age(older_than)
            targets = list(_old_targets(client, before, owner, with_observations))
        else:
            targets = list(_named_targets(client, runs or [], observation or [], model or []))
        for name, remove in targets:
            try:
                if not dry_run:
                    remove()
                print(f"{'Would delete' if dry_run else 'Deleted'} {name}.")
            except ConflictError as error:
                if not older_than:
                    raise
                print(f"Kept {name}. {error}", file=sys.stderr)


def _named_targets(
    client: Client, runs: list[str], observations: list[str], models: list[str]
) -> Iterator[Target]:
    for run in map(client.status, runs):
        yield f"run {run.id}", partial(client.delete_run, run.id)
    for each in map(client.observation, observations):
        yield f"observation {each.name}", partial(client.delete_observation, each)
    for model in models:
        yield f"model {model}", partial(client.delete_model, model)


def _earliest_clock(client: Client) -> float:
    """Return this machine's Unix time, or the nodes' if it is far ahead of half of them."""
    clocks = [node.seen + _REPORT_SECONDS for node in client.nodes() if node.seen]
    return min(time.time(), median_low(clocks or [math.inf]))


def _old_targets(
    client: Client, before: float, owner: str | None, observations: bool
) -> Iterator[Target]:
    """Yield the runs and other data that are old enough for `delete --older-than`.

    An observation, a model or a run counts as being as recent as the last kept run that used it.
    """
    me = client.users.me().name
    owners = {owner} if owner else {me, client.owner} if me == "cluster" else {me}

    def is_old(whose: str, when: float | None) -> bool:
        return whose in owners and when is not None and when < before

    runs = client.runs()
    old = {run.id: run for run in runs if is_old(run.owner, run.finished)}
    kept = [run for run in runs if run.id not in old]
    in_use, ids_in_use = set[str](), set[str]()
    while kept:
        run = kept.pop()
        used = named_inputs(run.provenance.settings)
        kept += [old.pop(id) for id in used if id in old]
        in_use.update(run.observation.split(", "))
        ids_in_use |= used
    for id in old:
        yield f"run {id}", partial(client.delete_run, id)
    for model in client.models():
        if is_old(model.owner, model.created) and model.id not in ids_in_use:
            yield f"model {model.id}", partial(client.delete_model, model.id)
    for each in client.observations() if observations else ():
        sealed = each.created if each.state == "sealed" else None  # until then, it is its opening
        if is_old(each.owner, sealed) and each.name not in in_use:
            yield f"observation {each.name}", partial(client.delete_observation, each)
