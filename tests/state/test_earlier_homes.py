"""What an earlier version stored is still usable, or is refused before anything is changed."""

import json
import shutil
import signal
import tarfile
from contextlib import contextmanager
from pathlib import Path
from typing import get_args

import numpy as np
import pytest
from astropy.io import fits
from pydantic import TypeAdapter

from skyfacet import reference
from skyfacet.api.schemas import NewInvert, NewObservation, NewRun
from skyfacet.client import Client
from skyfacet.errors import BadInputError
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.cluster.identity import open_cluster_store
from skyfacet.state.cluster.versions import FORMAT_VERSION, require_known_format
from skyfacet.state.records import RunKind
from tests.state.earlier.make_home import TINY
from tests.support.clusters import (
    kill_coordinator_and_facet_workers,
    local_cluster,
    signal_all,
    wait_for,
)
from tests.support.commands import Shell

IMAGE = "--size 64 --scale 28.125asec"


def unpack(folder: Path, commit: str) -> Shell:
    with tarfile.open(Path(__file__).with_name("earlier") / f"{commit}.tar.xz") as archive:
        archive.extractall(folder, filter="data")
    return Shell(folder / "home", folder)


@contextmanager
def opened(folder: Path, commit: str):
    """Yield a shell in what a commit left, a client of a cluster there, and its notes."""
    shell, home = unpack(folder, commit), folder / "home"
    with local_cluster(home, nodes=1, cores_per_node=2), Client(home=home) as client:
        yield shell, client, json.loads((folder / "made.json").read_text())


@pytest.fixture(scope="module")
def format_2(tmp_path_factory):
    with opened(tmp_path_factory.mktemp("earlier"), "30df955") as found:
        yield found


@pytest.fixture(scope="module")
def format_3(tmp_path_factory):
    with opened(tmp_path_factory.mktemp("earlier"), "111f88ec") as found:
        yield found


@pytest.fixture(scope="module")
def format_4(tmp_path_factory):
    with opened(tmp_path_factory.mktemp("earlier"), "61a1122a") as found:
        yield found


@pytest.fixture(scope="module")
def format_5(tmp_path_factory):
    with opened(tmp_path_factory.mktemp("earlier"), "513317c5") as found:
        yield found


@pytest.fixture(scope="module")
def format_6(tmp_path_factory):
    with opened(tmp_path_factory.mktemp("earlier"), "6f4d27a4") as found:
        yield found


@pytest.fixture(params=["format_2", "format_3", "format_4", "format_5", "format_6"])
def earlier(request):
    return request.getfixturevalue(request.param)


@pytest.fixture(params=["format_3", "format_4", "format_5", "format_6"])
def recent(request):
    return request.getfixturevalue(request.param)


@pytest.fixture(params=["format_4", "format_5", "format_6"])
def with_every_kind(request):
    return request.getfixturevalue(request.param)


def difference(shell: Shell, one: str, other: str) -> float:
    images = [fits.getdata(shell.folder / name) for name in (one, other)]
    assert np.array_equal(*map(np.isnan, images))
    return reference.error(*map(np.nan_to_num, images))


def test_complete_runs_are_listed_verified_and_exported(earlier):
    shell, _, made = earlier
    runs, listed = made["runs"], shell.run("runs --all")
    for name in ("invert", "clean", "selfcal", "predict", "regroup"):
        assert runs[name] in listed
        shell.run(f"verify {runs[name]}")
    for name in ("invert", "clean", "selfcal"):
        shell.run(f"export {runs[name]} -o again-{name}.fits")
        assert difference(shell, f"again-{name}.fits", f"{name}.fits") == 0
    assert (shell.folder / "again-clean-pb.fits").exists()
    if "cube" not in runs:  # which was made before exports wrote only one column
        assert "skyfacet restore-ms" in shell.refusal("ingest exported.ms --name exported")
    for name in ("obs", "exported"):
        shutil.copytree(shell.folder / f"{name}.ms", shell.folder / f"{name}-copy.ms")
        shell.run(f"restore-ms {name}-copy.ms --weights original --flags original")
        shell.run(f"invert {name}-copy.ms {IMAGE} --weight uniform -o restored.fits")
        assert difference(shell, "restored.fits", "invert.fits") < 1e-6
        shell.run(f"export {runs['predict']} --to-ms {name}-copy.ms")
        shell.run(f"export {runs['selfcal']} --to-ms {name}-copy.ms")


@pytest.mark.parametrize("source", ["obs", "copy", "obs.ms"])
def test_observations_give_the_same_image(earlier, source):
    shell = earlier[0]
    shell.run(f"invert {source} {IMAGE} --weight uniform -o of-{source}.fits")
    assert difference(shell, f"of-{source}.fits", "invert.fits") < 1e-6


@pytest.mark.parametrize(("run", "goes_on"), [("paused-invert", True), ("paused-residual", False)])
def test_a_paused_pass_goes_on_from_its_checkpoints_unless_it_has_a_model(
    earlier, request, run, goes_on
):
    client = earlier[1]
    before = client.status(run)
    goes_on &= request.node.callspec.params["earlier"] < "format_5"  # which record their rules
    assert 0 < (before.progress if goes_on else before.lost_progress) < 1
    assert client.submit(run, NewInvert(**before.provenance.settings)).paused
    client.resume(run)
    client.submit(f"{run}-afresh", NewInvert(**before.provenance.settings))
    assert ["begun again" in each for each in client.wait(run).warnings] == [True] * (not goes_on)
    afresh = client.image(client.wait(f"{run}-afresh").id)
    assert reference.error(client.image(run), afresh) < 1e-6


def test_a_thinned_self_calibration_begins_again_and_keeps_its_products(earlier):
    client, run = earlier[1], "paused-selfcal"
    before = client.status(run)
    assert before.progress is None and any(step.thin for step in before.steps)
    images = {name: client.image(run, name) for name in before.products}
    after = client.wait(client.resume(run).id)
    assert after.state == "complete" and "has begun again" in after.warnings[0]
    assert len(images) > 2 and client.verify(run) == []
    for name, image in images.items():
        assert np.array_equal(client.image(run, f"earlier-{name}"), image, equal_nan=True)


def test_every_run_that_was_queued_completes(earlier):
    _, client, made = earlier
    queued = [id for name, id in made["runs"].items() if name.startswith("queued")]
    for run in queued:
        client.resume(run)
    assert {client.wait(run).state for run in queued} == {"complete"}


def test_a_clean_that_begins_again_gives_the_image_of_a_new_one(recent):
    shell, client, _ = recent
    client.submit("afresh", NewInvert(**client.resume("paused-clean").provenance.settings))
    for run in ("paused-clean", "afresh"):
        shell.run(f"export {client.wait(run).id} -o {run}.fits")
    assert difference(shell, "paused-clean.fits", "afresh.fits") < 1e-6


def test_a_paused_predict_keeps_the_chunks_that_it_had_given_out(recent):
    client, run = recent[1], "paused-predict"
    given = {index: client.predicted_chunk(run, index) for index in client.predicted(run)}
    assert given and 0 < client.resume(run).progress < 1
    assert not client.wait(run).warnings and client.verify(run) == []
    for index, chunk in given.items():
        assert np.array_equal(client.predicted_chunk(run, index).visibilities, chunk.visibilities)


def test_a_complete_self_calibration_still_gives_its_gains_and_its_model(recent):
    shell, _, made = recent
    run = made["runs"]["cycled"]
    shell.run(f"invert errors {IMAGE} --gains {run} --subtract {run} -o applied-again.fits")
    shell.run(f"invert errors {IMAGE} --gains {run} -o corrected.fits")
    now, then, whole = (
        fits.getdata(shell.folder / f"{name}.fits")
        for name in ("applied-again", "applied", "corrected")
    )
    assert np.abs(now - then).max() < 1e-6 * whole.max()
    for name in ("cycled", "solve"):
        shell.run(f"export {made['runs'][name]} --gains {name}.h5")


def test_complete_cubes_spectra_and_mosaics_are_verified_and_exported(with_every_kind):
    shell, _, made = with_every_kind
    for name in ("cube", "dynspec", "mosaic"):
        shell.run(f"verify {made['runs'][name]}")
        shell.run(f"export {made['runs'][name]} -o again-{name}.fits")
    assert difference(shell, "again-cube-cube-image.fits", "cube.fits") == 0
    assert difference(shell, "again-mosaic.fits", "mosaic.fits") == 0


@pytest.mark.parametrize("commit", ["61a1122a", "513317c5", "6f4d27a4"])
def test_every_kind_of_run_under_way_completes_as_a_new_one_would_despite_a_fault(tmp_path, commit):
    shell, home = unpack(tmp_path, commit), tmp_path / "home"
    made, tiny = json.loads((tmp_path / "made.json").read_text()), Simulation("demo", 1, **TINY)
    with local_cluster(home, nodes=2, cores_per_node=1) as cluster, Client(home=home) as client:
        old_parts = {each for each in home.glob("store/runs/paused-cube/*/**/*") if each.is_file()}
        going = [run for run in client.runs() if not run.ended]
        assert old_parts and {run.kind for run in going} == set(get_args(RunKind))
        assert client.status("paused-cube").progress is None
        observation = client.observation("arriving")
        with Client(token=made["token"], home=home) as ann:
            for index in range(1, tiny.chunk_count):
                ann.put_chunk(observation, index, tiny.chunk(index))
            ann.seal(observation, tiny.chunk_count)
        cluster.holds.hold("paused-cube")
        for run in (each for each in going if each.paused):
            client.resume(run.id)
        wait_for(lambda: cluster.holds.is_holding("paused-cube"), "the cube to begin again", 600)
        wait_for(lambda: not any(each.exists() for each in old_parts), "its parts to go")
        fence = cluster.fence()
        kill_coordinator_and_facet_workers(cluster)
        wait_for(lambda: cluster.fence() != fence, "another coordinator")
        signal_all(cluster.processes(cluster.leader().node), signal.SIGKILL)
        cluster.holds.release("paused-cube")
        for run in going:
            assert client.wait(run.id).state == "complete" and client.verify(run.id) == []
            assert_is_as_if_new(shell, client, run)


def assert_is_as_if_new(shell: Shell, client: Client, run) -> None:
    """Compare a run's results with those of the same request, or a copy with its original."""
    new = TypeAdapter(NewRun).validate_python(run.provenance.settings)
    if run.kind == "regroup":
        image = Simulation("demo", 1, **TINY).image
        both = [client.wait(client.invert(e, image).id).id for e in (new.name, new.observation)]
        assert reference.error(*map(client.image, both)) < 2e-6
        return
    both = [run.id, client.wait(client.submit(f"new-{run.id}", new).id).id]
    if run.kind == "predict":
        for ours, theirs in zip(*map(client.visibilities, both), strict=True):
            assert reference.error(ours.visibilities, theirs.visibilities) < 2e-6
    elif run.kind == "solve":
        assert reference.error(*(client.gain_table(e).sampled()[1]["gain"] for e in both)) < 2e-6
    elif run.kind == "selfcal":  # whose components may turn on the last digit
        assert reference.error(*map(client.image, both)) < 0.01
    else:
        for name in both:
            (shell.folder / name).mkdir()
            shell.run(f"export {name} -o {name}/x.fits")
        files = [each.name for each in (shell.folder / both[1]).glob("*.fits")]
        assert files
        for file in files:
            assert difference(shell, *(f"{name}/{file}" for name in both)) < 2e-6


@pytest.mark.parametrize("commit", ["30df955", "111f88ec", "61a1122a", "513317c5", "6f4d27a4"])
def test_a_scrub_and_a_backup_change_neither_the_catalog_nor_the_store(tmp_path, commit):
    shell, home = unpack(tmp_path, commit), tmp_path / "home"
    catalog, store = open_catalog(url := f"sqlite://{home}/catalog.sqlite"), home / "store"
    before = catalog.scan(""), set(open_store(store).keys(""))
    shell.run(f"scrub --catalog {url} --store {store} --read-all")
    shell.run(f"copy --catalog {url} --store {store} --to {tmp_path}/backup")
    assert (catalog.scan(""), set(open_store(store).keys(""))) == before
    shell.run(f"copy --catalog {url} --store {store} --from {tmp_path}/backup")
    assert catalog.scan("") == before[0]


def test_a_store_is_copied_to_another_and_used_there(tmp_path, s3_service):
    """These are the steps of "Leaving SeaweedFS" in docs/runbook.md."""
    shell, home = unpack(tmp_path, "111f88ec"), tmp_path / "home"
    catalog, bucket = f"sqlite://{home}/catalog.sqlite", s3_service.url_of("of-111f88ec")
    folder, old = open_store(home / "store"), open_store(bucket)
    for key in folder.keys(""):
        old.put(key, folder.get(key))
    shutil.rmtree(home / "store")
    shell.run(f"copy --catalog {catalog} --store {bucket} --to {home}/store")
    shell.run(f"scrub --catalog {catalog} --store {home}/store --trust-store --read-all")
    shell.run(f"invert obs {IMAGE} --weight uniform -o again.fits")
    assert difference(shell, "again.fits", "invert.fits") < 1e-6
    assert int(open_catalog(catalog).get("format").value) == FORMAT_VERSION


def test_a_user_finishes_an_ingest_and_the_store_is_whole(earlier):
    shell, _, made = earlier
    home, tiny = shell.folder / "home", Simulation("demo", 1, **TINY)
    with Client(token=made["token"], home=home) as ann:
        new = NewObservation(owner="ann", pointing=tiny.pointing, fingerprint="source")
        observation = ann.open("unfinished", new)
        for index in range(1, tiny.chunk_count):
            ann.put_chunk(observation, index, tiny.chunk(index))
        assert ann.seal(observation, tiny.chunk_count).state == "sealed"
    shell.run(f"scrub --read-all --catalog unix://{home}/catalog.sock --store {home}/store")


@pytest.mark.parametrize("command", ["observations", "up", "invert obs"])
def test_a_home_of_the_first_round_is_refused_untouched(tmp_path, command):
    catalog = open_catalog(f"sqlite://{tmp_path}/catalog.sqlite")
    record = json.dumps({"name": "obs", "id": "1", "owner": "ann", "state": "sealed"}).encode()
    catalog.commit({}, {"observations/obs": record, "store": b"", "nodes/node0": b"{}"})
    before = catalog.scan("")
    refusal = Shell(tmp_path, tmp_path).refusal(command)
    assert "earlier version" in refusal and "delete" not in refusal
    assert catalog.scan("") == before and not (tmp_path / "store").exists()


def test_a_later_format_is_refused(tmp_path):
    catalog = open_catalog(f"sqlite://{tmp_path}/catalog")
    open_cluster_store(str(tmp_path / "store"), catalog).check()
    assert int(catalog.get("format").value) == FORMAT_VERSION
    catalog.commit({}, {"format": str(FORMAT_VERSION + 1).encode()})
    with pytest.raises(BadInputError, match="later version"):
        require_known_format(catalog)
