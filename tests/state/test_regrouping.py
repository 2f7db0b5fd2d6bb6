"""Regrouping's units, one after another in this process."""

import hashlib
import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from skyfacet.data.chunks import Chunk
from skyfacet.data.regrouping import DIGEST_MODULUS, sample_digest
from skyfacet.errors import (
    ConflictError,
    DamagedError,
    NotFoundError,
    UnavailableError,
)
from skyfacet.planning import regrouping as planning
from skyfacet.planning.regrouping import RegroupPlan, plan_regrouping
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.chunks import regrouping
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks.regrouping import (
    Regrouper,
    SampleChecksum,
    require_same_samples,
    table_pages,
)
from skyfacet.state.chunks.sources import whole_source
from skyfacet.state.observations import Observations
from skyfacet.state.runs import Runs, keys_after_end
from skyfacet.state.upkeep.deletion import Deletion
from tests.support.encoded_chunks import encoded, labelled, noise_chunk
from tests.support.pushes import SHAPES, every_sample, pushed_chunks
from tests.support.service import running_service

SIMULATION = Simulation("cored", 3, antennas=60, channels=150, dumps=5, size=512)
LOAD_BYTES = 2**21


class Bench:
    """One pushed observation, and its regrouping."""

    def __init__(self, folder, chunks, contents=None, load_bytes=LOAD_BYTES, shuffle=None):
        self.store = open_store(folder / "store")
        catalog = open_catalog(f"sqlite://{folder}/catalog")
        self.observations = Observations(catalog, self.store)
        self.observations.open("pushed", "ann", SIMULATION.pointing, "source", contents=contents)
        for index, chunk in enumerate(chunks):
            self.observations.accept("pushed", index, encoded(chunk))
        self.pushed = self.observations.seal("pushed", len(chunks))
        catalog.commit(*self.observations.reservation("copy", "ann", self.pushed, "run"))
        self.copy = self.observations.get("copy")
        source = whole_source(self.store, self.pushed)
        plan = plan_regrouping(source.summaries(), source.sampling, contents, load_bytes, shuffle)
        self.plan = RegroupPlan.decode(plan.encode())
        threads = ThreadPoolExecutor(3)
        self.units = Regrouper(self.store, self.plan, source, "scratch/", self.copy.id, threads)

    def scatter(self):
        return [self.units.scatter_load(load) for load in range(self.plan.load_count)]

    def gather(self, scattered):
        return [
            self.units.gather_bucket(
                bucket, [scattered[load].index for load in self.plan.loads_of_bucket(bucket)[0]]
            )
            for bucket in range(len(self.plan.bucket_starts))
        ]

    def regroup(self) -> list[Chunk]:
        if self.plan.shuffles:
            first = self.scatter()
            last = self.gather(first)
        else:
            first = last = list(map(self.units.sort_load, range(self.plan.load_count)))
        self.check(first, last)
        pages = table_pages(self.store, [each.index for each in last])
        self.observations.seal_with("copy", self.copy.id, pages)
        for key in list(self.store.keys("scratch/")):
            self.store.delete(key)
        copy = self.observations.get("copy")
        return list(map(whole_source(self.store, copy).chunk, range(copy.accepted.chunks)))

    def check(self, first, last):
        read = sum((each.read for each in first), SampleChecksum())
        require_same_samples(
            self.pushed.accepted, read, sum((e.written for e in last), SampleChecksum())
        )


def mean_width(chunks: list[Chunk]) -> float:
    """The side of the box around a visibility's chunk, in metres."""
    boxes = [each.sampling.uvw[:, :2] * np.sign(each.sampling.uvw[:, 1:2]) for each in chunks]
    widths = [np.ptp(box, axis=0).max() for box in boxes]
    return np.average(widths, weights=[each.visibilities.size for each in chunks])


@pytest.mark.parametrize("declared", [True, False])
@pytest.mark.parametrize("shuffle", [True, False])
@pytest.mark.parametrize("shape", SHAPES)
def test_the_copy_holds_the_same_samples_in_compact_chunks(
    tmp_path, monkeypatch, shape, shuffle, declared
):
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", 16)
    monkeypatch.setattr(regrouping, "OBJECT_BYTES", 300_000)
    monkeypatch.setattr(planning, "MAX_BLOCK_LOADS", 6)
    pushed = list(pushed_chunks(SIMULATION, shape, 20_000))
    contents = SIMULATION.contents if declared else None
    bench = Bench(tmp_path, pushed, contents, shuffle=shuffle)
    copy = bench.regroup()
    assert len(bench.plan.block_loads) > 2 or not shuffle
    np.testing.assert_array_equal(every_sample(copy), every_sample(pushed))
    assert mean_width(copy) < 0.75 * mean_width(pushed)
    sizes = [each.visibilities.size for each in copy]
    assert np.average([each.sampling.shape[1] for each in copy], weights=sizes) > 25
    for chunk in copy:
        chunk_table.check_chunk(chunk, contents)


@pytest.mark.parametrize("shape", SHAPES)
def test_a_shuffle_cuts_chunks_as_compact_as_those_of_ingest(tmp_path, shape):
    pushed = list(pushed_chunks(SIMULATION, shape, 20_000))
    bench = Bench(tmp_path, pushed, SIMULATION.contents)
    copy, plan = bench.regroup(), bench.plan
    ingested = list(map(SIMULATION.chunk, range(SIMULATION.chunk_count)))
    assert mean_width(copy) < 1.1 * mean_width(ingested)
    # Every row has all its sub-bands whole, and the edge of a bucket cuts at most one group.
    assert {each.sampling.shape[1] for each in copy} == {
        each.sampling.shape[1] for each in ingested
    }
    assert len(copy) <= len(ingested) + len(plan.bucket_starts) * len(plan.bands.starts)


@pytest.mark.parametrize("seed", range(12))
def test_irregular_chunks_lose_nothing(tmp_path, seed):
    """Windows, labels, repeats, clashing channel numbers, gaps, wild rows and kinds of weight."""
    random, pushed = np.random.default_rng(seed), []
    for _ in range(25):
        rows, channels = random.choice([1, 7, 90]), random.choice([1, 5, 2500])
        whole = noise_chunk(int(random.integers(4)), rows, channels, random.random() < 0.5)
        whole.sampling.uvw[0] *= random.choice([0, 1, 1e6])
        whole = labelled(whole) if random.random() < 0.5 else whole
        if random.random() < 0.2:
            whole = replace(whole, sampling=replace(whole.sampling, first_channel=2**31 - 9999))
        edges = np.unique([0, *random.integers(channels, size=3), channels])
        for start, stop in pairwise(edges):
            part = whole.take(slice(None), slice(int(start), int(stop)))
            part = replace(part, weights=part.weights * np.float32(random.choice([1, 1, 1, 2])))
            pushed += [part] * random.choice([0, 1, 1, 1, 2])
    copy = Bench(tmp_path, pushed, load_bytes=2**20, shuffle=bool(seed % 3)).regroup()
    np.testing.assert_array_equal(every_sample(copy), every_sample(pushed))


def test_a_bucket_that_is_too_full_is_sorted_in_batches_that_fit(tmp_path, monkeypatch):
    pushed = list(pushed_chunks(SIMULATION, "whole rows", 20_000))
    monkeypatch.setattr(planning, "_BUCKET_FILL", 1000)
    bench, held, merge = Bench(tmp_path, pushed), [], regrouping.merge_chunks
    monkeypatch.setattr(
        regrouping,
        "merge_chunks",
        lambda c: held.append(sum(map(len, map(encoded, c)))) or merge(c),
    )
    np.testing.assert_array_equal(every_sample(bench.regroup()), every_sample(pushed))
    assert len(bench.plan.bucket_starts) == 1 and max(held) <= 1.01 * LOAD_BYTES


def test_a_unit_that_is_repeated_writes_the_same_objects(tmp_path):
    bench = Bench(tmp_path, list(pushed_chunks(SIMULATION, "few channels", 20_000)))
    scattered = bench.scatter()
    gathered, keys = bench.gather(scattered), sorted(bench.store.keys(""))
    assert (bench.scatter(), bench.gather(scattered)) == (scattered, gathered)
    assert sorted(bench.store.keys("")) == keys


@pytest.mark.parametrize("kind", ["buckets", "scattered"])
@pytest.mark.parametrize("damage", ["a bit", "zeros", "loss"])
def test_damage_to_what_was_scattered_is_noticed(tmp_path, kind, damage):
    bench = Bench(tmp_path, list(pushed_chunks(SIMULATION, "whole rows", 20_000)))
    scattered = bench.scatter()
    key = min(bench.store.keys(f"scratch/{kind}/"))
    data = bytearray(bench.store.get(key))
    data[25] ^= 1
    bench.store.put(key, data if damage == "a bit" else bytes(len(data)))
    if damage == "loss":
        bench.store.delete(key)
    with pytest.raises(DamagedError):
        bench.gather(scattered)


def test_a_unit_that_is_left_out_or_counted_twice_is_noticed(tmp_path):
    bench = Bench(tmp_path, list(pushed_chunks(SIMULATION, "whole rows", 20_000)))
    scattered = bench.scatter()
    gathered = bench.gather(scattered)
    for first, last in [(scattered[1:], gathered), (scattered, gathered[:1] + gathered[:-1])]:
        with pytest.raises(DamagedError):
            bench.check(first, last)


def test_the_digest_ignores_how_samples_are_cut_and_notices_any_other_change():
    chunk = labelled(noise_chunk(1, rows=6, channels=4, row_weights=True))
    spread = replace(chunk, weights=chunk.weights.repeat(4, axis=1))
    parts = [spread.take(r, c) for r in ([4, 1], [0, 2, 3, 5]) for c in (slice(0, 1), slice(1, 4))]
    assert sum(map(sample_digest, parts)) % DIGEST_MODULUS == sample_digest(chunk)
    own = chunk.sampling
    arrays = {
        name: getattr(own, name)[::-1]
        for name in ("uvw", "frequencies", "rows", "times", "antennas")
    }
    changes = [*arrays.items(), ("window", 9), ("first_channel", 9)]
    others = [replace(chunk, sampling=replace(own, **{name: value})) for name, value in changes]
    others += [replace(chunk, weights=chunk.weights[::-1])]
    others += [replace(chunk, visibilities=np.roll(chunk.visibilities, 1, axis)) for axis in (0, 1)]
    assert len(set(map(sample_digest, [chunk, *others]))) == 1 + len(others)


def test_a_copy_takes_no_chunks_and_is_never_sealed_once_it_has_been_abandoned(tmp_path):
    bench = Bench(tmp_path, [noise_chunk(0), noise_chunk(1)])
    with pytest.raises(ConflictError, match="copy that the service makes"):
        bench.observations.accept("copy", 0, encoded(noise_chunk(2)))
    bench.observations.abandon("copy")
    with pytest.raises(ConflictError, match="abandoned"):
        bench.observations.reservation("copy", "ann", bench.pushed, "run")  # a late repeat
    with pytest.raises(NotFoundError):
        bench.regroup()
    assert "copy" not in [each.name for each in bench.observations.all()]


def test_a_copy_is_never_given_the_id_of_another_observation(tmp_path, monkeypatch):
    bench = Bench(tmp_path, [noise_chunk(0)])
    text = f'["run","copy","{bench.pushed.id}"]'.encode()
    assert bench.copy.id == hashlib.sha256(text).hexdigest()[:32]  # which nobody can invert
    monkeypatch.setattr("skyfacet.state.observations.names.copy_id", lambda *_: bench.pushed.id)
    before = sorted(bench.store.keys(""))
    with pytest.raises(ConflictError, match="taken"):
        bench.observations.reservation("forged", "bob", bench.pushed, "other")
    assert sorted(bench.store.keys("")) == before


def test_a_copy_stays_counted_for_as_long_as_its_run_may_write(tmp_path):
    with running_service(tmp_path) as service:
        service.add_node()
        service.simulate()
        client = service.client
        run = client.regroup("obs", "copy").id
        client.abandon_if_empty(client.observation("copy"))
        assert client.observation("copy").state == "open"
        with pytest.raises(ConflictError, match="cancel that run"):
            client.abandon("copy")
        client.cancel(run)
        client.abandon("copy")


@pytest.mark.parametrize("page_rows", [2, 5])
def test_sealing_goes_on_where_an_outage_stopped_it(tmp_path, monkeypatch, page_rows):
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", page_rows)
    chunks = list(pushed_chunks(SIMULATION, "whole rows", 60_000))
    bench = Bench(tmp_path, chunks, shuffle=False)
    indices = [bench.units.sort_load(load).index for load in range(bench.plan.load_count)]
    count, put = len(table_pages(bench.store, indices)), bench.store.put

    def put_until_outage(key, *parts):
        if next(puts) == 4:  # two objects of the table, each with its spare
            raise UnavailableError("The store is away.")
        put(key, *parts)

    assert count > 4 and len(indices) > 1
    monkeypatch.setattr(bench.store, "put", put_until_outage)
    for _ in range(count):
        with suppress(ConflictError):  # its owner must not be able to seal a part of it
            bench.observations.seal("copy", max(len(bench.observations.received("copy")), 1))
        puts = itertools.count()
        with suppress(UnavailableError):
            bench.observations.seal_with("copy", bench.copy.id, table_pages(bench.store, indices))
    copy = bench.observations.get("copy")
    assert copy.state == "sealed"
    found = list(map(whole_source(bench.store, copy).chunk, range(copy.accepted.chunks)))
    assert np.array_equal(every_sample(found), every_sample(chunks))


@pytest.mark.parametrize("source_is_lost", [False, True])
def test_a_copy_is_kept_after_a_cancellation_only_if_its_source_is_lost(tmp_path, source_is_lost):
    with running_service(tmp_path) as service:
        service.add_node()
        service.simulate()
        observations = Observations(service.catalog, service.store)
        run = service.client.regroup("obs", "copy").id
        copy, table = observations.get("copy"), observations.get("obs").table
        page = chunk_table.ChunkTable(service.store, table).page(0)
        pages = [lambda: chunk_table.read_page(service.store, page, 0)]
        service.client.cancel(run)
        with pytest.raises(ConflictError):
            observations.seal_with("copy", copy.id, pages, keys_after_end(run))
        if source_is_lost:  # as when it was deleted, and the catalog was then restored
            service.store.delete(next(observations.stored_chunks("obs"))[0].key)
        Deletion(service.catalog, service.store).sweep_run(run)
        kept = [each.name for each in observations.all() if each.state == "sealed"]
        assert kept == ["copy"] * source_is_lost + ["obs"] and len(observations.all()) == len(kept)


@pytest.mark.parametrize(
    ("harmed", "is_kept"), [((), True), (("copy",), False), (("copy", "obs"), True)]
)
def test_a_restored_copy_that_lacks_chunks_is_kept_only_if_its_source_does_too(
    tmp_path, harmed, is_kept
):
    """A backup of the store may list the chunks before the run has ended, and the table after."""
    with running_service(tmp_path) as service:
        service.add_node()
        service.simulate()
        store, observations = service.store, Observations(service.catalog, service.store)
        run = service.client.regroup("obs", "copy").id
        copy, source = observations.get("copy"), observations.get("obs")
        keys = sorted({chunk.key for chunk in next(observations.stored_chunks("obs"))})
        for key in keys["copy" in harmed :]:
            store.put(key.replace(source.id, copy.id), store.get(key))
        if "obs" in harmed:
            store.delete(keys[0])
        rows = chunk_table.read_page(store, chunk_table.ChunkTable(store, source.table).page(0), 0)
        service.client.cancel(run)
        with pytest.raises(ConflictError):
            observations.seal_with("copy", copy.id, [lambda: rows], keys_after_end(run))
        failed = replace(Runs(service.catalog, store).get(run), state="failed")
        Deletion(service.catalog, store)._discard_unfinished_copy(failed)
        states = {each.name: each.state for each in observations.all()}
        assert states.get("copy") == ("sealed" if is_kept else None)
