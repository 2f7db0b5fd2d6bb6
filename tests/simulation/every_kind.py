"""A simulated user who asks for every kind of run, and checks each result."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from copy import copy
from dataclasses import replace

import numpy as np

from skyfacet import reference
from skyfacet.admission import submission as admission
from skyfacet.api.schemas import NewDynspec, NewMosaic, NewRun, RunStatus
from skyfacet.data.contents import Contents
from skyfacet.data.sky import Pointing
from skyfacet.service.context import Context
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.store import read
from tests.faults.data import FREQUENCIES, POINTING
from tests.simulation import cubes, users
from tests.simulation.data import CONTENTS, DUMPS, Observation
from tests.simulation.following import Follower
from tests.simulation.judge import require
from tests.simulation.regrouping import RegroupingUser

KINDS = (
    *users.KINDS,
    *cubes.KINDS,
    *("regroup", "dynspec", "mosaic", "polarised", "continued", "following", "following-clean"),
)


class VersatileUser(users.User):
    """Each run is made by a copy of this user, which may have other data or be of another class."""

    def _run(self, kind: str, id: str) -> None:
        if kind == "regroup" or kind in cubes.KINDS:
            self._as(RegroupingUser if kind == "regroup" else cubes.CubeUser)._run(kind, id)
        elif kind.startswith("following"):
            self._follow(kind, id)
        elif kind == "continued":
            with self._finished("clean", f"{id}-first"):
                self._run_with(kind, id, "clean", continue_from=f"{id}-first")
        elif kind == "polarised":
            with self._other_data(f"{id}-data", replace(POINTING, stokes="Q")) as other:
                names = [other._observation]
                self._run_with(kind, id, "invert", other, combined=names, stokes=["I", "Q"])
        elif kind == "mosaic":
            with (
                self._other_data(f"{id}-data", POINTING, later=86400.0) as other,
                self._finished("briggs", f"{id}-one"),
                other._finished("briggs", f"{id}-other"),
            ):
                parts = [f"{id}-one", f"{id}-other"]
                new = NewMosaic(owner=self._name, runs=parts, primary_beam="none")
                self._run_request(kind, id, new)
        elif kind == "dynspec":
            places = [POINTING.direction]
            new = NewDynspec(owner=self._name, observation=self._observation, places=places)
            self._run_request(kind, id, new)
        else:
            super()._run(kind, id)

    def _as(self, kind: type[users.User]) -> users.User:
        other = copy(self)
        other.__class__ = kind
        return other

    def _run_with(self, kind: str, id: str, like: str, other=None, **changes) -> None:
        self._run_request(kind, id, self._request(like).model_copy(update=changes), other)

    def _run_request(self, kind: str, id: str, new: NewRun, other=None) -> None:
        user = copy(self)
        user._request, user._other = lambda _: new, other
        super(VersatileUser, user)._run(kind, id)

    @contextmanager
    def _finished(self, kind: str, id: str) -> Iterator[None]:
        """Complete a run that another is to use, and delete it afterwards."""
        request = self._request(kind)
        self._ask(lambda api: admission.submit(api, id, request, CLUSTER))
        while not (status := self._status(id)).ended:
            time.sleep(1)
        require(status.state == "complete", 0, f"Run {id} is {status.state}: {status.error}")
        yield
        self._ask(lambda api: api.deletion.delete_run(id, CLUSTER))

    @contextmanager
    def _other_data(
        self, name: str, pointing: Pointing, later: float = 0.0
    ) -> Iterator["VersatileUser"]:
        """Give a user who has the same samples with other values, and so the same beam."""
        other, data = copy(self), copy(self._data)
        noise = np.random.default_rng(self._random.getrandbits(32))
        data.chunks = [
            replace(
                each,
                sampling=replace(each.sampling, times=each.sampling.times + later),
                visibilities=2 * noise.permuted(each.visibilities),
            )
            for each in data.chunks
        ]
        other._observation, other._data, other._chunks = name, data, data.chunks
        dumps = (DUMPS + later).tolist()
        contents = Contents(CONTENTS.windows, (dumps[0], dumps[-1]), (*dumps,), CONTENTS.antennas)
        opening, count = (name, self._name, pointing, name, None, contents), len(data.chunks)
        id = self._ask(lambda api: api.observations.open(*opening)).id
        Follower.send(other, id, list(range(count)))
        self._ask(lambda api: api.observations.seal(name, count, id))
        yield other
        self._ask(lambda api: api.deletion.delete_observation(name, id, CLUSTER))

    def _follow(self, kind: str, run: str) -> None:
        user, name, count = self._as(Follower), f"{run}-data", len(self._chunks)
        id = user.begin_ingest(name)
        with ThreadPoolExecutor(1) as threads:
            following = threads.submit(user._run, "clean" if "clean" in kind else "invert", run)
            following.add_done_callback(self._report_failure)
            user._trickle(id, self._random.sample(range(count), count))
            self._ask(lambda api: api.observations.seal(name, count, id))
        self._ask(lambda api: api.deletion.delete_observation(name, id, CLUSTER))

    def _check_image(self, run: RunStatus, kind: str) -> None:
        if kind == "dynspec":
            self._check_spectra(run.id)
        elif kind == "mosaic":
            self._check_mosaic(run.id)
        elif kind == "polarised":
            for stokes, data in ("I", self._data), ("Q", self._other._data):
                _require_close(
                    run.id, self._read_image(run.id, f"{stokes}-image"), data.dirty_image()
                )
        elif kind == "continued":
            super()._check_image(run, "clean")
            first, last = (self._read_image(id, "residual") for id in (f"{run.id}-first", run.id))
            require(last.std() < first.std(), 1, f"Run {run.id} has cleaned no deeper.")
        else:
            super()._check_image(run, kind)

    def _check_spectra(self, id: str) -> None:
        """At the phase centre, each value is the weighted mean of the real parts."""
        for dump, right in enumerate(_spectra_at_centre(self._data)):

            def download(api: Context, dump: int = dump) -> bytes:
                return bytes(read(api.store, api.runs.plane(api.runs.get(id), dump).arrays[0]))

            values, weights = np.frombuffer(self._ask(download), "<f4").reshape(2, -1)
            _require_close(id, weights, right[1])
            _require_close(id, np.where(weights > 0, values * weights, 0), right[0])

    def _check_mosaic(self, id: str) -> None:
        """Its runs have one grid and one beam, so each pixel lies between theirs, nearer the first.

        The audit judges the weights themselves. The second run is twice as noisy.
        """
        found = self._read_image(id, "image")
        one, other = (self._read_image(f"{id}-{each}", "image") for each in ("one", "other"))
        margin, inner = (len(found) - len(one)) // 2, slice(8, len(one) - 8)
        found = found[margin:, margin:]
        found, one, other = (each[inner, inner].astype(float) for each in (found, one, other))
        share = np.vdot(found - one, other - one) / np.vdot(other - one, other - one)
        right = _variance(one) / (_variance(one) + _variance(other))
        require(0.4 < share / right < 2.5, 1, f"Run {id} weights its runs wrongly: {share:.2f}.")
        _require_close(id, found, found.clip(np.minimum(one, other), np.maximum(one, other)), 1e-4)


def _variance(image: np.ndarray) -> float:
    return float(np.median(abs(image - np.median(image)))) ** 2


def _spectra_at_centre(data: Observation) -> np.ndarray:
    """Return [dump, 2, channel]: the weighted sums of the real parts, and those of the weights."""
    sums = np.zeros((len(DUMPS), 2, len(FREQUENCIES)))
    for chunk in data.chunks:
        weights = np.broadcast_to(chunk.weights, chunk.visibilities.shape)
        dumps = DUMPS.searchsorted(chunk.sampling.times)[:, None]
        channels = FREQUENCIES.searchsorted(chunk.sampling.frequencies)
        np.add.at(
            sums, (dumps, 0, channels), np.where(weights > 0, weights * chunk.visibilities.real, 0)
        )
        np.add.at(sums, (dumps, 1, channels), weights)
    return sums


def _require_close(id: str, found: np.ndarray, right: np.ndarray, limit=users.TOLERANCE) -> None:
    error = reference.error(found, right)
    require(error <= limit, 1, f"The result of run {id} is wrong by {error:.1e}.")
