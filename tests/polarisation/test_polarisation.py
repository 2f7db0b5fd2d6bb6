"""Q and U in the sky's frame, and cleaned cubes of Q, U and V, on a real cluster."""

import signal
from dataclasses import replace

import erfa
import numpy as np
import pytest
from astropy.io import fits

from skyfacet import reference
from skyfacet.api.schemas import NewInvert, NewObservation, RunOptions
from skyfacet.client import Client, Selection
from skyfacet.client.notebook import Cluster
from skyfacet.data.directions import direction_at
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, NotFoundError, SkyfacetError
from skyfacet.formats.recordings import open_chunked_file
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting
from skyfacet.workflows.cube.plane import CLEANED
from tests.cubes.test_planes import runs_of
from tests.support.clusters import local_cluster, signal_all, wait_for
from tests.support.commands import Shell
from tests.support.measurement_sets import edit
from tests.support.polarised import CIRCULAR, LINEAR, SIZE, build_polarised, image_of
from tests.support.polarised_skies import PolarisedSky, parallactic_angles

SKIES = {"linear": PolarisedSky(1, channels=4), "circular": PolarisedSky(2, True, channels=4)}
SKY = SKIES["linear"]
CLEANING = Cleaning(niter=10_000, auto_mask=5, auto_threshold=0.5)
CLEAN = "--niter 10000 --auto-mask 5 --auto-threshold 0.5"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("polarisation"), 1, 2) as up:
        yield up


@pytest.fixture(scope="module")
def client(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("skies")
    with Client(home=cluster.home) as client:
        for name, sky in SKIES.items():
            ingest(client, sky.write(folder / f"{name}.ms"))
        yield client


def ingest(client, path, stokes="IQUV"):
    client.ingest(open_chunked_file(path, stokes=stokes), path.stem)
    return path.stem


def pixels(client, status, product="image"):
    return client.image(client.wait(status.id).id, product=product)[:]


def turned_samples(client, name, data, wanted=True):
    """For the reference: the samples of Q and of U on the sky."""
    site, aim = client.contents(name).site, client.observation(name).pointing.direction
    chi = np.broadcast_to(parallactic_angles(data.times, site, aim)[:, None], data.data.shape[:2])
    twice = 2 * chi[np.broadcast_to(wanted, chi.shape), None]
    (uvw, q, of_q), (_, u, of_u) = data.samples("Q", wanted), data.samples("U", wanted)
    turned = q * np.cos(twice) - u * np.sin(twice), q * np.sin(twice) + u * np.cos(twice)
    return {s: (uvw, each, np.minimum(of_q, of_u)) for s, each in zip("QU", turned, strict=True)}


@pytest.mark.parametrize("name", SKIES)
def test_cleaned_cubes_have_the_skys_polarisation(cluster, client, tmp_path, name):
    sky, shell = SKIES[name], Shell(cluster.home, tmp_path)
    cube = f"--stokes QUV --parang --channels-out {sky.channels} --cube {CLEAN}"
    shell.run(f"invert {name} {sky.options} {cube} -o p.fits")
    errors, run = sky.errors(tmp_path / "p"), client.runs()[-1]
    limits = {"noise": 1.1, "false": 0.002, "degrees": 2, "rm": 2, "flux": 0.02, "circular": 0.004}
    assert all(errors[each] < limits[each] for each in limits), errors
    assert not run.warnings and client.verify(run.id) == []
    assert len(list(tmp_path.glob("p-cube-[QUV]-*.fits"))) == 15
    assert [each.name for each in run.steps] == ["Q-pieces", "U-pieces", "V-pieces", "planes"]
    (tmp_path / "p.toml").write_text(settings := shell.run(f"settings {run.id}"))
    assert "parang = true" in settings and shell.run(f"plan {name} --settings p.toml")


@pytest.mark.parametrize("correlations", [LINEAR, CIRCULAR])
def test_dirty_images_equal_a_direct_sum_though_every_hand_has_its_own_flags(
    client, tmp_path, correlations
):
    data = build_polarised(path := tmp_path / f"{correlations[0]}.ms", correlations)
    name, image = ingest(client, path), ImageGeometry(SIZE, data.pixel)
    run = client.invert(name, image, stokes="IQUV", parang=True)
    true = {each: data.samples(each) for each in "IV"} | turned_samples(client, name, data)
    for stokes, samples in true.items():
        found = pixels(client, run, f"{stokes}-image")
        assert reference.error(found, image_of([samples], data.pixel)) <= 1e-6
    assert client.verify(run.id) == []

    part = Selection(windows=(1,), channels=(2, 6))
    run = client.invert(f"{name}.U", image, parang=True, selection=part, intervals_out=2)
    wanted = np.outer((data.windows == 1) & (data.dumps >= 3), abs(np.arange(7) - 3.5) < 2)
    true = image_of([turned_samples(client, name, data, wanted)["U"]], data.pixel)
    assert reference.error(pixels(client, run, "t0001-image"), true) <= 1e-6


def test_each_parameter_is_cleaned_as_by_a_run_of_its_own(client, tmp_path):
    data = build_polarised(tmp_path / "uneven.ms")
    name, image = ingest(client, tmp_path / "uneven.ms"), ImageGeometry(SIZE, data.pixel)
    asked = {"channels_out": 2, "cleaning": Cleaning(niter=20), "weighting": Weighting("uniform")}
    together, alone = (client.invert(name, image, stokes=each, **asked) for each in ("QV", "V"))
    for kind in CLEANED:
        both = pixels(client, together, f"0001-V-{kind}"), pixels(client, alone, f"0001-{kind}")
        assert reference.error(*both) < 1e-5
    smoothed = client.wait(client.invert(name, image, stokes="QV", common_beam=True, **asked).id)
    images = [f"000{plane}-{stokes}-image" for plane in (0, 1) for stokes in "QV"]
    [beam] = {client.manifest(smoothed.id, each).image.beam for each in images}
    assert beam.major >= max(client.manifest(together.id, e).image.beam.major for e in images)


def test_killing_gridders_and_the_leader_changes_no_pixel(cluster, client):
    [node], store = cluster.nodes(), runs_of(cluster).store
    asked = {"observation": "linear.Q", "combined": ["linear.U"], "stokes": ["Q", "U"]}
    new = NewInvert(
        **asked,
        owner="me",
        image=SKY.image,
        parang=True,
        channels_out=2,
        cleaning=Cleaning(niter=10_000, mgain=0.2, nmiter=12),
        options=RunOptions(checkpoint_seconds=1e-3),
    )

    def stopped_while_cleaning_u():
        signal_all(gridders := cluster.processes(node, "gridder"), signal.SIGSTOP)
        names = (each.rpartition("/")[2] for each in store.keys("runs/struck/unfinished/"))
        if any("000030" < each < "000099" for each in names if "=" in each):
            return gridders
        return signal_all(gridders, signal.SIGCONT)

    calm = client.wait(client.submit("calm", new).id)
    cluster.holds.hold("struck")
    struck = client.submit("struck", new)
    wait_for(lambda: cluster.holds.is_holding("struck"), "the first read")
    for role in "gridder", "coordinator":
        cluster.process(node, role).send_signal(signal.SIGKILL)
    cluster.holds.release("struck")
    signal_all(wait_for(stopped_while_cleaning_u, "a saved cycle of U"), signal.SIGKILL)

    assert client.wait("struck").steps[-1].statistics["resumed_planes"]
    for product in (f"000{plane}-{each}" for plane in (0, 1) for each in calm.planes.products):
        assert np.array_equal(pixels(client, struck, product), pixels(client, calm, product))
    assert client.verify("struck") == []


def test_senders_may_reach_q_and_u_in_different_orders_while_a_run_follows(client, tmp_path):
    with edit(SKY.write(tmp_path / "whole.ms")) as main:
        for number, rows in enumerate(np.split(np.arange(main.nrows()), [main.nrows() // 3])):
            main.selectrows(rows).copy(str(tmp_path / f"{number}.ms"), deep=True).close()

    def send(stokes, number):
        file = open_chunked_file(tmp_path / f"{number}.ms", stokes="QU")
        file.stokes = (stokes,)  # as if its turn at the other came at another time
        client.ingest(file, "crossed", sender=(number, 2))

    send("Q", 0)
    send("U", 1)
    send("Q", 1)
    run = client.invert("crossed.Q", SKY.image, parang=True, follow=True)
    send("U", 0)
    whole = client.invert("linear.Q", SKY.image, parang=True)
    assert reference.error(pixels(client, run), pixels(client, whole)) < 1e-6


def test_chunks_that_do_not_pair_up_fail_the_run(client):
    for stokes, step in ("Q", 1), ("U", -1):
        own = client.observation(f"linear.{stokes}")
        described = {"pointing": own.pointing, "contents": client.contents(own.name)}
        new = NewObservation(owner="me", fingerprint="pushed", **described)
        pushed = client.open(f"pushed.{stokes}", new)
        client.put_chunk(pushed, 0, client.chunk(own.name, 0).take(slice(None, None, step)))
        client.seal(pushed, 1)
    with pytest.raises(SkyfacetError, match="send both in the same chunks"):
        pixels(client, client.invert("pushed.Q", SKY.image, parang=True))


def test_a_file_is_ingested_with_the_partner_and_python_agrees(cluster, client, tmp_path):
    SKY.write(tmp_path / "sky.ms")
    Shell(cluster.home, tmp_path).run(f"invert sky.ms --stokes Q --parang {SKY.options} -o q.fits")
    run = Cluster(client).invert(
        "linear", SKY.size, f"{SKY.image.pixel!r}rad", stokes="Q", parang=True
    )
    assert reference.error(fits.getdata(tmp_path / "q.fits")[0, 0], pixels(client, run)) < 1e-6


def test_a_model_is_subtracted_only_in_its_own_frame(client):
    model = client.invert("linear.Q", SKY.image, parang=True, cleaning=CLEANING)
    residual = pixels(client, model, "residual")
    again = client.invert("linear.Q", SKY.image, parang=True, subtract=model.id)
    assert abs(pixels(client, again) - residual).max() < 1e-5
    with pytest.raises(BadInputError, match="only to an invert with --parang"):
        client.invert("linear.Q", SKY.image, subtract=model.id)
    with pytest.raises(BadInputError, match="only to an invert with --parang"):
        client.predict("linear.Q", model.id)


@pytest.mark.parametrize("parang", [True, False])
def test_another_ingest_of_the_file_takes_a_model_only_in_its_frame(client, tmp_path, parang):
    model = client.invert("linear.Q", SKY.image, parang=parang, cleaning=Cleaning(niter=1))
    again = ingest(client, SKY.write(tmp_path / f"again-{parang}.ms"), "QU") + ".Q"
    client.wait(model.id)
    with pytest.raises(BadInputError, match="in another frame"):
        client.invert(again, SKY.image, parang=not parang, subtract=model.id)
    run = client.invert(again, SKY.image, parang=parang, subtract=model.id)
    assert abs(pixels(client, run) - pixels(client, model, "residual")).max() < 1e-5


@pytest.mark.parametrize(
    ("table", "column", "change", "sentence"),
    [
        ("ANTENNA", "MOUNT", lambda old: ["EQUATORIAL", *old[1:]], "alt-azimuth dishes"),
        ("OBSERVATION", "TELESCOPE_NAME", lambda _: ["MWA"], "alt-azimuth dishes"),
        ("FEED", "RECEPTOR_ANGLE", lambda old: old.cumsum(axis=0), "feeds at one angle"),
        ("ANTENNA", "POSITION", lambda old: old * [1, -1, 1], "positions that fit the UVW"),
        ("", "TIME", lambda old: old + 3600, "positions that fit the UVW"),
        ("ANTENNA", "POSITION", lambda old: -old, "below the horizon"),
    ],
)
def test_antennas_whose_turning_is_not_known_are_refused(
    client, tmp_path, table, column, change, sentence
):
    path = replace(SKY, antennas=4, dumps=3).write(tmp_path / f"{tmp_path.name}.ms")
    with edit(path, table) as own:
        own.putcol(column, change(own.getcol(column)))
    with pytest.raises(BadInputError, match=sentence):
        client.invert(ingest(client, path, "QU"), SKY.image, stokes="Q", parang=True)


def test_requests_that_lack_q_or_u_are_refused(client, tmp_path):
    ingest(client, replace(SKY, dumps=2).write(tmp_path / "half.ms"), "IQ")
    with pytest.raises(NotFoundError, match="no Stokes U of half"):
        client.invert("half", SKY.image, stokes="Q", parang=True)
    other = replace(SKY, dumps=2, noise=1).write(tmp_path / "other.ms")
    client.ingest(open_chunked_file(other, stokes="U"), "half")
    with pytest.raises(BadInputError, match="from one ingest"):
        client.invert("half.Q", SKY.image, parang=True)
    with pytest.raises(BadInputError, match="turns only Q and U"):
        client.invert("linear", SKY.image, stokes="IV", parang=True)


def test_angles_run_from_the_north_at_the_images_centre(client):
    """An image is centred on a source. A parallel vector keeps its angle to the arc between."""
    aim, middle = SKY.simulation.pointing.direction, SKY.size // 2
    source = 2 + np.argmax(np.abs(SKY.x[2:] - middle))
    y, x = SKY.y[source], SKY.x[source]
    centre = direction_at((middle - x) * SKY.image.pixel, (y - middle) * SKY.image.pixel, aim)
    turn = erfa.pas(*centre, *aim) + np.pi - erfa.pas(*aim, *centre)

    def polarisation(place, **asked):
        run = client.invert("linear", SKY.image, stokes="QU", parang=True, **asked)
        return complex(*(pixels(client, run, f"{each}-image")[place] for each in "QU"))

    moved = Selection(centre=centre)
    ratio = polarisation((middle, middle), selection=moved) / polarisation((y, x))
    assert abs(np.exp(2j * turn) - 1) > 4e-3
    assert ratio == pytest.approx(np.exp(2j * turn), abs=1e-4)
    model = client.wait(
        client.invert("linear.Q", SKY.image, parang=True, cleaning=Cleaning(niter=1)).id
    )
    with pytest.raises(BadInputError, match="degrees from this image's: give --centre"):
        client.invert("linear.Q", SKY.image, parang=True, selection=moved, subtract=model.id)
