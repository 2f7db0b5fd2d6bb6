"""Runs on a real cluster whose results are far smaller than their inputs."""

import time
from dataclasses import replace

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.api.schemas import Parent
from skyfacet.cli.outputs import write_image
from skyfacet.client import Client, RunOptions
from skyfacet.client.models import Model, SourceList
from skyfacet.data.directions import direction_at
from skyfacet.data.listed import ListedSource
from skyfacet.data.selection import Selection
from skyfacet.data.sky import ImageGeometry
from skyfacet.planning.plan import Plan
from skyfacet.science.calibration import Calibration
from skyfacet.science.calibration.selfcal import Cycle
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import NATURAL, Weighting
from skyfacet.state.backends import open_store
from skyfacet.state.runs import Runs
from skyfacet.store import read
from skyfacet.workflows import new_submission, workflow_of
from skyfacet.workflows.base import RunDocuments
from tests.support.cancelling import BAND, CENTRE, beside_a_source, in_the_nulls, push
from tests.support.cancelling_cases import Data, Sky
from tests.support.cancelling_cases import true_image as true_of_all
from tests.support.cancelling_runs import Case, changes_of, run_case, spectra
from tests.support.clusters import local_cluster
from tests.support.samples import Samples, band, geometry, noise

IMAGE = geometry(128, 2)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cancelling"), 2, 1) as up:
        yield up


@pytest.fixture
def client(cluster):
    with Client(home=cluster.home) as client:
        yield client


def runs_of(cluster) -> Runs:
    return Runs(cluster.catalog, open_store(str(cluster.home / "store")))


@pytest.mark.parametrize(("width", "fine", "reachable"), [(0.3, 0, 1), (4, 1, 1), (7, 1, 0)])
def test_a_predict_takes_the_kernel_that_its_model_needs(cluster, client, width, fine, reachable):
    near = Samples.scattered(IMAGE, 600, band(32, 0.1), reach=0.9, w_depth=0.1)
    lengths = np.hypot(*near.uvw.T[:2])
    samples = Samples(IMAGE, near.uvw[lengths > 0.3 * lengths.max()], near.frequencies)
    push(client, name := f"long-{width}", samples, np.zeros(samples.shape), np.ones(samples.shape))
    y, x = np.indices((128, 128))
    pixels = np.exp(-((y - 60.3) ** 2 + (x - 69.6) ** 2) / (2 * width**2))

    run = client.wait(client.predict(name, Model.from_array(pixels, IMAGE.pixel)).id)

    found = np.zeros(samples.shape, complex)
    for chunk in client.visibilities(run.id):
        found[chunk.sampling.rows] = chunk.visibilities
    seen = np.nonzero(pixels > 1e-17)
    error = reference.error(found, samples.visibilities_of(seen, pixels[seen]))
    runs, stated = runs_of(cluster), client.manifest(run.id).accuracy
    assert runs.plan(runs.get(run.id)).layout.fine == fine
    assert error <= stated
    assert (stated == 1e-6, not run.warnings) == (reachable, reachable)


def test_a_short_baseline_is_allowed_for_whichever_chunk_it_hides_in(client):
    image, dice = geometry(1024, 2), np.random.default_rng(2)
    lengths, angles = dice.uniform(0.2, 0.45, 2400), dice.uniform(0, 7, 2400)
    lengths[1254] = 0.0065  # just beyond the extended source's spectrum
    lengths[1255], angles[1255] = 0.49, 0  # which puts its chunk last among those that are as near
    angles[::10], angles[1::10] = 0, np.pi / 2  # so that every chunk's bounds hold the origin
    uvw = np.c_[lengths * np.cos(angles), lengths * np.sin(angles), 0 * lengths] / image.pixel
    samples = Samples(image, uvw, BAND)
    push(client, "hidden", samples, np.zeros(samples.shape), np.ones(samples.shape), chunks=240)
    y, x = np.indices((1024, 1024))
    pixels = np.exp(-((y - 512.3) ** 2 + (x - 511.6) ** 2) / 12800)
    pixels[100, 90] += 200

    run = client.wait(client.predict("hidden", Model.from_array(pixels, image.pixel)).id)

    [chunk] = (each for each in client.visibilities(run.id) if 1254 in each.sampling.rows)
    own = Samples(image, chunk.sampling.uvw, BAND)
    true = own.visibilities_of((y.ravel(), x.ravel()), pixels.ravel())
    assert reference.error(chunk.visibilities, true) <= 1e-6


def test_no_chunk_is_read_from_a_predict_that_proves_too_coarse(cluster, client):
    samples, pixels = in_the_nulls()
    push(client, "nulls", samples, np.zeros(samples.shape), np.ones(samples.shape), chunks=40)
    runs, seen = runs_of(cluster), []

    id = client.predict("nulls", Model.from_array(pixels, samples.image.pixel)).id

    while (run := runs.get(id)).state in ("queued", "running"):
        seen.append(run.reported_progress)
        is_readable = run.progress or runs.predicted(run)
        assert not is_readable or runs.get(id).steps_done
        time.sleep(0.002)
    assert ([step.name for step in run.steps], seen) == (
        ["coarse-predict", "predict"],
        sorted(seen),
    )
    assert (run.warnings, client.verify(id), client.manifest(id).accuracy) == ((), [], 1e-6)
    assert run.agenda.held_bytes == 8 * 600
    found = np.zeros(samples.shape, complex)
    for chunk in client.visibilities(id):
        found[chunk.sampling.rows] = chunk.visibilities
    assert reference.error(found, samples.visibilities_of(np.nonzero(pixels), [1, 1])) <= 1e-6


@pytest.mark.parametrize("second", [1, 0])
def test_a_predict_that_goes_on_with_an_earlier_workflow(cluster, client, second):
    (samples, pixels), name = in_the_nulls(), f"old{second}"
    pixels[0, 0] = second
    push(client, name, samples, np.zeros(samples.shape), np.ones(samples.shape))
    runs, model = runs_of(cluster), Model.from_array(pixels, samples.image.pixel)
    new = runs.get(client.predict(name, model).id)
    checked, documents = workflow_of(runs.store, new), RunDocuments(name)
    data = documents.dataset(new.observation, Plan.decode(read(runs.store, checked.data.plan)))
    workflow = replace(checked, data=data, error=None, reached=1e-6)
    fields = {each: getattr(new, each) for each in ("owner", "kind", "observation", "provenance")}
    old = new_submission(workflow, documents, checkpoint_seconds=1, **fields)

    runs.submit(replace(old, run=replace(old.run, format=0)))  # which goes on, even with no chunk

    found, status = np.zeros(samples.shape, complex), client.wait(name)
    for chunk in client.visibilities(name):
        found[chunk.sampling.rows] = chunk.visibilities
    assert reference.error(found, samples.visibilities_of(([0, 64], [0, 64]), [second, 1])) <= 1e-6
    assert (runs.get(name).beginnings, len(status.warnings)) == (second, second)
    assert client.verify(name) == []


def test_a_cubes_mean_has_what_rounding_took_from_planes_that_cancel(client):
    samples = Samples.scattered(IMAGE, 200, band(40, 1e-4), w_depth=0.1)
    spectrum = np.linspace(-1, 1, 40) + 1e-3
    values = (samples.visibilities_of(([3], [7]), [1.0]) * spectrum).astype(np.complex64)
    push(client, "flipping", samples, values, weights := np.ones(samples.shape))

    run = client.wait(client.invert("flipping", IMAGE, channels_out=10).id)

    assert (run.steps[-1].name, run.warnings) == ("finer-means", [])
    true = true_of_all(samples, values, weights)
    assert reference.error(client.image(run.id, "MFS-image"), true) <= 1e-6


def test_a_residual_is_right_though_only_the_rows_in_its_models_nulls_have_weight(client):
    samples, pixels = Samples.scattered(IMAGE, 3000, BAND, w_depth=0.1), np.zeros((128, 128))
    pixels[[0, 127], [0, 127]] = 1
    model = samples.visibilities_of(np.nonzero(pixels), [1, 1])
    weights = 1.0 * (np.abs(model) < 0.03)
    push(client, "in-nulls", samples, model, weights)

    run = client.wait(
        client.invert("in-nulls", IMAGE, subtract=Model.from_array(pixels, IMAGE.pixel)).id
    )

    true = true_of_all(samples, model.astype(np.complex64) - model, weights)
    scale = np.abs(true_of_all(samples, model, weights)).max()
    assert np.abs(client.image(run.id) - true).max() <= 1e-6 * scale


def tapered_beside_a_source(client, name):
    """Return the error and the stated accuracy of an image whose sky is all along one edge."""
    samples, values, weights = beside_a_source(0.6)
    image, values = samples.image, values.astype(np.complex64)
    push(client, name, samples, values, weights)
    id = client.wait(client.invert(name, image, weighting=Weighting(taper=2 * image.pixel)).id).id
    block = samples.uvw, BAND, values, weights
    [block] = reference.weighted([block], image.size, image.pixel, taper=2 * image.pixel)
    error = reference.error(client.image(id), true_of_all(samples, values, block[3]))
    return error, client.manifest(id).accuracy


def test_an_images_stated_accuracy_holds_in_the_l2_norm_too(client):
    error, stated = tapered_beside_a_source(client, "tapered")
    assert error <= stated


def test_an_image_that_cancels_below_the_rounding_of_its_imaging_weights(client):
    assert tapered_beside_a_source(client, "rounded")[0] <= 1e-6


def error_of_a_list(client, name, pairs):
    """Of points in pairs, which have opposite fluxes and nearly the same spectra."""
    samples = Samples.scattered(IMAGE, 300, band(64, 0.15), w_depth=0)
    push(client, name, samples, np.zeros(samples.shape), np.ones(samples.shape))
    centre, hertz = (1.0, 0.0), samples.frequencies
    l, m = 2e-4, 3e-4
    place, both = direction_at(l, m, centre), [(1.0, -0.7), (-1.0, -0.6)] * pairs
    sources = [ListedSource("s", place, (flux, 0, 0, 0), 1.3e9, (index,)) for flux, index in both]
    found = np.zeros(samples.shape, complex)
    for chunk in client.visibilities(client.wait(client.predict(name, SourceList(sources)).id).id):
        found[chunk.sampling.rows] = chunk.visibilities
    fringes = np.exp(2j * np.pi * np.outer(samples.uvw @ [l, m, 0], hertz / BAND))
    return reference.error(found, fringes * sum(f * (hertz / 1.3e9) ** index for f, index in both))


def test_a_list_of_sources_that_cancel(client):
    assert error_of_a_list(client, "short-list", 1) <= 1e-6


@pytest.fixture(params=["drawn", "as usual"])
def long_lists(request, monkeypatch):
    """On so few samples a long list is usually summed, which spares the client its drawing."""
    if request.param == "drawn":
        monkeypatch.setattr("skyfacet.client.models._FRINGES_PER_DRAWN", 0)
    return request.param.replace(" ", "-")


def test_one_that_is_too_long_for_a_direct_sum(client, long_lists):
    assert error_of_a_list(client, f"long-list-{long_lists}", 130) <= 1e-6


def test_a_long_list_of_one_sign_in_whose_nulls_every_baseline_lies(client, long_lists):
    uvw = np.c_[(np.arange(-20, 20) + 0.5001) / 0.01, np.linspace(-900, 900, 40), np.zeros(40)]
    samples, places = Samples(IMAGE, uvw, BAND), [(0.0023, 0.004), (0.0123, 0.004)]
    name = f"list-in-nulls-{long_lists}"
    push(client, name, samples, np.zeros(samples.shape), np.ones(samples.shape))
    sources = [ListedSource("s", direction_at(*each, CENTRE), (1, 0, 0, 0)) for each in places]

    run = client.wait(client.predict(name, SourceList(130 * sources)).id)

    found = np.concatenate([each.visibilities[:, 0] for each in client.visibilities(run.id)])
    true = 130 * np.exp(2j * np.pi * uvw[:, :2] @ np.transpose(places)).sum(axis=1)
    assert reference.error(found, true) <= 1e-6


@pytest.mark.parametrize("by", ["selection", "weighting"])
def test_a_list_in_whose_nulls_only_the_samples_of_its_run_lie(client, by):
    turns, places = np.arange(20, 60) + 0.5001, [(0.0023, 0.004), (0.0123, 0.004)]
    uvw, image = np.c_[turns / 0.01, np.linspace(-900, 900, 40), 0 * turns], geometry(1024, 2)
    used = Samples(image, uvw, BAND)
    samples, setting = replace(used, frequencies=BAND * [1, 1.1]), Selection(channels=(0, 1))
    if by == "weighting":
        samples, setting = replace(used, uvw=np.r_[uvw, uvw / 7]), Weighting(min_uv=1500)
    push(client, name := f"list-{by}", samples, np.zeros(samples.shape), np.ones(samples.shape))
    sources = [ListedSource("s", direction_at(*each, CENTRE), (1, 0, 0, 0)) for each in places]

    run = client.wait(client.invert(name, image, subtract=SourceList(sources), **{by: setting}).id)

    model = np.exp(2j * np.pi * uvw[:, :2] @ np.transpose(places)).sum(axis=1, keepdims=True)
    true = true_of_all(used, -model, np.ones(used.shape))
    assert reference.error(client.image(run.id), true) <= 1e-6


def test_a_wide_gaussian_that_the_baselines_resolve_out(client):
    sigma, dice = 0.03, np.random.default_rng(0)
    lengths, angles = np.geomspace(4.5, 100, 300) / (2 * np.pi * sigma), dice.uniform(0, 7, 300)
    samples = Samples(
        IMAGE, np.c_[np.cos(angles), np.sin(angles), 0 * angles] * lengths[:, None], BAND
    )
    push(client, "wide-gaussian", samples, np.zeros(samples.shape), np.ones(samples.shape))
    width = sigma * np.sqrt(8 * np.log(2))
    source = ListedSource("s", (1.0, 0.0), (1, 0, 0, 0), major=width, minor=width)

    run = client.wait(client.predict("wide-gaussian", SourceList([source])).id)

    found = np.concatenate([each.visibilities[:, 0] for each in client.visibilities(run.id)])
    assert reference.error(found, np.exp(-2 * (np.pi * sigma * lengths) ** 2)) <= 1e-6


def test_an_alias_beside_a_source_that_the_edge_cuts(client):
    assert not run_case(client, 701503).is_miss


def test_an_image_whose_scored_channel_is_its_only_faint_one(client):
    assert not run_case(client, 900173, ("chain",)).is_miss


@pytest.mark.parametrize("seed", [911073, 911693, 912131])
def test_gains_whose_rounding_would_err_alike_along_each_row(client, seed):
    assert run_case(client, seed, changes_of(seed)).error <= 1e-6


def test_an_image_that_is_too_faint_for_the_finest_kernel_says_so(client):
    assert not run_case(client, 802377).is_miss


@pytest.mark.parametrize("first", [0, 8, 16])
def test_random_runs_that_partly_cancel(client, first):
    outcomes = [run_case(client, seed) for seed in range(first, first + 8)]
    assert not [each for each in outcomes if each.is_miss]


def twins() -> tuple[Samples, np.ndarray]:
    """Return rows in pairs on either side of v = 0, and so in other cells, whose values cancel."""
    half = Samples.scattered(IMAGE, 45, band(4, 0.1), w_depth=0)
    uvw, values = half.uvw * [1, 1e-7, 0], noise(*half.shape)
    return replace(half, uvw=np.r_[uvw, uvw * [1, -1, 1]]), np.r_[values, -1.003 * values]


@pytest.mark.parametrize("change", ["weights", "gains", "chain", "shift"])
@pytest.mark.parametrize("planes", [1, 2], ids=["image", "cube"])
def test_samples_that_are_changed_before_they_cancel(client, planes, change):
    samples, values = twins()
    case = Case(client, 0, (change,))
    case.name, data = f"{change}-{planes}", Data(samples, values, np.ones(samples.shape), "twins")
    outcome = case.image("twins", data, None, planes, cube=planes > 1)
    assert outcome.error <= 1e-6 and not outcome.warned


def test_planes_of_rows_that_are_the_same_in_every_channel_and_so_are_rounded_alike(client):
    samples, values = twins()
    samples, case = replace(samples, frequencies=band(600, 1e-4)), Case(client, 0, ("gains",))
    values = np.r_[values[:45, :1], -1.015 * values[:45, :1]] * np.ones(600)
    case.name, data = "flat-rows", Data(samples, values, np.ones(samples.shape), "twins")
    outcome = case.image("twins", data, None, 2, cube=True)
    assert outcome.error <= 1e-6 and not outcome.warned


@pytest.mark.parametrize("change", ["gains", "chain", "shift"])
def test_dynamic_spectra_of_samples_that_are_changed_before_they_cancel(client, change):
    samples, values = twins()
    case = Case(client, 0, (change,))
    case.name, data = f"{change}-spectra", Data(samples, values, np.ones(samples.shape), "twins")
    outcome = case.spectra("twins", data)
    assert outcome.error <= 1e-6 and not (outcome.warned or outcome.repeated)
    assert client.verify(case.run) == []


def test_dynamic_spectra_less_a_model_whose_own_spectra_cancel(client):
    half, pixels = Samples.scattered(IMAGE, 45, BAND, w_depth=0), np.zeros((1, 128, 128))
    pixels[0, 64, 4] = 1  # whose fringe is half a turn on in the other half of the rows
    moved = half.uvw / 2 + [0.5001 / 60 / IMAGE.pixel, 0, 0]
    samples, case = replace(half, uvw=np.r_[half.uvw / 2, moved]), Case(client, 0, ())
    case.name, data = "in-a-null", Data(samples, np.zeros((90, 1)), np.ones((90, 1)), "null")
    outcome = case.spectra("null", data, Sky(samples, pixels, "null"))
    assert outcome.error <= 1e-6 and not outcome.warned


@pytest.mark.parametrize("seed", [940002, 940016])
def test_dynamic_spectra_that_are_too_faint_for_double_precision_say_so(client, seed):
    assert not run_case(client, seed, changes_of(seed), spectra).is_miss


def true_image(samples, values, weights):
    data = samples.uvw, samples.frequencies, values.astype(np.complex64), weights
    y, x = np.indices((64, 64))[:, ::3, ::3].reshape(2, -1)
    return (y, x), reference.direct_invert(*data, 64, samples.image.pixel, y, x)


@pytest.mark.parametrize(("widths", "steps"), [(0.3, []), (None, []), (1.1, ["coarse-image"])])
def test_only_an_image_that_misses_is_repeated(client, tmp_path, widths, steps):
    samples, values, weights = beside_a_source(widths or 0)
    values = values if widths else noise(*samples.shape)
    push(client, name := f"beside-{widths}", samples, values, weights)

    run = client.wait(client.invert(name, samples.image).id)

    assert [step.name for step in run.steps] == [*steps, "image"]
    assert (run.products, run.warnings, client.verify(run.id)) == (["image"], [], [])
    write_image(client, run.id, tmp_path / "out.fits")
    assert [each.name for each in tmp_path.iterdir()] == ["out.fits"]
    pixels, true = true_image(samples, values, weights)
    assert (
        reference.error(client.image(run.id)[pixels], true)
        <= client.manifest(run.id).accuracy
        == 1e-6
    )


def test_a_repeat_outlives_its_coordinator_and_progress_never_falls(cluster, client):
    samples, values, weights = beside_a_source(1.1)
    push(client, "faults", samples, values, weights, chunks=40)
    runs, options = runs_of(cluster), RunOptions(checkpoint_seconds=0.05)
    victim = cluster.process(cluster.leader().node, "coordinator")
    id, seen = client.invert("faults", samples.image, options=options).id, []
    while (run := runs.get(id)).state in ("queued", "running"):
        seen.append(run.reported_progress)
        if run.steps_done and victim:
            victim = victim.kill()
        time.sleep(0.002)
    assert (run.state, victim, seen) == ("complete", None, sorted(seen))
    pixels, true = true_image(samples, values, weights)
    assert reference.error(client.image(id)[pixels], true) <= 1e-6


def test_only_the_rectangle_that_the_user_sees_sets_the_peak(client):
    samples, values, weights = beside_a_source(0.45)
    push(client, "rectangle", samples, values, weights)
    narrow = ImageGeometry.rectangle(16, 64, samples.image.pixel)
    run = client.wait(client.invert("rectangle", narrow).id)
    assert [step.name for step in run.steps] == ["coarse-image", "image"]


@pytest.mark.parametrize(
    ("weighting", "flux"), [(NATURAL, 1), (Weighting("uniform"), 1), (NATURAL, 0)]
)
def test_a_mean_of_sub_bands_that_cancel_is_made_from_the_data(client, tmp_path, weighting, flux):
    # No two rows share a cell, so the uniform weights of each sub-band are all 1.
    steps = np.arange(1, 20) * 0.024 / IMAGE.pixel
    uvw = np.stack([*np.meshgrid(steps, steps), np.zeros((19, 19))], -1).reshape(-1, 3)
    samples = Samples(IMAGE, uvw, BAND * [1 + 1e-9, 1])
    source = samples.visibilities_of(([3], [7]), [1.0]).astype(np.complex64)
    values = (source * [1, 0.002 - flux]).astype(np.complex64)
    weights = np.ones(samples.shape) * ([3, 1] if weighting.needs_density else 1)
    push(client, name := f"bands-{weighting.scheme}-{flux}", samples, values, weights)
    if weighting.needs_density:
        weights = np.ones(samples.shape)

    run = client.wait(client.invert(name, IMAGE, channels_out=2, weighting=weighting, psf=True).id)

    assert [step.name for step in run.steps if step.expired] == ["coarse-MFS-image"] * flux
    y, x = np.indices((128, 128))[:, 3::4, 3::4].reshape(2, -1)
    true = reference.direct_invert(
        uvw, samples.frequencies, values, weights, 128, IMAGE.pixel, y, x
    )
    manifest = client.manifest(run.id)
    assert reference.error(client.image(run.id)[y, x], true) <= 1e-6
    assert manifest.image.beam == client.manifest(run.id, "psf").image.beam
    assert not client.verify(run.id)
    write_image(client, run.id, tmp_path / "a.fits")
    assert {each.stem[2:-6] for each in tmp_path.iterdir()} == {"0000", "0001", "MFS"}


@pytest.mark.parametrize("flux", [1, 0])
def test_sub_bands_whose_briggs_weights_are_tiny_keep_their_shares_of_the_mean(client, flux):
    # No two rows share a cell, so each sub-band's imaging weights are in proportion to the data's.
    steps = np.arange(1, 20) * 0.024 / IMAGE.pixel
    uvw = np.stack([*np.meshgrid(steps, steps), np.zeros((19, 19))], -1).reshape(-1, 3)
    samples = Samples(IMAGE, uvw, BAND * [1 + 1e-9, 1])
    values = samples.visibilities_of(([3], [7]), [1.0]) * [1, 0.02 - 4 * flux]
    weights = np.ones(samples.shape) * [2.0**-48, 2.0**-50]
    push(client, name := f"tiny-{flux}", samples, values := values.astype(np.complex64), weights)

    briggs = Weighting("briggs", -10)
    run = client.wait(client.invert(name, IMAGE, channels_out=2, weighting=briggs).id)

    assert [step.name for step in run.steps if step.expired] == ["coarse-MFS-image"] * flux
    y, x = np.indices((128, 128))[:, 3::4, 3::4].reshape(2, -1)
    data = uvw, samples.frequencies, values, weights
    true = reference.direct_invert(*data, 128, IMAGE.pixel, y, x)
    assert reference.error(client.image(run.id)[y, x], true) <= 1e-6


def test_branches_keep_the_finer_kernel_of_the_run_whose_dirty_image_they_copy(cluster, client):
    samples, values, weights = beside_a_source(1.1)
    push(client, "branched", samples, values + 1e-3, weights)
    runs, cleaning, parent = runs_of(cluster), Cleaning(niter=20, nmiter=1), None
    for cycles in [Cycle(cleaning, Calibration("phase"), refined=False)], [], []:
        settings = {"cycles": cycles, "cleaning": cleaning, "parent": parent}
        run = runs.get(client.wait(client.selfcal("branched", samples.image, **settings).id).id)
        residuals = [step for step in run.steps if step.name.startswith("residual")]
        assert {runs.plan(run, step).layout.fine for step in residuals} == {True}
        assert (client.manifest(run.id, "dirty").accuracy, client.verify(run.id)) == (1e-6, [])
        parent = Parent(run=run.id, cycle=1)


def test_cleaning_keeps_the_finer_kernel_once_its_dirty_image_has_needed_it(cluster, client):
    samples, values, weights = beside_a_source(1.1)
    push(client, "cleaned", samples, values + 1e-3, weights)
    cleaning = Cleaning(niter=20, nmiter=1)
    id = client.wait(client.invert("cleaned", samples.image, cleaning=cleaning).id).id

    steps = {step.name: step for step in runs_of(cluster).get(id).steps}
    assert steps["coarse-dirty"].plan != steps["dirty"].plan == steps["residual-1"].plan
    pixels, true = true_image(samples, values + 1e-3, weights)
    assert reference.error(client.image(id, "dirty")[pixels], true) <= 1e-6
    assert not any(cycle.diverged for cycle in client.status(id).cycles)


@pytest.mark.parametrize(("job", "width"), [("clean", 4), ("solve", 4), ("hopeless", 7)])
def test_any_residual_takes_the_kernel_that_its_model_needs(client, job, width):
    near = Samples.scattered(IMAGE, 600, band(32, 0.1), reach=0.9, w_depth=0.1)
    lengths = np.hypot(*near.uvw.T[:2])
    samples = Samples(IMAGE, near.uvw[lengths > 0.3 * lengths.max()], near.frequencies)
    push(client, job, samples, np.zeros(samples.shape), weights := np.ones(samples.shape))
    y, x = np.indices((128, 128))
    pixels = np.exp(-((y - 60.3) ** 2 + (x - 69.6) ** 2) / (2 * width**2))
    model, seen = Model.from_array(pixels, IMAGE.pixel), np.nonzero(pixels > 1e-17)
    if job != "solve":
        run = client.invert(job, IMAGE, continue_from=model, cleaning=Cleaning(niter=1, nmiter=1))
    else:
        run = client.solve(job, model, residual=True)
    run, product = client.wait(run.id), "image" if job == "solve" else "dirty"
    found, stated = client.image(run.id, product), client.manifest(run.id, product).accuracy
    data = samples.uvw, samples.frequencies, -samples.visibilities_of(seen, pixels[seen]), weights
    true = reference.direct_invert(
        *data, 128, IMAGE.pixel, y[::5, ::5].ravel(), x[::5, ::5].ravel()
    )
    assert reference.error(found[::5, ::5].ravel(), true) <= stated
    is_warned = any("smaller than its input" in each for each in run.warnings)
    assert (stated > 1e-6) == is_warned == (job == "hopeless")


def test_a_mean_of_sub_bands_admits_the_error_of_their_model(client):
    near = Samples.scattered(IMAGE, 600, band(32, 0.1), reach=0.9, w_depth=0.1)
    lengths = np.hypot(*near.uvw.T[:2])
    samples = Samples(IMAGE, near.uvw[lengths > 0.3 * lengths.max()], near.frequencies)
    push(client, "two-bands", samples, np.zeros(samples.shape), np.ones(samples.shape))
    y, x = np.indices((128, 128))
    model = Model.from_array(np.exp(-((y - 60.3) ** 2 + (x - 69.6) ** 2) / 98), IMAGE.pixel)
    id = client.wait(client.invert("two-bands", IMAGE, subtract=model, channels_out=2).id).id
    assert client.manifest(id).accuracy >= client.manifest(id, "0000-image").accuracy > 1e-6


def residual_of_an_unseen_model(client, width):
    """Return its error and its warnings, if the baselines that see a Gaussian are flagged."""
    samples = Samples.scattered(IMAGE, 600, band(32, 0.1), reach=0.9, w_depth=0.1)
    samples.uvw[::7] *= 0.02
    lengths = np.hypot(*samples.uvw.T[:2])
    weights = np.ones(samples.shape) * (lengths > 0.3 * lengths.max())[:, None]
    push(client, f"flagged-{width}", samples, np.zeros(samples.shape), weights)
    y, x = np.indices((128, 128))
    pixels = np.exp(-((y - 60.3) ** 2 + (x - 69.6) ** 2) / (2 * width**2))
    model, seen = Model.from_array(pixels, IMAGE.pixel), np.nonzero(pixels > 1e-17)
    run = client.wait(client.invert(f"flagged-{width}", IMAGE, subtract=model).id)
    data = samples.uvw, samples.frequencies, -samples.visibilities_of(seen, pixels[seen]), weights
    places = y[::5, ::5].ravel(), x[::5, ::5].ravel()
    true = reference.direct_invert(*data, 128, IMAGE.pixel, *places)
    return reference.error(client.image(run.id)[places], true), run.warnings


def test_a_residual_is_right_though_the_baselines_that_see_its_model_are_flagged(client):
    error, warnings = residual_of_an_unseen_model(client, 4)
    assert error <= 1e-6 and not warnings


@pytest.mark.parametrize("width", [4.4, 4.8, 7])
def test_a_residual_that_misses_warns_though_the_baselines_that_see_its_model_are_flagged(
    client, width
):
    error, warnings = residual_of_an_unseen_model(client, width)
    assert error <= 1e-6 or warnings


def test_the_residual_of_a_solve_is_repeated_if_it_misses(client):
    samples, values, weights = beside_a_source(1.1)
    push(client, "solved", samples, values, weights)
    model = Model.from_array(np.zeros((64, 64)), samples.image.pixel)
    run = client.wait(client.solve("solved", model, residual=True).id)
    assert [step.name for step in run.steps] == ["coarse-image", "image"]
    pixels, true = true_image(samples, values, weights)
    assert reference.error(client.image(run.id)[pixels], true) <= 1e-6
    assert (client.gains_info(run.id).product, client.verify(run.id)) == ("image", [])


def test_a_branch_of_a_branch_copies_only_images_that_have_its_sub_bands(client):
    samples = Samples.scattered(IMAGE, 600, band(16, 0.5), reach=0.5, w_depth=0.1)
    push(client, "wide", samples, 1 + 0.01 * noise(*samples.shape), np.ones(samples.shape))
    parent, brief = None, Cleaning(niter=20, nmiter=1)
    first = [Cycle(replace(brief, spectral_terms=2), Calibration("phase"), refined=False)]
    for cycles, terms in (first, 2), ([], 2), ([], 1):
        settings = {"cycles": cycles, "cleaning": replace(brief, spectral_terms=terms)}
        run = client.wait(client.selfcal("wide", IMAGE, parent=parent, **settings).id)
        assert bool(client.manifest(run.id, "dirty").image.sub_bands) == (terms > 1)
        parent = Parent(run=run.id, cycle=1)
