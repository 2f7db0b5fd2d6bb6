"""Commands that pause, resume and prioritise runs, and that delete old work."""

import math
import sys
import time
from collections.abc import Iterator
from functools import partial
from statistics import median_low
from typing import Annotated

import typer

from skyfacet.api.schemas import Priority
from skyfacet.cli.runs import RunId
from skyfacet.cli.service import connect
from skyfacet.client import Client
from skyfacet.client.old_work import Target, old_targets
from skyfacet.data import quantities
from skyfacet.errors import BadInputError, ConflictError

_REPORT_SECONDS = 60.0  # more than the age of any live node's report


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
    me = client.users.me().name
    owners = {owner} if owner else {me, client.owner} if me == "cluster" else {me}
    return old_targets(client, before, owners, observations)
