"""Skies with a spectrum, through the service: against the reference, the truth, and faults."""

from dataclasses import replace

import numpy as np
import pytest
from africanus.coordinates import radec_to_lm
from africanus.dft import im_to_vis
from africanus.model.wsclean import load, spectra
from astropy.io import fits
from astropy.table import QTable
from casacore.tables import table

from skyfacet import reference
from skyfacet.client import Cleaning, Client, RunOptions, Weighting
from skyfacet.client.models import Model
from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.data.spectra import TaylorTerms, fit_terms
from skyfacet.errors import BadInputError
from skyfacet.formats.ms import write_simulation
from skyfacet.simulate import Simulation
from tests.support.clusters import kill_as_steps_begin, local_cluster
from tests.support.commands import Shell
from tests.support.true_sky import TrueSky
from tests.support.weighted import blocks_of

pytestmark = pytest.mark.filterwarnings("ignore::astropy.wcs.FITSFixedWarning")

SIZE = 256
SMALL = {"antennas": 32, "dumps": 16, "channels": 32, "size": SIZE, "density_ratio": 3}
POINTS = SMALL | {"sources": 0, "extended": 0, "diffuse": 0, "bright": 5, "dynamic_range": 2e4}
POINTS |= {"windows": 3, "dish": 0}
DIFFUSE = SMALL | {"sources": 20, "diffuse": 2, "density_ratio": 50, "dynamic_range": 2e3}
SKY = Simulation("faint", 4, **POINTS)
BRIGGS, FOUR = Weighting("briggs", 0.0), RunOptions(facets=4, checkpoint_seconds=0.5)
DEEP = Cleaning(auto_mask=5, auto_threshold=1, mgain=0.95)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("home"), nodes=2) as cluster:
        with Client(home=cluster.home) as client:
            client.simulate("faint", "points", seed=4, options=POINTS)
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with Client(home=cluster.home) as client:
        yield client


@pytest.fixture(scope="module")
def cleaned(cluster, client, tmp_path_factory):
    """Return a run that has cleaned with the default spectrum, and the folder of its files."""
    folder = tmp_path_factory.mktemp("cleaned")
    run = client.invert("points", SKY.image, FOUR, weighting=BRIGGS, cleaning=DEEP)
    assert not client.wait(run.id).warnings
    Shell(cluster.home, folder).run(f"export {run.id} -o sky.fits")
    return run.id, folder


def model_of(client, run):
    terms = client.manifest(run, "model").image.terms
    return np.array([client.image(run, f"model:{k + 1}") for k in range(terms.count)]), terms


def weighted_blocks(simulation):
    image = simulation.image
    return list(reference.weighted(blocks_of(simulation), SIZE, image.pixel, **vars(BRIGGS)))


def within(blocks, band):
    return [(u, f, v, w * ((band.low <= f) & (f <= band.high))) for u, f, v, w in blocks]


def assert_residuals_are_right(client, run, blocks):
    """The error of a residual is relative to its model's own image, which is far larger."""
    pixels, terms = model_of(client, run)
    pixel, bands = SKY.image.pixel, client.manifest(run, "residual").image.sub_bands
    residuals = list(reference.minus_model(blocks, pixels, pixel, hertz=terms.reference))
    for plane, band in enumerate([None, *bands]):
        if band and not band.weight:
            assert not client.image(run, f"residual:{plane}").any()
            continue
        data, right = (
            reference.invert_blocks(within(each, band) if band else each, SIZE, pixel)
            for each in (blocks, residuals)
        )
        assert reference.error(data + client.image(run, f"residual:{plane}") - right, data) <= 1e-6


def test_an_uploaded_spectrum_is_predicted_and_subtracted_at_each_channel(client):
    pixels = np.random.default_rng(0).normal(size=(5, SIZE, SIZE)).astype(np.float32)
    pixels[2, :, : SIZE // 2] = 0
    model, blocks = Model.from_array(pixels, SKY.image.pixel, "1.1GHz"), blocks_of(SKY)
    run = client.wait(client.predict("points", model, FOUR).id)
    found = np.concatenate([each.visibilities.ravel() for each in client.visibilities(run.id)])
    samplings = [block[:2] for block in blocks]
    right = reference.predict_spectral_blocks(samplings, pixels, 1.1e9, SKY.image.pixel)
    assert reference.error(found, np.concatenate([each.ravel() for each in right])) <= 1e-6

    run = client.wait(client.invert("points", SKY.image, FOUR, subtract=model).id)
    residuals = reference.minus_model(blocks, pixels, SKY.image.pixel, hertz=1.1e9)
    right = reference.invert_blocks(residuals, SIZE, SKY.image.pixel)
    assert reference.error(client.image(run.id), right) <= 1e-6


def test_every_sub_band_has_the_weights_of_one_grid_for_the_whole_band(client, cleaned):
    (run, _), blocks = cleaned, weighted_blocks(SKY)
    bands = client.manifest(run, "psf").image.sub_bands
    assert len(bands) == 8 and client.manifest(run, "model").image.terms.count == 4
    for product, data in (("dirty", blocks), ("psf", [*reference.point_source_blocks(blocks)])):
        for plane, own in enumerate([data, *(within(data, band) for band in bands)]):
            right = reference.invert_blocks(own, SIZE, SKY.image.pixel)
            assert reference.error(client.image(run, f"{product}:{plane}"), right) <= 1e-6
    assert_residuals_are_right(client, run, blocks)
    assert not client.verify(run)


def test_the_restored_images_and_indices_are_those_of_the_true_sky(client, cleaned):
    (run, folder), truth, sources = cleaned, TrueSky(SKY, BRIGGS), SKY.field.sources
    assert not truth.judge_file(folder / "sky.fits").misses
    places = np.rint(sources["y"]).astype(int), np.rint(sources["x"]).astype(int)
    indices = fits.getdata(folder / "sky-alpha.fits")[0, 0]
    assert indices[places] == pytest.approx(sources["index"], abs=0.03)
    assert np.isnan(indices).mean() > 0.9
    catalogue = QTable.read(folder / "sky-catalogue.ecsv")
    offsets = np.hypot(*(np.subtract.outer(sources[x], np.asarray(catalogue[x])) for x in "yx"))
    assert offsets.min(axis=1).max() < 0.02 and not catalogue["resolved"].any()
    listed = np.asarray(catalogue["spectral_index"])[offsets.argmin(axis=1)]
    assert listed == pytest.approx(sources["index"], abs=0.03)

    for number in (0, 4, 7):
        image, header = fits.getdata(folder / f"sky-{number:04}-image.fits", header=True)
        beam = Beam(*np.radians([header[key] for key in ("BMAJ", "BMIN", "BPA")]))
        (truth.fluxes,) = SKY.field.spectra(np.array([header["CRVAL3"]]))
        assert image[0, 0][places] == pytest.approx(truth.image(beam)[places], rel=0.02)

    flat = replace(DEEP, spectral_terms=1)
    run = client.wait(client.invert("points", SKY.image, weighting=BRIGGS, cleaning=flat).id)
    verdict = TrueSky(SKY, BRIGGS).judge(client.image(run.id), client.manifest(run.id).image.beam)
    assert verdict.error > 2 and not client.manifest(run.id).image.sub_bands


def test_the_source_list_has_the_true_spectra_and_predicts_what_the_run_does(client, cleaned):
    run, folder = cleaned
    columns = {name: np.array(values) for name, values in load(str(folder / "sky-sources.txt"))}
    given = [columns[x] for x in ("I", "SpectralIndex", "LogarithmicSI", "ReferenceFrequency")]
    lm = radec_to_lm(np.c_[columns["Ra"], columns["Dec"]], np.array(SKY.pointing.direction))
    x, y = SIZE / 2 + lm.T * [[-1], [1]] / SKY.image.pixel
    fluxes, true = spectra(*given, SKY.frequencies), SKY.field.spectra(SKY.frequencies).T
    for source, spectrum in zip(SKY.field.sources, true, strict=True):
        near = np.hypot(y - source["y"], x - source["x"]) < 11
        assert fluxes[near].sum(axis=0) == pytest.approx(spectrum, rel=0.02)

    chunk = next(client.visibilities(client.wait(client.predict("points", run).id).id))
    uvw, frequencies = chunk.sampling.uvw[:200], chunk.sampling.frequencies
    found = im_to_vis(spectra(*given, frequencies)[..., None], uvw, lm, frequencies, "casa")
    assert reference.error(found[..., 0], chunk.visibilities[:200]) <= 1e-6


def test_kills_in_every_kind_of_step_change_nothing(cluster, client, cleaned):
    run = client.invert("points", SKY.image, FOUR, weighting=BRIGGS, cleaning=DEEP).id
    victims = {"psf": "gridder", "model-2": "facet_worker", "residual-2": "facet_worker"}
    kill_as_steps_begin(cluster, client, run, victims)
    assert not client.wait(run).warnings and not client.verify(run)
    assert_residuals_are_right(client, run, weighted_blocks(SKY))
    difference = client.image(run) - client.image(cleaned[0])
    assert np.abs(difference).max() < TrueSky(SKY, BRIGGS).thermal


def test_a_sub_band_that_is_all_flagged_is_left_out(client, tmp_path):
    simulation = Simulation("faint", 4, **POINTS | {"windows": 1})
    write_simulation(simulation, tmp_path / "obs.ms")
    with table(str(tmp_path / "obs.ms"), readonly=False, ack=False) as main:
        flags = main.getcol("FLAG")
        flags[:, 8:16] = True
        main.putcol("FLAG", flags)
    client.ingest(tmp_path / "obs.ms", "gap")
    run = client.wait(client.invert("gap", simulation.image, cleaning=DEEP).id)
    image = client.manifest(run.id).image
    assert [band.weight > 0 for band in image.sub_bands] == [True] * 2 + [False] * 2 + [True] * 4
    assert not run.warnings and not client.image(run.id, "image:3").any()
    statistics = run.steps[-1].statistics
    assert statistics["rms"] < 1.1 * run.steps[-2].statistics.get(
        "thermal_noise", statistics["noise"]
    )
    sources = simulation.field.sources
    places = np.rint(sources["y"]).astype(int), np.rint(sources["x"]).astype(int)
    assert client.image(run.id, "alpha")[places] == pytest.approx(sources["index"], abs=0.03)


def test_gaussians_recover_diffuse_flux_that_points_leave_behind(client):
    simulation = Simulation("faint", 2, **DIFFUSE)
    client.simulate("faint", "diffuse", seed=2, options=DIFFUSE)
    truth, verdicts = TrueSky(simulation, BRIGGS), []
    for multiscale in (False, True):
        cleaning = replace(DEEP, multiscale=multiscale)
        run = client.invert("diffuse", simulation.image, FOUR, weighting=BRIGGS, cleaning=cleaning)
        assert not client.wait(run.id).warnings
        verdicts.append(truth.judge(client.image(run.id), client.manifest(run.id).image.beam))
    assert "diffuse_flux" in verdicts[0].misses and not verdicts[1].misses


def test_a_dirty_image_that_is_not_square_is_no_model(client):
    image = ImageGeometry.rectangle(SIZE, 32, SKY.image.pixel)
    run = client.wait(client.invert("points", image).id)
    with pytest.raises(BadInputError, match="not square"):
        client.predict("points", run.id)


@pytest.mark.parametrize("form", ["logarithmic", "steps"])
def test_cleaning_can_begin_from_a_model_of_any_form(client, cleaned, form):
    pixels, ordinary = model_of(client, cleaned[0])
    edges = np.linspace(SKY.frequencies.min(), SKY.frequencies.max(), 21)
    terms = TaylorTerms(ordinary.reference, 5, logarithmic=True)
    if form == "steps":
        terms = TaylorTerms(ordinary.reference, 20, edges=tuple(edges))
    middles = (edges[1:] + edges[:-1]) / 2
    planes = fit_terms(np.tensordot(ordinary.powers(middles).T, pixels, 1), middles, terms)
    model = Model(SKY.image, lambda y, x: planes[:, y, x], "float64", terms=terms)
    run = client.invert(
        "points", SKY.image, FOUR, weighting=BRIGGS, cleaning=DEEP, continue_from=model
    )
    client.wait(run.id)
    assert client.image(run.id, "residual").std() < 1.2 * client.image(cleaned[0], "residual").std()


def test_a_model_of_steps_that_leaves_nothing_to_clean_is_restored_with_its_own_residual(client):
    """Cleaning keeps only a polynomial, which the first residual is not that of."""
    edges = np.linspace(SKY.frequencies.min(), SKY.frequencies.max(), 7)
    terms, planes = TaylorTerms(edges.mean(), 6, edges=tuple(edges)), np.zeros((6, SIZE, SIZE))
    planes[:, 100, 100] = [1, 3, 0, 2, -1, 1]
    model = Model(SKY.image, lambda y, x: planes[:, y, x], "float64", terms=terms)
    run = client.invert("points", SKY.image, cleaning=Cleaning(threshold=1e3), continue_from=model)
    assert not client.wait(run.id).warnings
    again = client.wait(client.invert("points", SKY.image, subtract=run.id).id)
    assert reference.error(client.image(run.id, "residual"), client.image(again.id)) < 1e-5
