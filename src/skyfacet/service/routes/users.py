"""Users and tokens. Admins manage users; everyone manages their own tokens."""

from dataclasses import replace
from functools import partial

from fastapi import APIRouter, Request

from skyfacet.api.schemas import Identifier
from skyfacet.api.user_schemas import IssuedToken, NewToken, TokenInfo, UserInfo, UserSettings
from skyfacet.service.access.callers import Caller
from skyfacet.service.access.fencing import current_sender
from skyfacet.service.context import Context, Shared
from skyfacet.state.cluster.identity import IdentifiedStore
from skyfacet.state.cluster.users import User

router = APIRouter(tags=["users"])


@router.get("/whoami")
async def get_caller(caller: Caller) -> UserInfo:
    return UserInfo.model_validate(caller)


@router.get("/page-token")
async def get_page_token(request: Request) -> dict[str, str]:
    """Get the caller's token in the form that a browser keeps, which ends with `skyfacet up`."""
    token = request.headers["authorization"].partition(" ")[2]
    return {"token": request.app.state.callers.page_tokens.seal(token)}


@router.get("/users")
def list_users(context: Shared) -> list[UserInfo]:
    return [UserInfo.model_validate(user) for user in context.users.all()]


@router.get("/holdings")
async def count_holdings(context: Shared) -> dict[str, int]:
    """Get the bytes that count against each owner's quota."""
    return await context.planning.run(
        partial(context.run_in_child_process, partial(_holdings, context))
    )


def _holdings(context: Context) -> dict[str, int]:
    return {owner: usage.total for owner, usage in context.holdings.count().items()}


@router.put("/users/{name}")
def add_user(context: Shared, caller: Caller, name: str, settings: UserSettings) -> UserInfo:
    caller.require_admin("add a user")
    return UserInfo.model_validate(context.users.add(User(name, **settings.given())))


@router.patch("/users/{name}")
def change_user(context: Shared, caller: Caller, name: str, settings: UserSettings) -> UserInfo:
    """Change a user's role, share or quotas. Only the settings that are given are changed."""
    caller.require_admin("change a user")
    user = context.users.change(name, lambda user: replace(user, **settings.given()))
    return UserInfo.model_validate(user)


@router.delete("/users/{name}", status_code=204)
def remove_user(context: Shared, caller: Caller, name: str) -> None:
    """Remove a user and their tokens. Their runs and observations stay."""
    caller.require_admin("remove a user")
    context.users.remove(name)
    _outlast_restores(context)


@router.get("/users/{name}/tokens")
def list_tokens(context: Shared, caller: Caller, name: str) -> list[TokenInfo]:
    caller.require(name, "That list of tokens")
    return [TokenInfo.model_validate(token) for token in context.users.get(name).tokens]


@router.post("/users/{name}/tokens")
def issue_token(context: Shared, caller: Caller, name: str, new: NewToken) -> IssuedToken:
    """Create a token for a user. The response holds the only copy of it."""
    caller.require(name, "That list of tokens")
    token, text = context.users.issue(name, new.label)
    return IssuedToken(id=token.id, label=token.label, created=token.created, token=text)


@router.delete("/users/{name}/tokens/{id}", status_code=204)
def revoke_token(context: Shared, caller: Caller, name: str, id: Identifier) -> None:
    """Revoke a token.

    It can change nothing from now on, and within two seconds cannot read or upload.
    """
    caller.require(name, "That token")
    current_sender().admitted = True  # or whoever stole it could prevent this, by writing much
    context.users.revoke(name, id)
    _outlast_restores(context)


def _outlast_restores(context: Context) -> None:
    """Keep a revocation in force even if SQLite's file of a moment ago is put back."""
    if isinstance(context.store, IdentifiedStore):
        context.store.outdate_catalog_backups()
