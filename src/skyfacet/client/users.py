"""The routes for users and their tokens, as `client.users`."""

from skyfacet.api.user_schemas import IssuedToken, TokenInfo, UserInfo, UserSettings
from skyfacet.client.connection import LABORIOUS, Connection, escape


class Users:
    """The client's methods for managing users and their tokens."""

    def __init__(self, connection: Connection) -> None:
        self._request = connection.request

    def me(self) -> UserInfo:
        """Fetch the user who holds this client's token.

        For the cluster's own, that is `cluster`.
        """
        return UserInfo(**self._request("GET", "/whoami").json())

    def all(self) -> list[UserInfo]:
        return [UserInfo(**each) for each in self._request("GET", "/users").json()]

    def holdings(self) -> dict[str, int]:
        """Fetch the bytes that count against each owner's quota."""
        return self._request("GET", "/holdings", LABORIOUS).json()

    def add(self, name: str, settings: UserSettings | None = None) -> UserInfo:
        given = settings.given() if settings else {}
        return UserInfo(**self._request("PUT", _user_path(name), json=given).json())

    def change(self, name: str, settings: UserSettings) -> UserInfo:
        return UserInfo(**self._request("PATCH", _user_path(name), json=settings.given()).json())

    def remove(self, name: str) -> None:
        self._request("DELETE", _user_path(name))

    def tokens(self, name: str) -> list[TokenInfo]:
        return [
            TokenInfo(**each) for each in self._request("GET", f"{_user_path(name)}/tokens").json()
        ]

    def issue(self, name: str, label: str = "") -> IssuedToken:
        """Create a token for a user.

        If a response is lost, the retry leaves an unused token behind.
        """
        answer = self._request("POST", f"{_user_path(name)}/tokens", json={"label": label})
        return IssuedToken(**answer.json())

    def revoke(self, name: str, id: str) -> None:
        self._request("DELETE", f"{_user_path(name)}/tokens/{escape(id)}")


def _user_path(name: str) -> str:
    return f"/users/{escape(name)}"
