"""The bodies of the HTTP API's requests and responses about users and their tokens."""

from typing import Any

from pydantic import Field

from skyfacet.api.schemas import RequestBody, ResponseBody


class UserSettings(RequestBody):
    """A change to a user's rights and quotas.

    Fields that are left out stay as they are. A quota of null is no limit.
    """

    admin: bool = False
    share: float = Field(default=1.0, ge=0.01, le=100, description="Against other users'.")
    max_runs: int | None = Field(default=20, ge=0, lt=2**31, description="Queued at once.")
    max_bytes: int | None = Field(default=None, ge=0, lt=2**63, description="Stored.")

    def given(self) -> dict[str, Any]:
        return self.model_dump(exclude_unset=True)


class UserInfo(ResponseBody):
    name: str
    admin: bool
    share: float
    max_runs: int | None
    max_bytes: int | None


class NewToken(RequestBody):
    label: str = Field(default="", max_length=100, description="Says where it is used.")


class TokenInfo(ResponseBody):
    id: str
    label: str
    created: float


class IssuedToken(TokenInfo):
    token: str = Field(repr=False)
