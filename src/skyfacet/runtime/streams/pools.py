"""The threads that serve a worker's calls, and the bound on replies that have yet to be sent."""

import threading
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from skyfacet.runtime.streams.links import Link

POOL_BYTES = 64 << 20
"""A pool begins no call while more of its replies than this are unsent."""

LINK_BYTES = 4 << 20
"""Nor does it begin one of a link that has more, so one slow caller holds up nobody else."""

STALLED_SECONDS = 2.0
"""If a pool has had to stop, links that have taken no byte for so long are closed to make room.
A slow one is kept: the bottleneck may be our own link, and its caller would only ask again."""

Answer = Callable[[], list[memoryview]]
"""Carries a call out, and returns the bytes of its reply."""


@dataclass(frozen=True)
class _UnsentReply:
    link: Link
    size: int


class ServingPool:
    """Threads that answer calls in their order of arrival. They are started as they are needed.

    Its unsent replies take at most `POOL_BYTES`, and one more reply for each thread.
    """

    def __init__(self, name: str, threads: int, clock: Callable[[], float]) -> None:
        self._name, self._unstarted, self._clock = name, threads, clock
        self._changed = threading.Condition(threading.Lock())
        self._idle = 0  # threads that have not been woken
        self._calls = deque[tuple[Link, Answer]]()
        self._set_aside: dict[Link, list[tuple[Link, Answer]]] = {}
        self._last_moves: dict[Link, tuple[int, float]] = {}  # its progress, and since when
        self._bytes_by_link = Counter[Link]()
        self.unsent_bytes = 0

    def submit(self, link: Link, answer: Answer) -> None:
        with self._changed:
            self._calls.append((link, answer))
            self._wake(1)

    def close_stalled_links(self) -> None:
        """Make room, if replies that nobody takes are keeping other calls waiting."""
        with self._changed:
            links, now = list(self._bytes_by_link), self._clock()
        before, self._last_moves = self._last_moves, {}
        for link in links:
            progress = link.progress()
            last = before.get(link)
            self._last_moves[link] = last if last and last[0] == progress else (progress, now)
        for link, (_, since) in sorted(self._last_moves.items(), key=lambda each: each[1][1]):
            if self._calls and self.unsent_bytes > POOL_BYTES and now >= since + STALLED_SECONDS:
                link.close("it does not take its replies")

    def _wake(self, count: int) -> None:
        woken = min(count, self._idle)
        self._idle -= woken
        self._changed.notify(woken)
        for _ in range(min(count - woken, self._unstarted)):
            threading.Thread(target=self._serve, name=self._name, daemon=True).start()
            self._unstarted -= 1

    def _serve(self) -> None:
        while True:
            self._answer(*self._next_call())

    def _next_call(self) -> tuple[Link, Answer]:
        with self._changed:
            while True:
                while self._calls and self.unsent_bytes <= POOL_BYTES:
                    link = self._calls[0][0]
                    if link.is_closed:
                        self._calls.popleft()
                    elif self._bytes_by_link[link] > LINK_BYTES:
                        self._set_aside.setdefault(link, []).append(self._calls.popleft())
                    else:
                        return self._calls.popleft()
                self._idle += 1
                self._changed.wait()

    def _answer(self, link: Link, answer: Answer) -> None:
        pieces = answer()
        reply = _UnsentReply(link, sum(map(len, pieces)))
        with self._changed:
            self._bytes_by_link[link] += reply.size
            self.unsent_bytes += reply.size
        link.send(pieces, partial(self._on_gone, reply))

    def _on_gone(self, reply: _UnsentReply) -> None:
        with self._changed:
            was_stopped = self.unsent_bytes > POOL_BYTES
            self.unsent_bytes -= reply.size
            if not (left := self._bytes_by_link.pop(reply.link) - reply.size):
                resumed = self._set_aside.pop(reply.link, [])
            else:
                self._bytes_by_link[reply.link], resumed = left, []
            self._calls.extendleft(reversed(resumed))
            self._wake(len(self._calls) if was_stopped else len(resumed))
