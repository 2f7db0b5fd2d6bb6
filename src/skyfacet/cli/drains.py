"""Taking a node out of work before it is stopped, and putting it back."""

import sys
from typing import Annotated

import typer

from skyfacet.cli.service import connect

NodeName = Annotated[str, typer.Argument(metavar="NODE", help="As `skyfacet nodes` names it.")]


def drain(
    node: NodeName,
    wait: Annotated[bool, typer.Option("--wait", help="Until it can be stopped.")] = False,
    # Saves a node's work even if the others cannot take it over. It is off because runs may then
    # wait. Give it to stop a whole cluster, or a node that must go. Its gain was not measured. See
    # journal/operators.md.
    force: Annotated[
        bool, typer.Option("--force", help="Even if the other nodes cannot take over.")
    ] = False,
) -> None:
    """Move all work off a node, and give it no more until `undrain`, even if it restarts."""
    with connect() as client:
        found = client.drain(node, force)
        for warning in found.warnings:
            print(warning, file=sys.stderr, flush=True)
        if wait:
            found = client.await_drain(node)
    print(f"Node {node} is {found.state}.")


def undrain(node: NodeName) -> None:
    """Let a drained node work again."""
    with connect() as client:
        client.undrain(node)
    print(f"Node {node} is active.")
