"""What an earlier version stored is still usable, or is refused before anything is changed."""

import json
import shutil
import tarfile
from contextlib import ExitStack
from pathlib import Path

import pytest
from astropy.io import fits

from skyfacet import reference
from skyfacet.api.schemas import NewInvert, NewObservation
from skyfacet.client import Client
from skyfacet.errors import BadInputError
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_catalog
from skyfacet.state.identity import open_cluster_store
from skyfacet.state.versions import FORMAT_VERSION, require_known_format
from tests.state.earlier.make_home import TINY
from tests.support.clusters import local_cluster
from tests.support.commands import Shell

IMAGE = "--size 64 --scale 28.125asec"


def unpack(folder: Path) -> Shell:
    with tarfile.open(Path(__file__).with_name("earlier") / "30df955.tar.xz") as archive:
        archive.extractall(folder, filter="data")
    return Shell(folder / "home", folder)


@pytest.fixture(scope="module")
def earlier(tmp_path_factory):
    """A shell in the folder of 30df955, a client of a cluster there, and what was made."""
    shell = unpack(folder := tmp_path_factory.mktemp("earlier"))
    with ExitStack() as stack:
        stack.enter_context(local_cluster(folder / "home", nodes=1, cores_per_node=2))
        client = stack.enter_context(Client(home=folder / "home"))
        yield shell, client, json.loads((folder / "made.json").read_text())


def difference(shell: Shell, one: str, other: str) -> float:
    return reference.error(*(fits.getdata(shell.folder / name) for name in (one, other)))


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


@pytest.mark.parametrize("run", ["paused-invert", "paused-residual"])
def test_a_paused_pass_goes_on_from_its_checkpoints(earlier, run):
    client = earlier[1]
    before = client.status(run)
    assert 0 < before.progress < 1
    client.resume(run)
    client.submit(f"{run}-afresh", NewInvert(**before.provenance.settings))
    assert not client.wait(run).warnings
    afresh = client.image(client.wait(f"{run}-afresh").id)
    assert reference.error(client.image(run), afresh) < 1e-6


def test_self_calibrations_that_were_going_complete(earlier):
    _, client, made = earlier
    for run in ("paused-selfcal", made["runs"]["queued"]):
        client.resume(run)
        assert client.wait(run).state == "complete"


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
