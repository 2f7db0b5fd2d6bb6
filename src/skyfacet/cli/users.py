"""Commands for users and their tokens."""

from typing import Annotated, Any

import typer

from skyfacet.api.user_schemas import UserSettings
from skyfacet.cli.runs import Json
from skyfacet.cli.service import connect
from skyfacet.client import Client, display
from skyfacet.data import quantities
from skyfacet.errors import BadInputError, NotFoundError

users = typer.Typer(help="Add, list, change and remove users.")
tokens = typer.Typer(help="Make, list and revoke tokens.")

Name = Annotated[str, typer.Argument(metavar="NAME", help="The user.")]
Admin = Annotated[bool | None, typer.Option(help="May change anyone's work, and manage users.")]
Share = Annotated[float | None, typer.Option(help="Of the cluster, against others'. At first 1.")]
MostRuns = Annotated[
    str | None, typer.Option(metavar="N", help="Queued at once, or none. At first 20.")
]
MostBytes = Annotated[
    str | None, typer.Option(metavar="SIZE", help="Stored, such as 50TB, or none. At first none.")
]
Holder = Annotated[str | None, typer.Option(help="For admins: whose. Default: your own.")]


def whoami(json: Json = False) -> None:
    """Show whose token is in use."""
    with connect() as client:
        me = client.users.me()
    if json:
        display.print_json(me)
    else:
        print(f"{me.name} (admin)" if me.admin else me.name)


@users.command("add")
def add_user(
    name: Name,
    admin: Admin = None,
    share: Share = None,
    max_runs: MostRuns = None,
    max_bytes: MostBytes = None,
) -> None:
    """Add a user, and print their first token."""
    settings = _settings(admin, share, max_runs, max_bytes)
    with connect() as client:
        client.users.add(name, settings)
        _print_token(client.users.issue(name, "first").token)


@users.command("list")
def list_users(json: Json = False) -> None:
    """List the users, with their quotas and what they store."""
    with connect() as client:
        found = client.users.all()
        if json:
            display.print_json(found)
            return
        stored = client.users.holdings()
    display.print_table(
        ["name", "role", "share", "most runs", "stored", "most bytes"],
        (
            [
                user.name,
                "admin" if user.admin else "",
                f"{user.share:g}",
                "" if user.max_runs is None else user.max_runs,
                display.size_text(stored.get(user.name, 0)),
                "" if user.max_bytes is None else display.size_text(user.max_bytes),
            ]
            for user in found
        ),
    )


@users.command("set")
def change_user(
    name: Name,
    admin: Admin = None,
    share: Share = None,
    max_runs: MostRuns = None,
    max_bytes: MostBytes = None,
) -> None:
    """Change a user's role, share or quotas."""
    settings = _settings(admin, share, max_runs, max_bytes)
    with connect() as client:
        client.users.change(name, settings)
    print(f"{name} is changed.")


@users.command("remove")
def remove_user(name: Name) -> None:
    """Remove a user and their tokens. Their runs and observations stay."""
    with connect() as client:
        if name not in [user.name for user in client.users.all()]:
            raise NotFoundError(f"There is no user {name}: `skyfacet users list` lists them.")
        client.users.remove(name)
    print(f"{name} is removed.")


@tokens.command("add")
def add_token(
    label: Annotated[str, typer.Option(help="Says where it is used.")] = "", user: Holder = None
) -> None:
    """Print a new token."""
    with connect() as client:
        _print_token(client.users.issue(_token_owner(client, user), label).token)


@tokens.command("list")
def list_tokens(user: Holder = None, json: Json = False) -> None:
    """List the tokens' ids. The tokens themselves are not kept."""
    with connect() as client:
        found = client.users.tokens(_token_owner(client, user))
    if json:
        display.print_json(found)
        return
    rows = ([token.id, token.label, display.time_text(token.created)] for token in found)
    display.print_table(["id", "label", "created"], rows)


@tokens.command("revoke")
def revoke_token(id: Annotated[str, typer.Argument(metavar="ID")], user: Holder = None) -> None:
    """Make a token useless, within two seconds."""
    with connect() as client:
        user = _token_owner(client, user)
        if id not in [token.id for token in client.users.tokens(user)]:
            raise NotFoundError(f"{user} has no token {id}: `skyfacet tokens list` lists them.")
        client.users.revoke(user, id)
    print(f"Token {id} is revoked.")


def _token_owner(client: Client, named: str | None) -> str:
    name = named or client.users.me().name
    if name == "cluster":
        raise BadInputError("The cluster's own token is no user's: name a user with --user.")
    return name


def _print_token(token: str) -> None:
    print(token)
    display.aside("Keep this token as SKYFACET_TOKEN: it cannot be shown again.")


def _settings(
    admin: bool | None, share: float | None, max_runs: str | None, max_bytes: str | None
) -> UserSettings:
    given: dict[str, Any] = {"admin": admin, "share": share}
    given = {name: value for name, value in given.items() if value is not None}
    for name, text, read in (
        ("max_runs", max_runs, str),
        ("max_bytes", max_bytes, quantities.byte_size),
    ):
        if text is not None:
            given[name] = None if text == "none" else read(text)
    return UserSettings(**given)
