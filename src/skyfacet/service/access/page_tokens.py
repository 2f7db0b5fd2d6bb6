"""The tokens that browsers keep, which are worthless once a local cluster has stopped.

Whoever listens next on its port is sent what an open page sends, and can read what it has stored.
So a page holds the user's token only encrypted, by a key that lasts for one start of the cluster.
"""

import base64
import hmac

from cryptography.fernet import Fernet, InvalidToken

_PREFIX = "page:"


class PageTokens:
    """The conversion between a token and the form of it that a browser may keep."""

    def __init__(self, secret: str) -> None:
        key = hmac.digest(secret.encode(), b"skyfacet page", "sha256")
        self._cipher = Fernet(base64.urlsafe_b64encode(key))

    def seal(self, token: str) -> str:
        return _PREFIX + self._cipher.encrypt(self.open(token).encode()).decode()

    def open(self, token: str) -> str:
        """Return the token inside a page's token, and any other text as it is."""
        if not token.startswith(_PREFIX):
            return token
        try:
            return self._cipher.decrypt(token.removeprefix(_PREFIX).encode()).decode()
        except InvalidToken:
            return token
