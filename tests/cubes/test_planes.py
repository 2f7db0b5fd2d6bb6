"""Many planes from one read, on a real cluster, against the reference."""

from dataclasses import replace

import numpy as np
import pytest
from astropy.io import fits

from skyfacet import reference
from skyfacet.admission.workflows import build_workflow
from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.api.schemas import NewInvert
from skyfacet.client import Selection
from skyfacet.client.models import Model
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, NotFoundError
from skyfacet.planning import PlanOptions, WorkerResources, make_plan
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.simulate import Simulation
from skyfacet.state.artifacts import Receipt
from skyfacet.state.backends import open_store
from skyfacet.state.cubes.planes import read_plane
from skyfacet.state.cubes.scratch import Scratch
from skyfacet.state.records import decode, encode
from skyfacet.state.runs import Runs, folder, receipt_key, write_document
from skyfacet.state.upkeep.deletion import Deletion
from skyfacet.store import read
from skyfacet.workflows import Cube
from tests.cubes.truth import IMAGE, SKY, blocks_of, image_of, parts, push_blocks, weighted
from tests.support.commands import Shell

BRIGGS = Weighting("briggs")
DEEP = Cleaning(niter=10_000, auto_mask=5, auto_threshold=1)


def runs_of(cluster) -> Runs:
    return Runs(cluster.catalog, open_store(str(cluster.home / "store")))


def finished(client, run):
    run = client.wait(run.id)
    assert client.verify(run.id) == []
    return run


def test_each_sub_band_has_its_own_weights_psf_and_beam(client):
    run = finished(client, client.invert("sky", IMAGE, channels_out=7, weighting=BRIGGS, psf=True))

    assert [step.name for step in run.steps] == ["pieces", "planes", "means"]
    assert run.products[:2] + run.products[-2:] == [
        "0000-psf",
        "0000-image",
        "MFS-psf",
        "MFS-image",
    ]
    bands = [weighted(blocks_of(own), "briggs") for own in parts(0, 20, 7)]
    prefixes = [f"{number:04}" for number in range(7)]
    everything = [block for band in bands for block in band]
    for prefix, blocks in [*zip(prefixes, bands, strict=True), ("MFS", everything)]:
        assert reference.error(client.image(run.id, f"{prefix}-image"), image_of(blocks)) <= 1e-6
        psf = image_of(reference.point_source_blocks(blocks))
        assert reference.error(client.image(run.id, f"{prefix}-psf"), psf) <= 1e-6
    images = [client.manifest(run.id, f"{each}-image").image for each in prefixes]
    assert images[0].beam.major > images[3].beam.major > images[6].beam.major
    assert images[0].pointing.frequency == pytest.approx(SKY.frequencies[:2].mean())
    assert np.array_equal(client.image(run.id), client.image(run.id, "MFS-image"))
    scatter = client.manifest(run.id, "pieces")
    assert scatter.accepted == client.observation("sky").accepted == scatter.counted[0]
    with pytest.raises(NotFoundError, match="such as 0000-image to 0006-image"):
        client.manifest(run.id, "0007-image")


def test_planes_take_a_limit_in_metres_beside_their_weights(client):
    weighting = Weighting("briggs", min_uvw_metres=1e-3)  # which leaves no baseline out
    run = finished(client, client.invert("sky", IMAGE, channels_out=7, weighting=weighting))

    blocks = weighted(blocks_of(list(parts(0, 20, 7))[3]), "briggs")
    assert reference.error(client.image(run.id, "0003-image"), image_of(blocks)) <= 1e-6


def test_intervals_of_sub_bands_of_a_selection_less_a_model(client):
    pixels = np.random.default_rng(0).normal(size=(64, 64)).astype(np.float32) / 64
    model, selection = Model.from_array(pixels, IMAGE.pixel), Selection(None, (3, 18), None, (1, 6))
    planes = {"channels_out": 2, "intervals_out": 3}
    run = finished(
        client, client.invert("sky", IMAGE, selection=selection, subtract=model, **planes)
    )

    for interval, dumps in enumerate(parts(1, 6, 3)):
        for band, channels in zip(
            ("0000", "0001", "MFS"), [*parts(3, 18, 2), slice(3, 18)], strict=True
        ):
            blocks = reference.minus_model(blocks_of(channels, dumps), pixels, IMAGE.pixel)
            product = f"t{interval:04}-{band}-image"
            assert reference.error(client.image(run.id, product), image_of(blocks)) <= 1e-6
            start = client.manifest(run.id, product).image.pointing.start
            assert start == SKY.contents.dumps[dumps.start]


def test_a_plane_is_cleaned_as_a_run_of_its_own_would_be(client):
    run = finished(
        client, client.invert("sky", IMAGE, channels_out=2, weighting=BRIGGS, cleaning=DEEP)
    )
    flat, upper = replace(DEEP, spectral_terms=1), Selection(channels=(10, 20))
    alone = client.wait(
        client.invert("sky", IMAGE, selection=upper, weighting=BRIGGS, cleaning=flat).id
    )

    for number, own in enumerate(parts(0, 20, 2)):
        model, blocks = (
            client.image(run.id, f"{number:04}-model"),
            weighted(blocks_of(own), "briggs"),
        )
        dirty, left = image_of(blocks), image_of(reference.minus_model(blocks, model, IMAGE.pixel))
        assert reference.error(client.image(run.id, f"{number:04}-dirty"), dirty) <= 1e-6
        found = client.image(run.id, f"{number:04}-residual")
        assert abs(found - left).max() <= 1e-6 * dirty.max()
        assert abs(found).max() < 0.1 * dirty.max()
    ours, theirs = client.image(run.id, "0001-image"), client.image(alone.id)
    assert abs(ours - theirs).max() < 2 * client.image(alone.id, "residual").std()


def test_planes_are_cleaned_with_scales_inside_a_mask_and_say_if_they_fall_short(client):
    allowed = np.zeros((64, 64), np.float32)
    allowed[:, :32] = 1
    cleaning = Cleaning(niter=30, threshold=1e-3, multiscale=True)
    mask = Model.from_array(allowed, IMAGE.pixel)
    run = finished(
        client, client.invert("sky", IMAGE, intervals_out=2, cleaning=cleaning, mask=mask)
    )

    for product in ("t0000-model", "t0001-model"):
        model = abs(client.image(run.id, product))
        assert model[:, :32].sum() > 10 * model[:, 40:].sum() >= 0
    assert run.warnings == [
        "The iterations ran out above the threshold in 2 of 2 planes: raise --niter."
    ]


@pytest.mark.parametrize("multiscale", [False, True])
def test_planes_that_reach_the_horizon_end_at_their_best_major_cycle(client, multiscale):
    sky = {"antennas": 40, "channels": 8, "dumps": 2, "size": 192, "field": 40, "sources": 30}
    client.simulate("wide", name := f"low-{multiscale:d}", seed=2, options=sky)
    image, cleaning = Simulation("wide", 2, **sky).image, replace(DEEP, multiscale=multiscale)
    early, late = (
        finished(client, client.invert(name, image, channels_out=2, cleaning=each))
        for each in (replace(cleaning, nmiter=2), cleaning)
    )

    for plane in ("0000-residual", "0001-residual"):
        assert client.image(late.id, plane).std() <= 1.2 * client.image(early.id, plane).std()


def test_flagged_planes_are_blank_and_planes_of_noise_are_not_cleaned(client):
    dice = np.random.default_rng(3)
    blocks = [
        (uvw, band, dice.normal(size=(*values.shape, 2)) @ [1, 1j], weights * (band > band[9]))
        for uvw, band, values, weights in blocks_of()
    ]
    push_blocks(client, "noise", SKY, blocks)
    cleaning = replace(DEEP, auto_mask=6)
    run = finished(client, client.invert("noise", IMAGE, channels_out=4, cleaning=cleaning))

    assert run.steps[-1].statistics["blank_planes"] == 2
    assert not any(client.image(run.id, each).any() for each in run.products[:10])
    assert not client.image(run.id, "0003-model").any()
    assert np.array_equal(*(client.image(run.id, f"0003-{each}") for each in ("image", "dirty")))


def test_flagged_rows_off_the_grid_are_counted_as_for_one_image(client):
    blocks = []
    for uvw, band, values, weights in blocks_of():
        is_long = np.arange(len(uvw))[:, None] % 3 == 0
        blocks.append((np.where(is_long, 1e4 * uvw, uvw), band, values, weights * ~is_long))
    push_blocks(client, "flagged", SKY, blocks)
    run = finished(client, client.invert("flagged", IMAGE, channels_out=5))

    plain = client.wait(client.invert("flagged", IMAGE).id)
    assert run.off_grid == plain.off_grid > 0


def test_chunks_off_the_planes_grid_are_counted_but_take_no_scratch(cluster, client):
    blocks = [(u * (1, 1e4)[k % 2], *rest) for k, (u, *rest) in enumerate(blocks_of())]
    push_blocks(client, "long", SKY, blocks)
    run, runs = finished(client, client.invert("long", IMAGE, channels_out=5)), runs_of(cluster)
    alone = client.wait(client.invert("long", IMAGE, selection=Selection(channels=(4, 8))).id)

    [plane], whole = client.manifest(run.id, "0001-image").counted, client.manifest(alone.id)
    assert plane.off_grid == whole.counted[0].off_grid > 0
    assert plane.weight_sum == pytest.approx(sum(w[:, 4:8].sum() for *_, w in blocks))
    assert reference.error(client.image(run.id, "0001-image"), client.image(alone.id)) <= 2e-6
    [scattered] = runs.manifest(runs.get(run.id), "pieces").scattered
    sent = decode(Scratch, read(runs.store, scattered)).sums[1]
    assert sent.samples == sum(4 * w.any(axis=1).sum() for *_, w in blocks[::2])


def test_verify_finds_a_plane_with_other_samples_or_none(cluster, client):
    id, runs = finished(client, client.invert("sky", IMAGE, channels_out=5)).id, runs_of(cluster)
    key = receipt_key(id, "planes", 3)
    receipt = decode(Receipt, cluster.catalog.get(key).value)
    assert len(key) + len(encode(receipt)) < 2e6 / 4096
    record, manifest = read_plane(runs.store, receipt.index), runs.manifest(runs.get(id), "planes")
    doubled = replace(record, sums=(record.sums[0].plus(record.sums[0]),))
    other = replace(receipt, index=write_document(runs.store, id, "plane", encode(doubled)))

    cluster.catalog.commit({}, {key: encode(other)})
    assert manifest.planes and "Plane 3 counted" in client.verify(id)[0]
    cluster.catalog.commit({}, {}, [key])
    assert client.verify(id) == ["Plane 3 lacks its receipt."]


def test_the_scratch_is_swept_and_a_deleted_cube_leaves_nothing(cluster, client):
    id, runs = finished(client, client.invert("sky", IMAGE, channels_out=5)).id, runs_of(cluster)
    runs.sweep(id)
    assert not list(runs.store.keys(f"{folder(id)}pieces/")) and client.verify(id) == []
    client.delete_run(id)
    deletion = Deletion(cluster.catalog, runs.store)
    for place in deletion.list_deleted_folders():
        deletion.empty(place)
    assert not list(runs.store.keys(folder(id)))
    assert not cluster.catalog.scan(f"predicted/{id}/")


def test_bad_requests_get_one_sentence_before_any_run(client):
    before, vast = len(client.runs()), ImageGeometry(32_768, IMAGE.pixel / 512)
    for image, keywords, complaint in [
        (IMAGE, {"intervals_out": 7}, "6 dumps cannot fill 7 intervals"),
        (IMAGE, {"channels_out": 21}, "20 channels cannot fill 21 sub-bands"),
        (vast, {"channels_out": 5, "cleaning": DEEP}, "memory"),
    ]:
        with pytest.raises(BadInputError, match=complaint):
            client.invert("sky", image, **keywords)
    assert len(client.runs()) == before


def test_the_command_writes_wscleans_names(cluster, client, tmp_path):
    shell, image = Shell(cluster.home, tmp_path), f"--size 64 --scale {IMAGE.pixel!r}rad"
    shell.run(f"invert sky {image} --intervals-out 2 --niter 50 -o a.fits")
    kinds = "dirty", "image", "model", "psf", "residual"
    assert sorted(each.stem for each in tmp_path.iterdir()) == [
        f"a-t000{number}-{kind}" for number in (0, 1) for kind in kinds
    ]
    assert fits.getval(tmp_path / "a-t0001-image.fits", "BMAJ") > 0

    run = shell.run(f"invert sky {image} --channels-out 5 --make-psf --detach").strip()
    client.wait(run)
    shell.run(f"export {run} -o b.fits")
    shell.run(f"export {run} -o c.fits --product psf")
    shell.run(f"export {run} -o d.fits --product 0003-image")
    assert [len(list(tmp_path.glob(each))) for each in ("b-*-image.fits", "c-*-psf.fits")] == [6, 6]
    for name in ("b-0003-image.fits", "d.fits"):
        assert (
            reference.error(fits.getdata(tmp_path / name)[0, 0], image_of(blocks_of(slice(12, 16))))
            <= 1e-6
        )


def test_stokes_parameters_share_the_first_ones_weights(client):
    dice = np.random.default_rng(4)
    noise = [(u, f, dice.normal(size=(*v.shape, 2)) @ [1, 1j], w) for u, f, v, w in blocks_of()]
    push_blocks(client, "polarised", SKY, blocks_of())
    push_blocks(client, "polarised.Q", SKY, noise, "Q")
    run = finished(
        client, client.invert("polarised", IMAGE, channels_out=5, stokes="IQ", weighting=BRIGGS)
    )

    assert [step.name for step in run.steps] == ["I-pieces", "Q-pieces", "planes", "means"]
    bands = [
        weighted([(u, f[c], v[:, c], w[:, c]) for u, f, v, w in noise], "briggs")
        for c in parts(0, 20, 5)
    ]
    everything = [block for band in bands for block in band]
    for product, blocks in [("0003-Q-image", bands[3]), ("MFS-Q-image", everything)]:
        assert reference.error(client.image(run.id, product), image_of(blocks)) <= 1e-6
        assert client.manifest(run.id, product).image.pointing.stokes == "Q"
    assert not any("wrong by" in each or "smaller than" in each for each in run.warnings)


def test_sub_bands_too_large_for_a_gridder_are_made_by_the_whole_cluster(cluster):
    context = Context(cluster.catalog, runs_of(cluster).store, Limits())
    image = ImageGeometry(4096, IMAGE.pixel / 64)

    def workflow(gridder_memory, **request):
        def planner(source, image, duties, _):
            resources = WorkerResources(2, 2, gridder_memory, 2**33)
            return make_plan(
                image, source.footprints(), resources, PlanOptions(duties=duties)
            ), resources

        new = NewInvert(owner="me", observation="sky", image=image, channels_out=6, **request)
        return build_workflow(WorkflowBuilder(context, "large", planner), new)

    assert isinstance(workflow(2**33), Cube)
    assert len(workflow(700 * 2**20).bands) == 6
    with pytest.raises(BadInputError, match="made by one gridder, and needs more than its 700 MiB"):
        workflow(700 * 2**20, cleaning=DEEP)


def with_mean_of(client, share: float, **request):
    """Image sub-bands whose mean has this share of their peak, and return the run and its error."""
    signs = np.repeat([1, -1, 1, -1, 5 * share], 4)
    blocks = [(u * 1e-3, f, signs + 0 * v, np.ones(v.shape)) for u, f, v, _ in blocks_of()]
    blocks = [(u * 1e-4, f, v.astype(np.complex64), w) for u, f, v, w in blocks]
    push_blocks(client, name := f"mean-{share}-{len(request)}", SKY, blocks)
    run = finished(client, client.invert(name, IMAGE, **{"channels_out": 5} | request))
    return run, reference.error(client.image(run.id), image_of(blocks))


@pytest.mark.parametrize(("share", "bands"), [(0.1, 5), (2e-3, 5), (3e-3, 20)])
def test_a_mean_that_misses_is_made_again_from_finer_planes(client, share, bands):
    run, error = with_mean_of(client, share, channels_out=bands)

    assert run.steps[-1].name == "finer-means"
    assert error <= client.manifest(run.id).accuracy == 1e-6 and not run.warnings


def test_a_mean_that_cancels_states_its_error(client):
    run, error = with_mean_of(client, 2e-6)

    assert client.manifest(run.id, "0000-image").accuracy == 1e-6 < client.manifest(run.id).accuracy
    assert error <= client.manifest(run.id).accuracy
    assert any("mean of the sub-bands is so faint" in each for each in run.warnings)


def test_sub_bands_that_were_made_one_by_one_say_how_to_get_a_cube(client, tmp_path):
    run = client.wait(client.invert("sky", IMAGE, channels_out=2).id)
    with pytest.raises(BadInputError, match="one by one: invert again with --cube"):
        client.export_cube(run.id, tmp_path / "a.fits")
