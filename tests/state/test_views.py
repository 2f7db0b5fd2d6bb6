import tracemalloc
from collections import Counter
from dataclasses import replace
from unittest.mock import create_autospec

import numpy as np
import pytest

from skyfacet.data import ordering
from skyfacet.data.chunks import Sampling, Tally, footprints
from skyfacet.data.parts import ChunkPart
from skyfacet.data.selection import EVERYTHING, Selection
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats.ms import MeasurementSet
from skyfacet.simulate import Simulation
from skyfacet.state import records
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks import views
from skyfacet.state.chunks.sources import whole_source
from skyfacet.state.chunks.views import View, open_source
from skyfacet.state.observations import Observations
from skyfacet.state.records import SimulationSpec
from skyfacet.store import write
from tests.support.encoded_chunks import encoded, labelled, noise_chunk
from tests.support.measurement_sets import Setup, all_chunks, build

SETUPS = [  # windows 2, 1 and 0
    Setup(np.geomspace(1.7e9, 0.9e9, 130), spectrum=1),
    Setup(np.array([1.1e9, 1.3e9, 1.15e9, 1.4e9]), "LL RR"),
    Setup(np.linspace(1.0e9, 1.2e9, 70)),
]
START = 5e9  # and a row each second


class Stores:
    def __init__(self, folder):
        self.store = open_store(folder / "store")
        self.observations = Observations(open_catalog(f"sqlite://{folder}/catalog"), self.store)

    def ingest(self, name, recording, chunks, declared=True):
        contents = recording.contents if declared else None
        self.observations.open(name, "ann", recording.pointing, name, contents=contents)
        for index, chunk in enumerate(chunks):
            self.observations.accept(name, index, encoded(chunk))
        return self.observations.seal(name, len(chunks))

    def view(self, members, selection, thinning=1):
        """Its record, and its chunks as another process would open them."""
        view = View.choose(members, [whole_source(self.store, each) for each in members], selection)
        view = view.thinned([(0, np.inf)], thinning) if thinning > 1 else view
        table = write(self.store, f"runs/run/{view.observation.id}", view.picks)
        kept = replace(view.observation, table=table)
        record = records.decode(records.Observation, records.encode(kept))
        return record, open_source(self.store, record)


@pytest.fixture
def stores(tmp_path, monkeypatch):
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", 7)
    monkeypatch.setattr(views, "_BLOCK_BITS", 8)
    return Stores(tmp_path)


@pytest.fixture(scope="module")
def recording(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ordering, "MAX_BLOCK_ROWS", 10)
        return MeasurementSet(build(tmp_path_factory.mktemp("views") / "a.ms", SETUPS, rows=90))


def samples(chunk):
    """(window, channel, frequency, time, visibility, weight) for each."""
    sampling, weights = chunk.sampling, np.broadcast_to(chunk.weights, chunk.sampling.shape)
    for i, j in np.ndindex(sampling.shape):
        place = sampling.window, sampling.first_channel + j, sampling.frequencies[j]
        yield *place, sampling.times[i], chunk.visibilities[i, j], weights[i, j]


def weighted(chunks, wanted=lambda *_: True):
    return Counter(s for chunk in chunks for s in samples(chunk) if s[-1] and wanted(*s[:4]))


def assert_holds(footprint, sampling):
    exact = footprints(sampling.uvw, [sampling.frequencies])[0]
    assert footprint[["rows", "channels"]] == exact[["rows", "channels"]]
    for side, sign in (("low", -1), ("high", 1)):
        assert (sign * footprint[side] >= sign * exact[side]).all()
    lowest, highest = footprint["hertz"].tolist()
    assert lowest <= sampling.frequencies.min() and sampling.frequencies.max() <= highest
    for name in ("low", "high", "track", "span", "hertz"):
        np.testing.assert_allclose(footprint[name], exact[name], rtol=1e-5)


@pytest.mark.parametrize(
    ("selection", "wanted"),
    [
        (EVERYTHING, lambda *_: True),
        (Selection(windows=(0, 1)), lambda window, *_: window < 2),
        (Selection(channels=(3, 50)), lambda _, channel, *__: 3 <= channel < 50),
        (Selection(frequencies=(1.1e9, 1.16e9)), lambda w, c, hertz, t: 1.1e9 <= hertz <= 1.16e9),
        (Selection(times=(START + 5, START + 20)), lambda w, c, f, time: 5 <= time - START <= 20),
        (
            Selection(windows=(2,), channels=(64, 66), dumps=(70, 99), times=(0, START + 80)),
            lambda w, channel, f, time: w == 2 and channel in (64, 65) and 70 <= time - START <= 80,
        ),
    ],
)
def test_a_view_has_the_selected_samples_and_counts_their_chunks(
    stores, recording, selection, wanted
):
    chunks = all_chunks(recording)
    doubled = [replace(chunk, weights=2 * chunk.weights) for chunk in reversed(chunks)]
    members = [stores.ingest("a", recording, chunks), stores.ingest("b", recording, doubled)]
    view, source = stores.view(members, selection)
    seen = [source.chunk(index) for index in range(view.accepted.chunks)]
    assert weighted(seen) == weighted(chunks + doubled, wanted)

    touched = [c for c in chunks + doubled if any(wanted(*each[:4]) for each in samples(c))]
    assert [chunk.tally for chunk in seen] == [chunk.tally for chunk in touched]
    assert view.accepted == sum((chunk.tally for chunk in touched), Tally())
    for index, (chunk, footprint) in enumerate(zip(seen, source.footprints(), strict=True)):
        assert_holds(footprint, chunk.sampling)
        assert np.array_equal(source.sampling(index).frequencies, chunk.sampling.frequencies)
    with pytest.raises(IndexError):
        source.chunk(len(seen))

    *_, hertz, times, _, _ = zip(*weighted(seen), strict=True)
    band = (min(hertz) + max(hertz)) / 2, max(hertz) - min(hertz)
    assert (view.pointing.frequency, view.pointing.bandwidth) == pytest.approx(band)
    assert view.pointing.start <= min(times) < view.pointing.start + 10


@pytest.mark.parametrize("rows_sorted_together", [1, 10**6])
def test_a_streamed_observation_is_selected_as_if_it_were_stored(
    stores, monkeypatch, rows_sorted_together
):
    options = {"antennas": 12, "dumps": 6, "channels": 70, "size": 4096, "flagged": 0.2}
    monkeypatch.setattr(ordering, "MAX_BLOCK_ROWS", rows_sorted_together)
    made = Simulation("standin", 1, **options)
    chunks = [made.chunk(index) for index in range(made.chunk_count)]
    selection = Selection(channels=(10, 30), dumps=(1, 2))
    stored, _ = stores.view([stores.ingest("stored", made, chunks)], selection)
    member = stores.observations.add_streamed(
        "streamed", "ann", SimulationSpec("standin", 1, options)
    )
    view, source = stores.view([member], selection)
    assert (view.accepted, view.pointing) == (stored.accepted, stored.pointing)
    assert 0 < view.accepted.chunks <= len(chunks) // 2
    assert weighted(map(source.chunk, range(view.accepted.chunks))) == weighted(
        chunks, lambda w, channel, f, time: 10 <= channel < 30 and time == made.contents.dumps[1]
    )


def test_an_observation_without_contents_is_combined_but_not_selected(stores, recording):
    def unlabelled(chunk):
        return replace(chunk, sampling=replace(chunk.sampling, window=0, times=None, antennas=None))

    chunks, store = list(map(unlabelled, all_chunks(recording))), stores.store
    new = stores.ingest("a", recording, chunks, declared=False)
    view, source = stores.view([new, new], EVERYTHING)
    assert view.accepted == new.accepted + new.accepted
    assert np.array_equal(source.footprints(), np.tile(open_source(store, new).footprints(), 2))
    for index, chunk in enumerate(chunks):
        assert encoded(source.chunk(index)) == encoded(chunk)
    with pytest.raises(ConflictError, match="a was stored without its windows"):
        stores.view([new], Selection(channels=(0, 1)))


@pytest.mark.parametrize(
    "flaw",
    [
        lambda sampling: {"window": 9},
        lambda sampling: {"first_channel": sampling.first_channel + 1},
        lambda sampling: {"times": sampling.times + 1000},
        lambda sampling: {"times": 0 * sampling.times + sampling.times.min() + 1e-3},
        lambda sampling: {"antennas": sampling.antennas + 9},
        lambda sampling: {"times": None, "antennas": None},
    ],
)
def test_a_chunk_must_agree_with_the_contents_that_choose_it(stores, recording, flaw):
    chunk = all_chunks(recording)[0]
    wrong = replace(chunk, sampling=replace(chunk.sampling, **flaw(chunk.sampling)))
    with pytest.raises(BadInputError):
        stores.ingest("a", recording, [wrong])
    assert stores.observations.received("a") == []


@pytest.mark.parametrize("selection", [EVERYTHING, Selection(windows=(2,), channels=(3, 128))])
def test_a_thinned_view_has_a_part_of_the_chunks_and_counts_just_those(
    stores, recording, selection
):
    chunks = all_chunks(recording)
    members = [stores.ingest(name, recording, chunks) for name in "ab"]
    (whole, all_of_it), (thin, source) = (stores.view(members, selection, k) for k in (1, 2))
    seen = [source.chunk(index) for index in range(thin.accepted.chunks)]
    every = [all_of_it.chunk(index) for index in range(whole.accepted.chunks)]
    assert weighted(seen) < weighted(every)
    assert len(seen) == pytest.approx(len(every) / 2, rel=0.25)
    assert sum((chunk.tally for chunk in seen), Tally()) == thin.accepted
    assert thin.id != whole.id and thin.pointing == whole.pointing
    for footprint, chunk in zip(source.footprints(), seen, strict=True):
        assert_holds(footprint, chunk.sampling)


def test_a_chunk_that_would_now_be_refused_can_still_be_sent_again(stores, recording, monkeypatch):
    chunk = all_chunks(recording)[0]
    times = 0 * chunk.sampling.times + chunk.sampling.times.min() + 1e-3
    odd = replace(chunk, sampling=replace(chunk.sampling, times=times))
    with monkeypatch.context() as earlier:
        earlier.setattr(Sampling, "check_within", lambda *_: None)
        stores.ingest("a", recording, [odd])
    stores.observations.accept("a", 0, encoded(odd))


@pytest.mark.parametrize("centre", [None, (0.1, 0.2)])
def test_parts_of_long_chunks_are_read_in_the_memory_that_is_planned(stores, recording, centre):
    rows = 2**19
    chunks = [labelled(noise_chunk(seed, rows, channels=1)) for seed in range(2)]
    member = stores.ingest("long", recording, chunks, declared=False)
    _, source = stores.view([member], Selection(centre=centre))
    bounds = (0.0, 0.0, -np.inf), (100.0, 100.0, np.inf)
    tracemalloc.start()
    try:
        parts = [
            source.chunk(ChunkPart(n, True, (0, rows), (0, 1), *bounds), False) for n in (0, 1)
        ]
        parts.append(
            source.open_member(ChunkPart(0, True, (0, rows), (0, 1), *bounds), False).read()
        )
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert all(each.visibilities.size for each in parts)
    assert peak < rows * (45 + 12 + bool(centre) * 32) + 2**23
    assert sum(source.held_bytes) == 45 + 12 + bool(centre) * 32


def assert_shifted_footprints_are_exact(stores, member, selection):
    view, source = stores.view([member], replace(selection, centre=(0.1, 0.2)))
    samplings = map(source.sampling, range(view.accepted.chunks))
    exact = [footprints(each.uvw, [each.frequencies]) for each in samplings]
    assert np.array_equal(source.footprints(), np.concatenate(exact))


@pytest.mark.parametrize("declared", [True, False])
@pytest.mark.parametrize("layout", ["a line", "the same outline", "the same rows"])
def test_shifted_chunks_share_a_footprint_only_if_they_have_the_same_rows(
    stores, recording, layout, declared
):
    outline = np.array([[100.0, 10, 10], [10, 100, -10], [900, 900, 0]])
    first, second = {
        "a line": (np.outer([9, 8, 7], [50, 50, 100]), np.outer([3, 2, 1], [50, 50, 100])),
        "the same outline": ([*outline, [800, 200, 0]], [*outline, [500, 500, 0]]),
        "the same rows": (outline, outline),
    }[layout]
    chunks, band = [], np.array(recording.contents.window(0).frequencies)
    for start, uvw in (0, first), (3, second):
        chunk, rows = noise_chunk(0, len(uvw)), len(uvw)
        labels = np.full(rows, recording.contents.dumps[0]), np.tile([0, 1], (rows, 1))
        place = np.array(uvw, float), band[start : start + 3], np.arange(rows), start, 0
        chunks.append(replace(chunk, sampling=Sampling(*place, *labels)))
    member = stores.ingest("a", recording, chunks, declared)
    assert_shifted_footprints_are_exact(stores, member, EVERYTHING)


@pytest.mark.parametrize("selection", [EVERYTHING, Selection(channels=(10, 80))])
@pytest.mark.parametrize("streamed", [False, True])
def test_the_sub_bands_of_shifted_rows_are_read_once(stores, monkeypatch, streamed, selection):
    options = {"antennas": 12, "dumps": 3, "channels": 100, "size": 4096, "flagged": 0.2}
    made = Simulation("standin", 1, **options)
    if streamed:
        member = stores.observations.add_streamed("a", "ann", SimulationSpec("standin", 1, options))
    else:
        member = stores.ingest("a", made, list(map(made.chunk, range(made.chunk_count))))
    assert_shifted_footprints_are_exact(stores, member, selection)

    _, source = stores.view([member], replace(selection, centre=(0.1, 0.2)))
    kind = type(whole_source(stores.store, member))
    monkeypatch.setattr(kind, "open", opened := create_autospec(kind.open, side_effect=kind.open))
    source.footprints()
    assert made.band_count == 3 and opened.call_count == made.chunk_count // 3
