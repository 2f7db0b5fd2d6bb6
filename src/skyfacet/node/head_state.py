"""The state of Ray's head, kept in Redis so that the head can be restarted on another node.

The leader's Redis is the primary, and a few standby nodes replicate it. A standby that wins an
election promotes its replica and starts a head on it, and all raylets and workers carry on.
Replication is asynchronous, and nothing is written to disk. That is enough, because no answer
depends on this state: a worker that a new head does not know is simply replaced.
"""

from contextlib import suppress
from pathlib import Path
from typing import Any

from redis import Redis, RedisError
from redis.backoff import NoBackoff
from redis.retry import Retry

from skyfacet.network.certificates import Keys, write_private
from skyfacet.node.settings import NodeSettings, redis_password

_REPLY_SECONDS = 0.25
_STALE_SECONDS = 30
"""A replica that has been cut off from its primary for longer is no better than a cold start."""


class RedisServer:
    """This node's Redis server: its command, and the few requests that the supervisor
    sends to it.
    """

    def __init__(self, program: str, node: NodeSettings, folder: Path, keys: Keys | None) -> None:
        """Write the server's settings in `folder`. With `keys`, it takes mutual TLS only."""
        port, password = node.ports.redis, redis_password()
        settings = {
            "bind": node.host,
            "port": 0 if keys else port,
            "requirepass": password,
            "masterauth": password,
            "dir": f'"{folder}"',
            "loglevel": "warning",
            "set-proc-title": "no",
            "save": '""',
            "repl-diskless-sync": "yes",
            "repl-diskless-sync-delay": 0,
            "repl-diskless-load": "swapdb",
            "repl-ping-replica-period": 1,
            "repl-timeout": 10,
        }
        tls: dict[str, Any] = {}
        if keys:
            files = {"cert": keys.certificate, "key": keys.key, "ca-cert": keys.ca}
            settings |= {f"tls-{name}-file": f'"{path}"' for name, path in files.items()}
            settings |= {"tls-port": port, "tls-replication": "yes"}
            tls = {"ssl": True, "ssl_ca_certs": str(keys.ca), "ssl_keyfile": str(keys.key)}
            tls["ssl_certfile"] = str(keys.certificate)
        path = folder / "redis.conf"  # since any user can read a command line
        write_private(path, "".join(f"{k} {v}\n" for k, v in settings.items()).encode())
        self.command = [program, str(path)]
        self._client = Redis(
            node.host,
            port,
            password=password,
            socket_timeout=_REPLY_SECONDS,
            socket_connect_timeout=_REPLY_SECONDS,
            retry=Retry(NoBackoff(), 0),
            protocol=2,
            **tls,
        )

    def answers(self) -> bool:
        with suppress(RedisError, OSError):
            return bool(self._client.ping())
        return False

    def replicate(self, primary: str | None) -> bool:
        """Make Redis replicate the server at `host:port`, or with None become a primary.

        Return whether this was done.
        """
        with suppress(RedisError, OSError):
            self._client.replicaof(*(primary.rsplit(":", 1) if primary else ("NO", "ONE")))
            return True
        return False

    def is_in_step(self) -> bool | None:
        """Return True if this Redis has its primary's data, False if it is stale, and None if
        unknown.
        """
        with suppress(RedisError, OSError):
            info: Any = self._client.info("replication")
            if info.get("master_link_status") == "up":
                return True
            if info.get("master_link_down_since_seconds", 0) > _STALE_SECONDS:
                return False
        return None

    def close(self) -> None:
        self._client.close()
