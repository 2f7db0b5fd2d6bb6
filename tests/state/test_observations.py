from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict, replace
from fractions import Fraction
from functools import partial
from itertools import count

import numpy as np
import pytest

from skyfacet.data.chunks import Tally, footprints
from skyfacet.data.sky import Pointing
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    DamagedError,
    NotFoundError,
    UnavailableError,
)
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.changes import MARKS
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks.format import split_sections
from skyfacet.state.chunks.objects import folder
from skyfacet.state.chunks.sources import ChunkSource, whole_source
from skyfacet.state.chunks.views import open_source
from skyfacet.state.observations import Observations
from skyfacet.state.records import Observation, SimulationSpec
from skyfacet.state.upkeep.deletion import Deletion
from skyfacet.state.upkeep.intents import collect_idle_intents
from tests.support.encoded_chunks import encoded, noise_chunk

POINTING = Pointing(0.1, -0.5, 1e9, 1e8)


class Watched:
    """A real backend, which calls `hook` just before and just after each call of one method."""

    def __init__(self, backend: object, method: str, hook: Callable[[], object]) -> None:
        self._backend, self._method, self._hook = backend, method, hook

    def __getattr__(self, name: str):
        def watched(*arguments):
            self._hook()
            result = getattr(self._backend, name)(*arguments)
            self._hook()
            return result

        return watched if name == self._method else getattr(self._backend, name)


def at_step(step: int, action: Callable[[], object]) -> Callable[[], object]:
    steps = count()
    return lambda: next(steps) == step and action()


@pytest.fixture
def store(tmp_path):
    return open_store(tmp_path / "store")


@pytest.fixture
def catalog(tmp_path):
    return open_catalog(f"sqlite://{tmp_path}/catalog.sqlite")


@pytest.fixture
def observations(catalog, store) -> Observations:
    return Observations(catalog, store)


def begin(observations: Observations, *indices: int, source: str = "source") -> Observation:
    observation = observations.open("obs", "ann", POINTING, source)
    for index in indices:
        observations.accept("obs", index, encoded(noise_chunk(index)))
    return observation


def send_together(observations: Observations, *indices: int) -> None:
    data = b"".join(encoded(noise_chunk(index)) for index in indices)
    observations.accept_several("obs", indices, data)


def assert_holds(source: ChunkSource, count: int) -> None:
    for index in range(count):
        np.testing.assert_equal(asdict(source.chunk(index)), asdict(noise_chunk(index)))


@pytest.mark.parametrize("page_rows", [2, 50])
def test_chunks_that_the_store_has_lost_are_not_sealed(observations, store, monkeypatch, page_rows):
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", page_rows)
    observation = begin(observations, 0, 1)
    before = set(store.keys(chunks := f"{folder(observation.id)}chunks/"))
    send_together(observations, 2, 3)
    store.delete(*set(store.keys(chunks)) - before)
    for index in (2, 3):
        with pytest.raises(ConflictError, match=f"has lost chunk {index} "):
            observations.seal("obs", 4)
        send_together(observations, index)
    assert_holds(open_source(store, observations.seal("obs", 4)), 4)


def test_chunks_sent_twice_and_in_parallel_are_counted_once(catalog_url, store, monkeypatch):
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", 50)
    catalog = open_catalog(catalog_url)
    observations = Observations(catalog, store)
    chunks = [noise_chunk(i, rows=1 + i % 7, row_weights=i % 2 == 0) for i in range(105)]
    begin(observations)
    with ThreadPoolExecutor(4) as pool:
        indices = sorted([*range(105)] * 2, reverse=True)
        list(pool.map(lambda i: observations.accept("obs", i, encoded(chunks[i])), indices))
        assert observations.received("obs") == list(range(105))
        [sealed] = set(pool.map(lambda _: observations.seal("obs", 105), range(4)))

    tallies = (Tally(1, c.visibilities.size, Fraction(c.weight_sum)) for c in chunks)
    assert sealed.accepted == sum(tallies, Tally())
    assert observations.all() == [sealed]
    assert list(catalog.scan("")) == [f"{MARKS}observations/obs", "observations/obs"]
    source = open_source(store, sealed)
    for index, (chunk, footprint) in enumerate(zip(chunks, source.footprints(), strict=True)):
        np.testing.assert_equal(asdict(source.chunk(index)), asdict(chunk))
        np.testing.assert_equal(asdict(source.sampling(index)), asdict(chunk.sampling))
        [expected] = footprints(chunk.sampling.uvw, [chunk.sampling.frequencies])
        expected["hertz"] = 0, np.inf  # since this observation has declared no windows
        assert footprint == expected


def test_a_name_belongs_to_one_source_and_owner(observations):
    assert begin(observations, 0) == begin(observations)
    for owner, source in [("ann", "other"), ("bob", "source")]:
        with pytest.raises(ConflictError):
            observations.open("obs", owner, POINTING, source)
    observations.seal("obs", 1)
    assert begin(observations, 0).state == "sealed"
    assert observations.received("obs") == [0]


@pytest.mark.parametrize("name", ["", "a/b", "..", "a b", "a\n", "x" * 101])
def test_a_bad_name_is_refused(observations, name):
    with pytest.raises(BadInputError):
        observations.open(name, "ann", POINTING, "source")


@pytest.mark.parametrize(
    "spoil",
    [
        lambda chunk: chunk.visibilities.fill(np.nan),
        lambda chunk: chunk.weights.fill(-1),
        lambda chunk: chunk.sampling.uvw.fill(1e300),
        lambda chunk: chunk.sampling.frequencies.fill(1e300),
        lambda chunk: chunk.sampling.rows.fill(-1),
    ],
)
def test_a_bad_chunk_is_refused_and_not_kept(observations, store, spoil):
    begin(observations)
    spoil(chunk := noise_chunk(0))
    with pytest.raises(BadInputError):
        observations.accept("obs", 0, encoded(chunk))
    assert observations.received("obs") == list(store.keys("")) == []


def test_an_accepted_chunk_cannot_be_changed(observations, store):
    begin(observations, 0)
    with pytest.raises(ConflictError):
        observations.accept("obs", 0, encoded(noise_chunk(9)))
    assert len(list(store.keys(""))) == 1
    sealed = observations.seal("obs", 1)
    for index in (0, 1):
        with pytest.raises(ConflictError):
            observations.accept("obs", index, encoded(noise_chunk(9)))
    with pytest.raises(ConflictError):
        observations.abandon("obs")
    assert open_source(store, sealed).sampling(0).first_channel == 0


def test_sealing_needs_exactly_the_chunks_that_were_accepted(observations, store):
    unsealed = begin(observations, 0, 2)
    for wrong in (1, 2, 3):
        with pytest.raises(ConflictError):
            observations.seal("obs", wrong)
    with pytest.raises(ConflictError):
        open_source(store, unsealed)
    begin(observations, 1)
    assert observations.seal("obs", 3) == observations.seal("obs", 3)
    with pytest.raises(ConflictError):
        observations.seal("obs", 4)


def test_sealing_reads_a_page_at_a_time(observations, catalog, store, monkeypatch):
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", 4)
    begin(observations, 0, 1, 2, 8, 9)
    with pytest.raises(ConflictError, match=r"lacks 5 of its 10 chunks, starting with chunk 3"):
        observations.seal("obs", 10)
    assert not any("/table/" in key for key in store.keys(""))
    begin(observations, 3, 4, 5, 6, 7)
    scan, sizes = catalog.scan, []
    monkeypatch.setattr(catalog, "scan", lambda key: sizes.append(len(scan(key))) or scan(key))
    assert observations.seal("obs", 10).accepted.chunks == 10
    assert max(sizes) <= 4


@pytest.mark.parametrize("step", range(12))
def test_a_sealer_overtaken_between_pages_agrees(observations, catalog, store, monkeypatch, step):
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", 2)
    begin(observations, 0, 1, 2)
    rival = at_step(step, lambda: observations.seal("obs", 3))
    sealed = Observations(Watched(catalog, "scan", rival), store).seal("obs", 3)
    assert len(open_source(store, sealed).footprints()) == sealed.accepted.chunks == 3


def test_an_observation_with_no_weight_is_not_sealed_and_not_discarded(observations):
    begin(observations)
    observations.accept("obs", 0, encoded(replace(noise_chunk(0), weights=np.zeros((5, 1)))))
    with pytest.raises(BadInputError, match="flagged"):
        observations.seal("obs", 1)
    assert observations.received("obs") == [0]


def test_a_chunk_sent_again_outlives_a_table_of_an_unknown_edition(
    observations, store, monkeypatch
):
    begin(observations, 0)
    with monkeypatch.context() as newer_version:
        newer_version.setattr(chunk_table, "FORMAT_VERSION", chunk_table.FORMAT_VERSION + 1)
        observations.seal("obs", 1)
    before = sorted(store.keys(""))
    with pytest.raises(ConflictError, match="another version"):
        begin(observations, 0)
    assert sorted(store.keys("")) == before


def test_a_chunk_that_a_newer_version_seals_while_it_is_sent_is_kept(
    observations, catalog, store, monkeypatch
):
    def send_and_seal():
        begin(observations, 0)
        with monkeypatch.context() as newer_version:
            newer_version.setattr(chunk_table, "FORMAT_VERSION", chunk_table.FORMAT_VERSION + 1)
            observations.seal("obs", 1)

    with pytest.raises(ConflictError, match="another version"):
        begin(Observations(catalog, Watched(store, "put", at_step(0, send_and_seal))), 0)
    assert any("/chunks/" in key for key in store.keys(""))


def test_a_chunk_acknowledged_during_sealing_is_not_dropped(observations, catalog, store):
    begin(observations, 0)
    late = at_step(0, lambda: begin(observations, 1))
    with pytest.raises(ConflictError):
        Observations(Watched(catalog, "commit", late), store).seal("obs", 1)
    assert observations.seal("obs", 2).accepted.chunks == 2


def test_a_chunk_overtaken_by_sealing_is_not_acknowledged(observations, catalog, store):
    begin(observations, 0)
    seal = at_step(0, lambda: observations.seal("obs", 1))
    with pytest.raises(ConflictError):
        begin(Observations(Watched(catalog, "commit", seal), store), 1)
    assert list(catalog.scan("")) == [f"{MARKS}observations/obs", "observations/obs"]


def test_several_chunks_are_all_kept_when_a_rival_names_one_first(observations, catalog, store):
    begin(observations)
    slow = Observations(catalog, Watched(store, "put", at_step(0, lambda: begin(observations, 1))))
    send_together(slow, 0, 1, 2)
    assert observations.received("obs") == [0, 1, 2]
    assert_holds(open_source(store, observations.seal("obs", 3)), 3)


def test_several_chunks_overtaken_by_an_abandonment_leave_nothing(observations, catalog, store):
    begin(observations)
    hook = at_step(0, lambda: observations.abandon("obs"))
    with pytest.raises(NotFoundError):
        send_together(Observations(catalog, Watched(store, "put", hook)), 0, 1, 2)
    assert list(catalog.scan("chunks/")) == observations.all() == list(store.keys("")) == []


def test_a_stale_sender_cannot_reach_a_new_observation_of_the_name(observations, catalog, store):
    old = begin(observations, 0)
    observations.abandon("obs")
    Deletion(catalog, store).empty(folder(old.id))
    with pytest.raises(NotFoundError):
        observations.get("obs")
    begin(observations, source="other")
    with pytest.raises(ConflictError):
        observations.accept("obs", 0, encoded(noise_chunk(0)), old.id)
    assert observations.received("obs") == list(store.keys("")) == []


@pytest.mark.parametrize("step", range(18))
def test_an_ingest_resumes_after_a_failure_on_either_side_of_any_write(
    observations, catalog, store, step
):
    def fail() -> None:
        raise UnavailableError("lost")

    hook = at_step(step, fail)
    failing = Observations(Watched(catalog, "commit", hook), Watched(store, "put", hook))
    with suppress(UnavailableError):
        begin(failing, 0, 1)
        failing.seal("obs", 2)
    begin(observations)
    begin(observations, *{0, 1} - set(observations.received("obs")))
    source = open_source(store, observations.seal("obs", 2))
    assert [source.chunk(index).sampling.first_channel for index in (0, 1)] == [0, 1]
    assert list(catalog.scan("")) == [f"{MARKS}observations/obs", "observations/obs"]


def test_damage_is_named_and_sending_again_mends_it(observations, store):
    begin(observations, 0)
    [key] = store.keys("")
    source = open_source(store, observations.seal("obs", 1))
    store.put(key, encoded(noise_chunk(9)))
    for read in (source.chunk, source.sampling):
        with pytest.raises(DamagedError, match=key):
            read(0)
    begin(observations, 0)
    assert source.chunk(0).sampling.first_channel == 0


def test_chunks_of_one_request_share_an_object_and_no_byte_is_read_twice(
    observations, store, monkeypatch
):
    begin(observations)
    send_together(observations, 2, 0, 1)
    [key] = store.keys("")
    source, get = open_source(store, observations.seal("obs", 3)), store.get
    reads = np.zeros(len(get(key)), int)

    def counted(name, length=None, start=0):
        reads[start : start + length] += name == key
        return get(name, length, start)

    monkeypatch.setattr(store, "get", counted)
    assert_holds(source, 3)
    assert (reads == 1).all()


@pytest.mark.parametrize("damaged", range(3))
def test_each_section_is_read_and_checked_without_the_later_ones(observations, store, damaged):
    begin(observations)
    send_together(observations, 0, 1, 2)
    [key] = store.keys("")
    source, data = open_source(store, observations.seal("obs", 3)), bytearray(store.get(key))
    before = split_sections(encoded(noise_chunk(1)))[:damaged]
    data[len(encoded(noise_chunk(0))) + sum(map(len, before)) + 40] ^= 1
    store.put(key, data)
    readers = [source.sampling, partial(source.chunk, visibilities=False), source.chunk]
    for read in readers[:damaged]:
        read(1)
    for read in readers[damaged:]:
        with pytest.raises(DamagedError, match=key):
            read(1)
    source.chunk(0), source.chunk(2)
    begin(observations, 1)  # by itself, although it first came with others
    assert_holds(source, 3)


def test_a_row_that_hides_its_weight_is_refused(observations):
    begin(observations)
    data = bytearray(encoded(noise_chunk(0)))
    data[32 + 3 * 8 + 5 * 32] = 0b11011
    with pytest.raises(BadInputError, match="weighted"):
        observations.accept("obs", 0, data)


def test_a_repeated_request_that_loses_the_race_keeps_the_object(observations, catalog, store):
    begin(observations)
    rival = at_step(0, lambda: send_together(observations, 0, 1))
    send_together(Observations(Watched(catalog, "commit", rival), store), 0, 1)
    assert_holds(open_source(store, observations.seal("obs", 2)), 2)


def test_a_damaged_location_is_noticed(observations, store):
    begin(observations, 0, 1)
    sealed = observations.seal("obs", 2)
    [key] = (key for key in store.keys("") if "/table/0-" in key)
    whole = bytes(store.get(key))
    store.put(key, whole[:-20], b"x", whole[-19:])
    source = open_source(store, sealed)
    with pytest.raises(DamagedError, match=key):
        source.open(1)
    store.put(key, whole)
    assert_holds(source, 2)


def test_a_location_that_was_misread_beside_another_is_read_again(observations, store):
    begin(observations, 0, 1)
    source = open_source(store, observations.seal("obs", 2))
    [key] = (key for key in store.keys("") if "/table/0-" in key)
    whole = bytes(store.get(key))
    store.put(key, whole[:-20], b"x", whole[-19:])
    source.open(0)
    store.put(key, whole)
    assert_holds(source, 2)


@pytest.mark.parametrize("way", ["open", "encoded"])
def test_locations_that_came_from_another_table_are_not_kept(observations, store, way):
    """Their own checksums are right, so only the failure to find the chunk shows them up."""
    begin(observations, 0)
    source = whole_source(store, observations.seal("obs", 1))
    [key] = (key for key in store.keys("") if "/table/0-" in key)
    observations.open("other", "ann", POINTING, "other")
    observations.accept("other", 0, encoded(noise_chunk(1)))
    observations.seal("other", 1)
    [other] = (each for each in store.keys("") if "/table/0-" in each and each != key)
    whole = bytes(store.get(key))
    store.put(key, store.get(other))
    with pytest.raises(DamagedError):
        getattr(source, way)(0)
    store.put(key, whole)
    assert_holds(source, 1)


def test_a_chunk_sent_again_mends_a_location_that_was_sound_when_last_read(observations, store):
    begin(observations, 0, 1)
    sealed = observations.seal("obs", 2)
    observations.accept("obs", 1, encoded(noise_chunk(1)))
    [key] = (key for key in store.keys("") if "/table/0-" in key)
    whole = bytes(store.get(key))
    store.put(key, whole[:-20], b"x", whole[-19:])
    observations.accept("obs", 1, encoded(noise_chunk(1)))
    assert_holds(open_source(store, sealed), 2)


def test_full_pages_leave_the_catalog_while_the_observation_is_open(
    observations, catalog, store, monkeypatch
):
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", 40)
    begin(observations, *np.random.default_rng(0).permutation(81).tolist())
    # A row, the marks, the pages, `latest` and a meter.
    assert len(catalog.scan("chunks/")) == 1 + 3 + 2 + 1 + 1
    assert observations.received("obs") == list(range(81))
    assert observations.stored_bytes(begin(observations, 7)) > 81 * len(encoded(noise_chunk(0)))
    with pytest.raises(ConflictError, match="other data"):
        observations.accept("obs", 7, encoded(noise_chunk(8)))
    assert_holds(open_source(store, observations.seal("obs", 81)), 81)


@pytest.mark.parametrize("step", range(10))
@pytest.mark.parametrize("event", ["failure", "other data", "sealing", "abandonment"])
def test_storing_a_page_may_be_interrupted_at_any_write(
    observations, catalog, store, monkeypatch, step, event
):
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", 2)
    opened = begin(observations, 0)

    def interrupt() -> None:
        if event == "failure":
            raise UnavailableError("lost")
        if event == "other data":
            with pytest.raises(ConflictError):
                observations.accept("obs", 0, encoded(noise_chunk(9)))
        if event == "sealing":
            with suppress(ConflictError):
                observations.seal("obs", 2)
        if event == "abandonment":
            observations.abandon("obs")
            Deletion(catalog, store).empty(folder(opened.id))

    hook = at_step(step, interrupt)
    watched = Observations(Watched(catalog, "commit", hook), Watched(store, "put", hook))
    with suppress(UnavailableError, NotFoundError):
        watched.accept("obs", 1, encoded(noise_chunk(1)))
    if not observations.all():
        assert list(catalog.scan("chunks/")) == list(store.keys("")) == []
        return
    begin(observations, 1)
    assert_holds(open_source(store, observations.seal("obs", 2)), 2)
    assert list(catalog.scan("")) == [f"{MARKS}observations/obs", "observations/obs"]


def test_a_streamed_observation_stores_nothing(observations, store):
    observation = observations.add_streamed("obs", "ann", SimulationSpec("demo", 1, {"dumps": 2}))
    assert (
        observations.add_streamed("obs", "ann", SimulationSpec("demo", 1, {"dumps": 2.0}))
        == observation
    )
    with pytest.raises(ConflictError):
        observations.add_streamed("obs", "ann", SimulationSpec("demo", 2))
    simulation, source = Simulation("demo", 1, dumps=2), open_source(store, observations.get("obs"))
    np.testing.assert_equal(asdict(source.chunk(0)), asdict(simulation.chunk(0)))
    assert observation.accepted == simulation.tally()
    assert len(source.footprints()) == simulation.chunk_count
    assert list(store.keys("")) == []


def test_an_ingest_that_opens_as_its_namesake_is_abandoned_has_its_contents(catalog, store):
    contents, others = Simulation("faint", 1).contents, Observations(catalog, store)
    for step in range(8):
        name = f"obs{step}"
        others.open(name, "ann", POINTING, "source", contents=contents)
        racing = Watched(catalog, "get", at_step(step, partial(others.abandon, name)))
        opened = Observations(racing, store).open(name, "ann", POINTING, "source", None, contents)
        assert opened.contents


def let_hours_pass(catalog, store):
    collect_idle_intents(catalog, store, collect_idle_intents(catalog, store, {}))


@pytest.mark.parametrize("step", range(4))
def test_an_open_that_fails_to_commit_leaves_no_object(catalog, store, step):
    def fail() -> None:
        raise UnavailableError("The catalog is away.")

    request = "obs", "ann", POINTING, "source", None, Simulation("faint", 1).contents
    with pytest.raises(UnavailableError):
        Observations(Watched(catalog, "commit", at_step(step, fail)), store).open(*request)
    let_hours_pass(catalog, store)
    (observations := Observations(catalog, store)).open(*request)
    observations.abandon("obs")
    for place in (deletion := Deletion(catalog, store)).list_deleted_folders():
        deletion.empty(place)
    assert not list(store.keys("observations/"))


@pytest.mark.parametrize("owner", ["ann", "bob"])
@pytest.mark.parametrize("step", [0, 2], ids=["before its intent", "before its record"])
def test_an_open_that_loses_the_name_leaves_no_object(catalog, store, owner, step):
    rest = POINTING, "source", None, Simulation("faint", 1).contents
    rival = partial(Observations(catalog, store).open, "obs", owner, *rest)
    with suppress(ConflictError):
        Observations(Watched(catalog, "commit", at_step(step, rival)), store).open(
            "obs", "ann", *rest
        )
    if step:
        let_hours_pass(catalog, store)
    assert list(store.keys("observations/")) == [rival().contents.key]
