"""A semaphore that counts bytes."""

import threading


class ByteSemaphore:
    """A semaphore that counts bytes."""

    def __init__(self, size: int) -> None:
        self._size = size
        self._taken = 0
        self._changed = threading.Condition()
        self._turn = threading.Lock()  # so that small requests cannot starve a large one

    def take(self, size: int) -> None:
        """Reserve `size` bytes, waiting until there is room.

        A request larger than the whole budget is let through alone.
        """
        with self._turn, self._changed:
            self._changed.wait_for(lambda: not self._taken or self._taken + size <= self._size)
            self._taken += size

    def give(self, size: int) -> None:
        with self._changed:
            self._taken -= size
            self._changed.notify()
