"""A store in this process's memory, for tests and the simulation."""

from collections.abc import Iterator

from skyfacet.errors import NotFoundError
from skyfacet.store import Bytes, Health, check_key


class MemoryStore:
    """A store that is held in this process's memory, and is lost with it."""

    remote = False

    def __init__(self) -> None:
        self.objects: dict[str, bytes] = {}

    def put(self, key: str, *parts: Bytes) -> None:
        self.objects[check_key(key)] = b"".join(parts)

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        if (data := self.objects.get(check_key(key))) is None:
            raise NotFoundError(f"The store has no object {key}.")
        return memoryview(data)[start:][:length]

    def keys(self, prefix: str) -> Iterator[str]:
        folder = f"{check_key(prefix.removesuffix('/'))}/" if prefix else ""
        return (key for key in list(self.objects) if key.startswith(folder))

    def delete(self, key: str) -> None:
        self.objects.pop(check_key(key), None)

    def health(self) -> Health:
        return Health(used_bytes=sum(map(len, list(self.objects.values()))))
