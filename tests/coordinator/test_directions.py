"""Applying a chain that has directions to data other than those that it was solved on."""

import math
import shutil
from collections.abc import Iterator
from copy import copy
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from scipy.ndimage import maximum_filter

from skyfacet import reference
from skyfacet.admission.workflows import subtracted_sources
from skyfacet.client import Client, Refinement
from skyfacet.client.models import Model
from skyfacet.data.directions import PhaseShift, direction_at
from skyfacet.data.selection import Selection
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.errors import BadInputError
from skyfacet.formats.ms import write_simulation
from skyfacet.science.calibration import Calibration, SkyCircle
from skyfacet.science.calibration.gains.chain import towards
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.mosaic import SkyGrid
from skyfacet.simulate import Simulation
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import write_tile
from skyfacet.store.memory import MemoryStore
from tests.support.clusters import local_cluster
from tests.support.commands import Shell
from tests.support.measurement_sets import edit

SKY = Simulation("standin", 3, antennas=16, dumps=4, channels=8, size=128, extended=0, noise=0.01)
IMAGE, PIXEL = SKY.image, SKY.image.pixel
PIXELS = SKY.model(slice(None), slice(None))
REFINE = [Refinement()]
OUTSIDE, FLUX = SkyCircle("A", 80 * PIXEL, 10 * PIXEL, 3 * PIXEL), float(PIXELS.max())


@pytest.fixture(scope="module")
def path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    write_simulation(SKY, path := tmp_path_factory.mktemp("set") / "sky.ms")
    with edit(path) as main:
        data, paths = main.getcol("DATA"), main.getcol("UVW") @ towards(OUTSIDE.l, OUTSIDE.m)
        turns = np.outer(paths, SKY.frequencies / SPEED_OF_LIGHT)
        data[..., [0, -1]] += FLUX * np.exp(2j * np.pi * turns)[..., None]
        main.putcol("DATA", data)
    return path


@pytest.fixture(scope="module")
def client(tmp_path_factory: pytest.TempPathFactory, path: Path) -> Iterator[Client]:
    with local_cluster(tmp_path_factory.mktemp("up")) as up, Client(home=up.home) as client:
        Shell(up.home, path.parent).run("ingest sky.ms --name sky --stokes IQ")
        yield client


@pytest.fixture(scope="module")
def chain(client: Client) -> str:
    """A solve that subtracts the source outside the image, as a direction."""
    run = client.solve("sky", model_of(PIXELS), refinements=[Refinement(regions=(OUTSIDE,))] * 4)
    [direction] = client.gain_table(client.wait(run.id).id).directions
    assert direction.points[0].spectrum[0] > FLUX / 2
    return run.id


def model_of(pixels: np.ndarray, image=IMAGE) -> Model:
    return Model(image, lambda y, x: pixels[y, x])


def true_image(client: Client, name: str, table, centre=None) -> np.ndarray:
    """Correct the data about their own centre, and only then shift them."""
    found = client.observation(name)
    shift = PhaseShift(found.pointing.direction, centre or found.pointing.direction)
    stored = (client.chunk(name, index) for index in range(found.accepted.chunks))
    chunks = [shift.chunk(table.correct(each)) for each in stored]
    images = (
        reference.invert(
            c.sampling.uvw, c.sampling.frequencies, c.visibilities, c.weights, IMAGE.size, PIXEL
        )
        for c in chunks
    )
    weights = [np.broadcast_to(c.weights, c.sampling.shape).sum(dtype=float) for c in chunks]
    return np.average(list(images), axis=0, weights=weights)


def test_directions_stay_on_the_sky_when_the_centre_moves(client: Client, chain: str) -> None:
    centre = direction_at(20 * PIXEL, -7 * PIXEL, client.observation("sky").pointing.direction)
    run = client.invert("sky", IMAGE, selection=Selection(centre=centre), gains=chain)
    true = true_image(client, "sky", client.gain_table(chain), centre)
    assert reference.error(client.image(client.wait(run.id).id), true) <= 1e-6


def test_directions_leave_the_other_stokes_parameters_alone(client: Client, chain: str) -> None:
    common = copy(table := client.gain_table(chain))
    common.directions = ()
    id = client.wait(client.invert("sky", IMAGE, stokes="IQ", gains=chain).id).id
    for product, name, own in (("I-image", "sky", table), ("Q-image", "sky.Q", common)):
        assert reference.error(client.image(id, product), true_image(client, name, own)) <= 1e-6


def test_an_export_peels_nothing_from_another_stokes_parameter(client, chain, path) -> None:
    id, written = client.wait(client.invert("sky.Q", IMAGE, gains=chain).id).id, []
    for peel in (True, False):
        client.export_corrected(id, path, peel=peel)
        with edit(path) as main:
            written.append(main.getcol("CORRECTED_DATA"))
    np.testing.assert_array_equal(*written)


def test_directions_are_refined_only_on_the_pixels_that_they_are_of(client, chain) -> None:
    for other in (
        model_of(np.pad(PIXELS, 16), replace(IMAGE, size=160)),
        model_of(PIXELS, replace(IMAGE, pixel=0.9 * PIXEL)),
    ):
        with pytest.raises(BadInputError, match="have directions: refine them"):
            client.solve("sky", other, gains=chain, refinements=REFINE)
    run = client.solve("sky", model_of(PIXELS), gains=chain, refinements=REFINE).id
    client.wait(run)
    assert client.status(run).gain_tables[0] == "scale-1"
    assert client.status(run).chief_gains == "gains"


def test_directions_are_refused_for_another_field(client, chain, tmp_path) -> None:
    write_simulation(SKY, other := tmp_path / "other.ms")
    with edit(other / "FIELD") as field:
        for column in ("PHASE_DIR", "DELAY_DIR", "REFERENCE_DIR"):
            field.putcol(column, field.getcol(column) + 0.01)
    client.ingest(other, "other")
    with pytest.raises(BadInputError, match="directions in another field"):
        client.invert("other", IMAGE, gains=chain)


WIDE, DEEP = replace(IMAGE, size=192), Cleaning(niter=2000, nmiter=3, auto_threshold=3)


def restored_beyond_model(client: Client, run: str, prefix: str = "") -> np.ndarray:
    """Return a restored image less its residual, and 0 anywhere near its model."""
    image, residual, model = (client.image(run, prefix + e) for e in ("image", "residual", "model"))
    return np.where(maximum_filter(np.abs(model), 9) > FLUX / 50, 0, image - residual)


@pytest.mark.parametrize("north", [0, 30])
def test_a_wider_clean_restores_and_lists_a_subtracted_source(client, chain, north) -> None:
    centre = direction_at(0, north * PIXEL, client.observation("sky").pointing.direction)
    run = client.invert("sky", WIDE, selection=Selection(centre=centre), gains=chain, cleaning=DEEP)
    added, turn = restored_beyond_model(client, client.wait(run.id).id), math.asin(north * PIXEL)
    depth = math.sqrt(1 - OUTSIDE.l**2 - OUTSIDE.m**2)
    place = 96 + (OUTSIDE.m * math.cos(turn) - depth * math.sin(turn)) / PIXEL, 16
    assert math.dist(np.unravel_index(added.argmax(), added.shape), place) < 0.6
    assert added.max() == pytest.approx(FLUX, rel=0.1)
    [row] = (e for e in client.sources(run.id) if math.dist((e["y"], e["x"]), place) < 0.5)
    assert row["flux"].value == pytest.approx(FLUX, rel=0.05)


def test_a_clean_of_another_stokes_parameter_restores_no_source(client, chain) -> None:
    run = client.wait(client.invert("sky", WIDE, stokes="Q", gains=chain, cleaning=DEEP).id).id
    assert np.abs(client.image(run)[100:113, 10:23]).max() < FLUX / 20


def test_planes_restore_a_subtracted_source_unless_the_continuum_stays_out(client, chain) -> None:
    settings = {"channels_out": 2, "gains": chain, "cleaning": DEEP}
    whole = client.wait(client.invert("sky", WIDE, stokes="IQ", **settings).id).id
    lines = client.wait(client.invert("sky", WIDE, subtract=model_of(PIXELS), **settings).id).id
    for plane in ("0000-", "0001-"):
        assert client.image(whole, plane + "I-image")[106, 16] == pytest.approx(FLUX, rel=0.05)
        assert abs(client.image(whole, plane + "Q-image")[106, 16]) < FLUX / 20
        assert abs(client.image(lines, plane + "image")[106, 16]) < FLUX / 20


def with_outside_flux(path: Path, copy: Path, fluxes: np.ndarray, later: float = 0.0) -> Path:
    """Copy the set, with these fluxes of the source outside in its dumps."""
    with edit(shutil.copytree(path, copy)) as main:
        data, paths = main.getcol("DATA"), main.getcol("UVW") @ towards(OUTSIDE.l, OUTSIDE.m)
        turns, times = np.outer(paths, SKY.frequencies / SPEED_OF_LIGHT), main.getcol("TIME")
        added = fluxes[np.unique(times, return_inverse=True)[1], None] - FLUX
        data[..., [0, -1]] += (added * np.exp(2j * np.pi * turns))[..., None]
        main.putcol("DATA", data)
        main.putcol("TIME", times + later)
    return copy


def test_a_subtracted_source_is_restored_with_its_flux_in_the_imaged_times(client, path, tmp_path):
    fluxes = FLUX * np.array([1.3, 1.3, 0.7, 0.7])
    client.ingest(with_outside_flux(path, tmp_path / "varying.ms", fluxes), "varying")
    passes = [Refinement(regions=(OUTSIDE,))] * 6
    solved = client.solve("varying", model_of(PIXELS), Calibration(seconds=0), refinements=passes)

    def cleaned(**how) -> str:
        run = client.invert("varying", WIDE, gains=client.wait(solved.id).id, cleaning=DEEP, **how)
        return client.wait(run.id).id

    both, late = cleaned(intervals_out=2), cleaned(selection=Selection(dumps=(2, 4)))
    images = (both, "t0000-image"), (both, "t0001-image"), (late, "image")
    found = [client.image(*each)[106, 16] for each in images]
    assert found == pytest.approx(fluxes[1:], rel=0.05)


@pytest.mark.parametrize("planes", [{}, {"channels_out": 2, "cube": True}])
def test_a_mosaic_joins_no_run_that_lacks_a_source_with_one_that_has_it(
    client, chain, path, tmp_path, planes
) -> None:
    later = with_outside_flux(path, tmp_path / "later.ms", np.full(4, FLUX), later=86400)
    name = client.ingest(later, f"later{len(planes)}").name

    def imaged(name: str, image=WIDE, **how) -> str:
        return client.wait(client.invert(name, image, psf=True, **planes, **how).id).id

    lacking, whole = imaged("sky", gains=chain), imaged(name)
    with pytest.raises(BadInputError, match="gains of the first subtract a source"):
        client.mosaic([whole, lacking], primary_beam="none")
    client.wait(client.mosaic([lacking, imaged(name, IMAGE)], primary_beam="none").id)
    runs = imaged("sky", gains=chain, cleaning=DEEP), imaged(name, cleaning=DEEP)
    joined = client.wait(client.mosaic(runs, size=192, primary_beam="none").id).id
    assert client.image(joined)[106, 16] == pytest.approx(FLUX, rel=0.1)


def test_a_run_that_would_show_a_subtracted_source_says_so(client, chain) -> None:
    centre = client.observation("sky").pointing.direction
    runs = {
        True: [
            client.invert("sky", WIDE, gains=chain),
            client.dynspec("sky", [direction_at(OUTSIDE.l, OUTSIDE.m, centre)], gains=chain),
        ],
        False: [
            client.invert("sky", IMAGE, gains=chain),
            client.dynspec("sky", [centre], gains=chain),
        ],
    }
    for is_told, statuses in runs.items():
        for each in statuses:
            assert ("subtract the source A" in " ".join(client.wait(each.id).warnings)) == is_told


def test_no_source_is_subtracted_by_both_the_gains_and_a_model(client, chain) -> None:
    pixels = np.pad(PIXELS, 32)
    client.wait(client.invert("sky", IMAGE, gains=chain, subtract=model_of(pixels, WIDE)).id)
    pixels[106, 16] = FLUX
    with pytest.raises(BadInputError, match="which the gains subtract too"):
        client.invert("sky", IMAGE, gains=chain, subtract=model_of(pixels, WIDE))


def test_nor_by_a_model_to_go_on_from(client, chain) -> None:
    pixels = np.pad(PIXELS, 32)
    pixels[106, 16] = FLUX
    how = {"image": WIDE, "gains": chain, "cleaning": DEEP, "continue_from": model_of(pixels, WIDE)}
    for limit in (
        {"image": replace(WIDE, shape=(WIDE.size, 96))},
        {"mask": model_of(np.pad(PIXELS, 32), WIDE)},
        {"cleaning": replace(DEEP, negative=False)},
        {"cleaning": replace(DEEP, niter=1)},
    ):
        with pytest.raises(BadInputError, match="which the gains subtract too"):
            client.invert("sky", **how | limit)
    lacking = model_of(np.pad(PIXELS, 32), WIDE)
    client.wait(client.invert("sky", **how | {"continue_from": lacking}).id)


@pytest.mark.parametrize(("margin", "share"), [(18, 1), (32, 0.2)])
def test_nor_is_one_at_a_models_edge_or_a_part_of_one(client, chain, margin, share) -> None:
    pixels, image = np.pad(PIXELS, margin), replace(IMAGE, size=128 + 2 * margin)
    pixels[74 + margin, margin - 16] = share * FLUX
    with pytest.raises(BadInputError, match="which the gains subtract too"):
        client.invert("sky", IMAGE, gains=chain, subtract=model_of(pixels, image))


def edge_model_has_it(monkeypatch, share: float, neighbour: float, own_neighbour: float) -> bool:
    """The gains subtract 1 Jy on the last pixels, and the model has `share` of it.

    It has a `neighbour` of so many Jy, for which the solve's model has `own_neighbour`.
    """
    l, m, pointing, store = 63.5 * PIXEL, 0.0, SKY.pointing, MemoryStore()
    source = SimpleNamespace(name="A", l=l, m=m)
    gains = mock.Mock(**{"chain.outside_for.return_value": [source]})
    gains.solving.intervals.bands = [(1e9, 2e9)]
    monkeypatch.setattr(subtracted_sources, "flux_of", lambda *_: np.ones(1))

    def stored(name: str, share: float, neighbour: float) -> StoredImage:
        pixels = np.zeros((128, 128), np.float32)
        pixels[64, :2], pixels[64, 3] = share / 2, neighbour
        tiles = (write_tile(store, f"models/{name}", pixels, 128, "float32"),)
        return StoredImage(IMAGE, pointing, 128, "float32", tiles)

    builder, own = mock.Mock(**{"context.store": store}), [stored("own", 0, own_neighbour)]
    given = stored("given", share, neighbour), SkyGrid(IMAGE, pointing.direction)
    return [*subtracted_sources._held_by(builder, gains, *given, own.copy)] == ["A"]


@pytest.mark.parametrize("share", [0, 1], ids=["without the source", "with it"])
@pytest.mark.parametrize("neighbour", [0, 1, 10])
def test_nor_is_one_on_the_last_pixels_of_the_image_that_was_solved_on(
    share, neighbour, monkeypatch
) -> None:
    assert edge_model_has_it(monkeypatch, share, neighbour, neighbour) == bool(share)


def test_nor_is_one_beside_a_bright_neighbour_that_errors_of_gain_have_dimmed(monkeypatch) -> None:
    assert edge_model_has_it(monkeypatch, 1, neighbour=9, own_neighbour=10)


def test_the_model_of_the_solve_may_have_a_neighbour_of_the_source(client, path) -> None:
    write_simulation(SKY, beside := path.with_name("beside.ms"))
    pixels, source = PIXELS.copy(), SkyCircle("A", 67 * PIXEL, 0.0, 2 * PIXEL)
    pixels[64, 0] += 3 * FLUX
    with edit(beside) as main:
        data = main.getcol("DATA")
        for l, flux in (source.l, FLUX), (64 * PIXEL, 3 * FLUX):
            turns = np.outer(main.getcol("UVW") @ towards(l, 0.0), SKY.frequencies / SPEED_OF_LIGHT)
            data[..., [0, -1]] += flux * np.exp(2j * np.pi * turns)[..., None]
        main.putcol("DATA", data)
    client.ingest(beside, "beside")
    run = client.solve("beside", model_of(pixels), refinements=[Refinement(regions=(source,))] * 2)
    gains = client.wait(run.id).id

    client.wait(client.invert("beside", IMAGE, gains=gains, subtract=model_of(pixels)).id)
    pixels[64, 0] += FLUX
    with pytest.raises(BadInputError, match="subtract too"):
        client.invert("beside", IMAGE, gains=gains, subtract=model_of(pixels))


@pytest.fixture(scope="module")
def flaring(client: Client, path: Path) -> dict:
    """The options that take the steady sky from data in which the source outside doubles once."""
    fluxes = FLUX * np.array([1, 1, 2, 1])
    client.ingest(with_outside_flux(path, path.with_name("flare.ms"), fluxes), "flare")
    how, passes = Calibration(seconds=0, cautious=True), [Refinement(regions=(OUTSIDE,))] * 6
    run = client.solve("flare", model_of(PIXELS), how, refinements=passes)
    return {"gains": client.wait(run.id).id, "subtract": model_of(PIXELS)}


def test_a_dynamic_spectrum_of_a_subtracted_source_has_its_flare(client, flaring) -> None:
    place = direction_at(OUTSIDE.l, OUTSIDE.m, client.observation("flare").pointing.direction)
    run = client.wait(client.dynspec("flare", [place], **flaring).id).id
    curve = client.dynamic_spectra(run)[0].mean(axis=1)
    assert curve[2] - np.median(curve) == pytest.approx(FLUX, rel=0.07)


def test_snapshots_that_subtract_the_sky_have_a_subtracted_sources_flare(client, flaring) -> None:
    run = client.wait(client.invert("flare", WIDE, intervals_out=4, **flaring).id).id
    before, during = (client.image(run, f"t000{each}-image")[106, 16] for each in (1, 2))
    assert during - before == pytest.approx(FLUX, rel=0.07)


@pytest.mark.parametrize(("image", "excess"), [(WIDE, 0.75), (IMAGE, 0)], ids=["wide", "narrow"])
def test_an_export_has_that_flare_if_its_run_looks_at_it(client, flaring, path, image, excess):
    during = Selection(dumps=(2, 3))
    run = client.wait(client.invert("flare", image, selection=during, **flaring).id).id

    def exported(**choices) -> np.ndarray:
        client.export_corrected(run, path.with_name("flare.ms"), "OUT", residual=True, **choices)
        with edit(path.with_name("flare.ms")) as main:
            values = main.getcol("OUT")[..., [0, -1]].mean(axis=-1)
            is_during = np.unique(main.getcol("TIME"), return_inverse=True)[1] == 2
            uvw, weights = main.getcol("UVW"), np.zeros(values.shape)
        for index in range(client.observation("flare").accepted.chunks):
            at = (chunk := client.chunk("flare", index)).sampling
            weights[at.rows, at.first_channel : at.first_channel + at.shape[1]] = chunk.weights
        weights *= is_during[:, None] * np.isfinite(values)
        data = np.nan_to_num(values)
        return reference.invert(uvw, SKY.frequencies, data, weights, WIDE.size, PIXEL)

    left, own = exported(), slice((WIDE.size - image.size) // 2, (WIDE.size + image.size) // 2)
    np.testing.assert_allclose(left[own, own], client.image(run), atol=1e-6 * FLUX)
    assert left[106, 16] / FLUX == pytest.approx(excess, abs=0.1)
    assert exported(peel=False)[106, 16] / FLUX == pytest.approx(2, rel=0.07)
