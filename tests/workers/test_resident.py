import pickle
import weakref
import zlib
from base64 import b64decode
from dataclasses import replace
from fractions import Fraction
from pathlib import Path

import numpy as np
import pytest

from skyfacet.data.chunks import Tally
from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.operations import Invert
from skyfacet.operations.base import Job
from skyfacet.operations.contributions import FacetShare
from skyfacet.state.artifacts import refs_in
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.runs.checkpoints import read_checkpoint, write_finished_checkpoint
from skyfacet.store import WRITE_ATTEMPTS, find_damage, write
from skyfacet.transform import cut_contributions
from skyfacet.workers.facet import WorkerFacet
from skyfacet.workers.resident import ResidentFacet
from tests.support.plans import TINY, observe, plan_of, simulation_of
from tests.support.samples import inverted


@pytest.fixture
def store(tmp_path: Path):
    return open_store(str(tmp_path / "store"))


@pytest.fixture
def facet(tmp_path: Path, store) -> ResidentFacet:
    observation = observe(open_catalog(f"sqlite:///{tmp_path}/catalog"), store)
    plan = plan_of()
    job = Job("job", "run", observation, plan.layout, 1, 8, 0, 0, Invert())
    return ResidentFacet(WorkerFacet(store, job, 0), None)


def unit() -> tuple[Tally, FacetShare]:
    layout = plan_of().layout
    made, grids = inverted(layout, [simulation_of(TINY).chunk(0)])
    images = zip(made.subgrids, grids, strict=True)
    cuts = [cut_contributions(layout, *each, [0])[0] for each in images]
    return made.tally, FacetShare(made.subgrids, cuts)


def test_half_a_unit_poisons_the_facet(facet: ResidentFacet) -> None:
    tally, share = unit()
    facet.apply(0, tally, share)
    with pytest.raises(IndexError):
        facet.apply(1, tally, share._replace(subgrids=share.subgrids * 2))
    for use in (facet.snapshot, facet.finish, lambda: facet.apply(2, *unit())):
        with pytest.raises(RuntimeError, match="half changed"):
            use()


def test_a_finished_facet_comes_back_from_its_checkpoint_with_its_tiles(facet, store) -> None:
    facet.apply(0, *unit())
    result, tally = facet.finish()
    for copy in write_finished_checkpoint(store, "run", 0, facet.ledger, result):
        store.delete(next(refs_in(result)).key)
        assert ResidentFacet(facet._facet, copy).finish() == (result, tally)
        assert not any(find_damage(store, refs_in(result)))


FINISHED_IN_FORMAT_4 = (  # a compressed checkpoint, as that format wrote it: never make it again
    "eNp1kUtvozAUhUfzS0ZesyBEaNRIXUCSQh4Y8S6uRpHBBJvYBAUIJFX/e03beWzmrHyvzjn6rjx+//ahV9BS3BRg8aIq"
    "6i8F9DXrDvm5rzuw0BSQsU7gBizAYDw+AgV0mPMbWLyCnPb1qf3wXFnLMsZZxwq5+KmAoWAl7Q5tL2RQlanz8XgoL4yA"
    "haqA6UEKcvh0fTkyXJMpIAteJEV9Zq1kqnvOFYBFI8t7MrVPmzcFXIq251O2NIJ4V66NTy0dq4aXIkE01WJ1Lx4G9Lyl"
    "xOLXrHZ6nOianFW+GbZBMqNIi710mrduVBn6Hc+5SBPIyVK/E+vhhlDgGLMtR00Q8qUwua1Fu82wwlqsy4617G0nj2nD"
    "phBJFAzYWVrwjBJ4yedxJz2lG3Lq3Nc3JNYzWDkzR3iaE+ZjmkS6G6aju4oFCnmFkl1Ekq1LG9/2DO/3PRbfWFFldv+y"
    "XXMrvqXPfpNp+n0vfJ7VsCG2kDeMx2juX3MRnyKN0lwE0Un3CbfKp11qRUfknbHBHFP7m8FGszetcl8tjcFd5QOsTipc"
    "eUMamhRW5eBUuY5ETNFqPZez6oaogsifpeJJcpZfnKbtmX+Y7YmZNl4P3n78Xw0bC95OP/4OQRTRpA=="
)


def test_the_finished_facets_of_a_plain_invert_open_in_every_later_release(store) -> None:
    """An upgrade keeps such a run's checkpoints, whose pickles name classes and their fields."""
    stored = write(store, "checkpoint", zlib.decompress(b64decode(FINISHED_IN_FORMAT_4)))
    ledger, finished = read_checkpoint(store, stored)
    image, density = finished.result
    assert (ledger.tally.visibilities, image.peak, density.total, density.squares) == (7, 2.5, 3, 5)
    assert [finished.objects[each.tiles[0]] for each in (image, density)] == [b"pixels", b"sums"]


@pytest.mark.parametrize("value", [print, Path, np.load, open_store, ResidentFacet])
def test_a_checkpoint_holds_only_plain_values(facet, store, value) -> None:
    with pytest.raises(pickle.UnpicklingError):
        write_finished_checkpoint(store, "run", 0, facet.ledger, value)


def test_no_weight_on_the_grid_is_a_plain_error(facet: ResidentFacet) -> None:
    facet.apply(0, replace(unit()[0], gridded_weight=Fraction(0)), FacetShare())
    with pytest.raises(BadInputError, match="smaller pixel scale"):
        facet.finish()


def test_an_image_that_is_not_finite_is_not_written(facet: ResidentFacet, store) -> None:
    tally, share = unit()
    facet.apply(0, tally, FacetShare(share.subgrids, [e * np.nan for e in share.contributions]))
    with pytest.raises(BadInputError, match="overflows"):
        facet.finish()
    assert not list(store.keys("runs/"))


def test_a_tile_that_does_not_read_back_is_not_reported(facet, store, monkeypatch) -> None:
    facet.apply(0, *unit())
    put = store.put
    monkeypatch.setattr(store, "put", lambda key, data: put(key, bytes(len(data))))
    with pytest.raises(UnavailableError, match="damages"):
        facet.finish()
    assert not list(store.keys("runs/"))


@pytest.mark.parametrize("sound_copies", [0, 1])
def test_a_checkpoint_is_reported_only_with_every_copy_sound(
    facet, store, monkeypatch, sound_copies
) -> None:
    facet.apply(0, *unit())
    failing = [False] * sound_copies + [True] * WRITE_ATTEMPTS
    put, spoilt = store.put, iter([*failing, False, True, False])
    monkeypatch.setattr(store, "put", lambda key, *parts: put(key, *parts[next(spoilt) :]))
    with pytest.raises(UnavailableError):
        facet.snapshot().save()
    assert not list(store.keys("runs/"))
    copies, units = facet.snapshot().save()
    assert units.sum() == 1 and len(copies) == 2 and not list(find_damage(store, copies))


def test_a_checkpoint_whose_second_copy_finds_no_room_leaves_nothing(facet, store, monkeypatch):
    put = store.put

    def put_if_empty(key, *parts) -> None:
        if list(store.keys("runs/")):
            raise UnavailableError("The store is full.")
        put(key, *parts)

    monkeypatch.setattr(store, "put", put_if_empty)
    with pytest.raises(UnavailableError):
        facet.snapshot().save()
    assert not list(store.keys("runs/"))


def test_a_facet_is_freed_while_its_snapshot_is_still_to_be_saved(facet) -> None:
    dropped = ResidentFacet(facet._facet, None)
    dropped.apply(0, *unit())
    snapshot, remains = dropped.snapshot(), weakref.ref(dropped)
    del dropped
    assert remains() is None
    copies, _ = snapshot.save()
    assert 0 in ResidentFacet(facet._facet, copies[0]).ledger


def test_a_result_of_several_objects_that_does_not_fit_leaves_nothing(facet, store, monkeypatch):
    def put_if_room(key, *parts) -> None:
        if len(list(store.keys("runs/"))) == 3:
            raise UnavailableError("The store is full.")
        put(key, *parts)

    def finish(_) -> None:
        facet._facet.write_tile(np.ones((4, 4)))
        facet._facet.write("gains", b"first")
        facet._facet.write("gains", b"second")

    facet.apply(0, *unit())
    ([reported], _), put = facet.finish(), store.put
    monkeypatch.setattr(store, "put", put_if_room)
    monkeypatch.setattr(facet._accumulator, "finish", finish)
    with pytest.raises(UnavailableError):
        facet.finish()
    assert list(store.keys("runs/")) == [reported.key]


class _InTwoStages:
    """Sums that write one object by themselves, and another with what they have awaited."""

    awaits_others = True
    add = snapshot = staticmethod(lambda *_: None)

    def __init__(self, facet: WorkerFacet) -> None:
        self.facet, self.beginnings = facet, 0

    def begin_finishing(self, tally: Tally):
        self.beginnings += 1
        own = self.facet.write("gains", b"own"), self.facet.write("gains", b"own too")
        return lambda: (*own, self.facet.write("gains", self.facet.awaited[1]))

    def finish(self, tally: Tally):
        return self.begin_finishing(tally)()


@pytest.mark.parametrize(("refused", "beginnings"), [(b"own too", 2), (b"theirs", 1)])
def test_a_facet_begins_to_finish_with_its_last_unit_and_keeps_that_through_an_outage(
    facet, store, monkeypatch, refused, beginnings
) -> None:
    facet._accumulator = sums = _InTwoStages(facet._facet)
    put, refusals = store.put, [refused]

    def put_unless_refused(key, data):
        if data in refusals:
            raise UnavailableError(f"The store has refused {refusals.pop()}.")
        return put(key, data)

    monkeypatch.setattr(store, "put", put_unless_refused)
    for number in range(8):
        assert not sums.beginnings
        facet.apply(number, Tally(), FacetShare())
        facet.begin_finishing()
    assert sums.beginnings == 1
    if refusals:
        with pytest.raises(UnavailableError):
            facet.finish({1: b"theirs"})
    refs, _ = facet.finish({1: b"theirs"})
    assert sums.beginnings == beginnings and not list(find_damage(store, refs))
    assert set(store.keys("runs/")) == {each.key for each in refs}
