"""A history, arranged for the checker, with the right answers worked out from what was sent."""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from skyfacet import reference
from skyfacet.data.chunks import Chunk
from skyfacet.state.chunks.format import decode_chunk
from tests.faults.history import Damage, Event, Exchange, History

E = TypeVar("E", bound=Event)
Array = NDArray[Any]


def index_in(exchange: Exchange) -> int:
    """Of the chunk or tile."""
    return int(exchange.path.rpartition("/")[2])


def succeeded(exchange: Exchange) -> bool:
    return exchange.status in (200, 204)


class Record:
    def __init__(self, history: History) -> None:
        self.body = history.body
        self._events = sorted(history.events(), key=lambda event: event.start)
        self._routes: defaultdict[str, list[Exchange]] = defaultdict(list)
        for exchange in self.events(Exchange):
            path = "/".join("#" if part.isdigit() else part for part in exchange.path.split("/"))
            self._routes[f"{exchange.method} {path}"].append(exchange)
        self.runs = self._accepted("runs")
        """What was submitted, by id."""
        self.observations = self._accepted("observations")
        self.right_image = lru_cache(8)(self._invert)

    def events(self, kind: type[E]) -> list[E]:
        return [event for event in self._events if isinstance(event, kind)]

    def attempts(self, route: str) -> list[Exchange]:
        """In order of their start. In a route such as "GET /runs/ID/tiles/#", # is any number."""
        return self._routes.get(route, [])

    def answers(self, *routes: str) -> list[Exchange]:
        found = (each for route in routes for each in self.attempts(route) if succeeded(each))
        return sorted(found, key=lambda each: each.start)

    def statuses(self, run: str) -> list[Exchange]:
        return self.answers(f"PUT /runs/{run}", f"GET /runs/{run}", f"POST /runs/{run}/cancel")

    def outcome(self, run: str) -> dict[str, Any]:
        return self.statuses(run)[-1].answer

    def runs_of(self, kind: str) -> Iterator[str]:
        return (run for run, request in self.runs.items() if request["kind"] == kind)

    def acknowledged(self, observation: str) -> list[Exchange]:
        return self.answers(f"PUT /observations/{observation}/chunks/#")

    def chunks(self, observation: str) -> list[Chunk]:
        sent = {index_in(each): each.sent for each in self.acknowledged(observation)}
        return [decode_chunk(self.body(sent[index])) for index in sorted(sent)]

    def damage_to(self, prefix: str) -> list[Damage]:
        return [each for each in self.events(Damage) if each.key.startswith(prefix)]

    def damaged_chunks(self, observation: str) -> list[Damage]:
        opened = self.answers(f"PUT /observations/{observation}")[0]
        return self.damage_to(f"observations/{opened.answer['id']}/")

    def image(self, run: str) -> Array | None:
        """As it was first read, if all of it was."""
        manifests = self.answers(f"GET /runs/{run}/manifest")
        tiles = {index_in(each): each.answer for each in self.answers(f"GET /runs/{run}/tiles/#")}
        if not manifests or len(tiles) < len(manifests[0].answer["image"]["tiles"]):
            return None
        return self._assemble(manifests[0].answer["image"], [tiles[i] for i in sorted(tiles)])

    def right_visibilities(self, run: str) -> list[Array] | None:
        """For each chunk. None if the model was an image that could not be read."""
        name = self.runs[run]["model"]
        if name in self.runs:
            model, pixel = self.image(name), self.runs[name]["image"]["pixel"]
        else:
            sent = self.answers(f"PUT /models/{name}")[0].sent
            model, pixel = self._assemble(sent, sent["tiles"]), sent["geometry"]["pixel"]
        if model is None:
            return None
        samplings = [chunk.sampling for chunk in self.chunks(self.runs[run]["observation"])]
        blocks = [(sampling.uvw, sampling.frequencies) for sampling in samplings]
        return list(reference.predict_blocks(blocks, model, pixel))

    def _invert(self, observation: str, size: int, pixel: float) -> Array:
        blocks = (
            (chunk.sampling.uvw, chunk.sampling.frequencies, chunk.visibilities, chunk.weights)
            for chunk in self.chunks(observation)
        )
        return reference.invert_blocks(blocks, size, pixel)

    def _assemble(self, image: dict[str, Any], bodies: list[str]) -> Array:
        size, tile, across = image["geometry"]["size"], image["tile"], math.isqrt(len(bodies))
        tiles = np.frombuffer(b"".join(map(self.body, bodies)), image["dtype"])
        pixels = tiles.reshape(across, across, tile, tile).swapaxes(1, 2)
        return pixels.reshape(across * tile, across * tile)[:size, :size]

    def _accepted(self, collection: str) -> dict[str, dict[str, Any]]:
        prefix = f"PUT /{collection}/"
        return {
            name: answers[0].sent
            for route in self._routes
            if route.startswith(prefix)
            and "/" not in (name := route.removeprefix(prefix))
            and (answers := self.answers(route))
        }
