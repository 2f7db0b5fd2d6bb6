"""A home of 748e812 is copied into the present format, and is never changed itself."""

import json
import shutil
import tarfile
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
import xarray
from astropy.io import fits
from casacore.tables import table

from skyfacet import reference
from skyfacet.client import Client
from skyfacet.errors import BadInputError, ConflictError, NotFoundError, UnavailableError
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.cluster.versions import require_known_format
from skyfacet.state.observations import Observations
from skyfacet.state.upkeep.scrub import scrub
from skyfacet.store.directory import DirectoryStore
from skyfacet.upgrades import conversion
from tests.state.earlier.make_first_home import IMAGE
from tests.support.clusters import local_cluster
from tests.support.commands import Shell


def unpack(folder: Path) -> Shell:
    with tarfile.open(Path(__file__).with_name("earlier") / "748e812.tar.xz") as archive:
        archive.extractall(folder, filter="data")
    return Shell(folder / "home", folder)


def contents(home: Path) -> tuple[object, ...]:
    files = {path: path.read_bytes() for path in (home / "store").rglob("*") if path.is_file()}
    return open_catalog(f"sqlite://{home}/catalog.sqlite").scan(""), files


def column(path: Path, name: str) -> np.ndarray:
    with table(str(path), ack=False) as opened:
        return opened.getcol(name)


@pytest.fixture(scope="module")
def converted(tmp_path_factory):
    """A shell and a client of the converted home, whose original has gone, and what was made."""
    shell = unpack(folder := tmp_path_factory.mktemp("converted"))
    before = contents(folder / "old-home")
    said = shell.run("site convert old-home")
    assert contents(folder / "old-home") == before
    shutil.rmtree(folder / "old-home")
    made = json.loads((folder / "made.json").read_text()) | {"said": said}
    with (
        local_cluster(shell.folder / "home", nodes=1, cores_per_node=2),
        Client(home=shell.folder / "home") as client,
    ):
        yield shell, client, made


@pytest.mark.parametrize(
    "name", ["invert", "bands", "selected", "clean", "selfcal", "of-gone", "of-streamed"]
)
def test_every_image_is_exported_as_it_was(converted, name):
    shell, _, made = converted
    run = made["runs"][name]
    assert run in shell.run("runs --all")
    for command in ("status", "verify", "settings"):
        shell.run(f"{command} {run}")
    shell.run(f"export {run} -o {name}.fits")
    before = sorted((shell.folder / "old").glob(f"{name}*.fits"))
    assert before
    for path in before:
        assert np.array_equal(fits.getdata(path), fits.getdata(shell.folder / path.name)), path


def test_the_page_can_show_every_run(converted):
    _, client, made = converted
    for name in made["runs"].keys() - {"streamed-predict"}:
        for view in ("outline", "coverage", "activity", "fits-header", "gains", "gains/phases"):
            with suppress(NotFoundError, ConflictError):  # it has no such result
                client.connection.request("GET", f"/runs/{made['runs'][name]}/{view}")


def test_an_observation_gives_the_same_image(converted):
    shell = converted[0]
    shell.run(f"invert obs {IMAGE} --weight uniform -o again.fits")
    images = (fits.getdata(shell.folder / name) for name in ("again.fits", "old/invert.fits"))
    assert reference.error(*images) < 2e-6  # each is within 1e-6 of the truth


def test_a_prediction_is_exported_as_it_was(converted):
    shell, _, made = converted
    shutil.copytree(shell.folder / "obs.ms", shell.folder / "predicted.ms")
    shell.run(f"verify {made['runs']['predict']}")
    shell.run(f"export {made['runs']['predict']} --to-ms predicted.ms")
    now, before = (column(shell.folder / d / "predicted.ms", "MODEL_DATA") for d in (".", "old"))
    assert np.array_equal(now, before)


@pytest.mark.parametrize("name", ["solve", "selfcal"])
def test_gains_are_exported_as_they_were_and_correct_the_data(converted, name):
    shell, _, made = converted
    run, folder = made["runs"][name], shell.folder
    shutil.copytree(folder / "obs.ms", folder / f"{name}.ms")
    shell.run(f"export {run} --gains {name}.zarr --to-ms {name}.ms --no-scale-weights")
    now, before = (xarray.open_zarr(folder / d / f"{name}.zarr").gain for d in (".", "old"))
    assert np.array_equal(now.values.ravel(), before.values.ravel())
    shell.run(f"invert obs {IMAGE} --gains {run} -o by-{name}.fits")
    shell.run(f"invert {name}.ms {IMAGE} --column CORRECTED_DATA -o of-{name}.fits")
    images = (fits.getdata(folder / f"{how}-{name}.fits") for how in ("by", "of"))
    assert reference.error(*images) < 2e-6


def test_users_keep_their_tokens_and_quotas(converted):
    shell, _, made = converted
    with Client(token=made["token"], home=shell.folder / "home") as ann:
        own = ann.users.me()
    assert (own.name, own.max_runs, own.max_bytes) == ("ann", 3, 10**9)


def test_what_cannot_go_on_says_so(converted):
    shell, client, made = converted
    runs, left = made["runs"], [line.split()[1] for line in made["said"].splitlines()[:-1]]
    assert left == ["observations/streamed", f"runs/{runs['streamed-predict']}"]
    paused = client.status(runs["paused"])
    assert paused.state == "failed" and "submit it again" in paused.error
    assert "another version" in shell.refusal(f"selfcal obs {IMAGE} --from {runs['selfcal']}:1")


class Conversion:
    """The conversion of an unpacked home, in this process."""

    def __init__(self, folder: Path) -> None:
        unpack(folder)
        self.old_store, self.store = folder / "old-home/store", folder / "store"
        self.old_catalog = open_catalog(f"sqlite://{folder}/old-home/catalog.sqlite")
        self.catalog, self.said = open_catalog(f"sqlite://{folder}/catalog"), list[str]()
        self.report = self.said.append

    def run(self, store: Path | None = None) -> int:
        places = self.old_catalog, str(self.old_store), self.catalog, str(store or self.store)
        return conversion.convert(*places, self.report)

    def require_whole(self) -> None:
        require_known_format(self.catalog)
        assert not scrub(self.catalog, open_store(self.store), True, print).damaged


@pytest.mark.parametrize("writes", [4, 9, 14, 60])
def test_a_conversion_that_is_cut_short_is_refused_by_nodes_and_continued(
    tmp_path, monkeypatch, writes
):
    job, put, left = Conversion(tmp_path), DirectoryStore.put, iter(range(writes))

    def failing_put(*arguments):
        if next(left, None) is None:
            raise UnavailableError("The store has gone.")
        put(*arguments)

    with monkeypatch.context() as patched, pytest.raises(UnavailableError):
        patched.setattr(DirectoryStore, "put", failing_put)
        job.run()
    with pytest.raises(BadInputError, match="partly converted"):
        require_known_format(job.catalog)
    assert job.run() == 0
    job.require_whole()
    assert len(job.catalog.versions("runs/")) == len(job.old_catalog.versions("runs/")) - 1


def test_a_damaged_observation_is_left_behind_and_the_rest_is_converted(tmp_path):
    job = Conversion(tmp_path)
    id = json.loads(job.old_catalog.get("observations/harmed").value)["id"]
    next((job.old_store / f"observations/{id}/chunks/0").iterdir()).write_bytes(b"spoilt")
    assert job.run() == 1 and "observations/harmed" in job.said[0]
    job.require_whole()
    names = [each.name for each in Observations(job.catalog, open_store(job.store)).all()]
    assert names == ["obs", "simulated"]


def test_what_a_later_version_added_to_the_home_is_named(tmp_path):
    job = Conversion(tmp_path)
    record = json.loads(job.old_catalog.get("observations/obs").value) | {"senders": 1}
    added = {"observations/later": json.dumps(record).encode(), "runs/torn": b"{"}
    job.old_catalog.commit({}, added)
    assert job.run() == 2
    assert [line.split()[1] for line in job.said[:2]] == list(added)


def test_a_copy_is_not_called_whole_if_the_old_cluster_added_to_the_original(tmp_path):
    job = Conversion(tmp_path)
    late = job.old_catalog.get("observations/harmed").value
    job.old_catalog.commit({}, {}, ["observations/harmed"])
    job.report = lambda _: job.old_catalog.commit({}, {"observations/harmed": late})
    with pytest.raises(ConflictError, match="still at work"):
        job.run()
    with pytest.raises(BadInputError, match="partly converted"):
        require_known_format(job.catalog)
    job.report = print
    assert job.run() == 0 and job.catalog.get("observations/harmed")
    job.require_whole()


def test_only_an_unused_catalog_and_store_are_converted_into(tmp_path):
    job = Conversion(tmp_path)
    before = contents(tmp_path / "old-home")
    with pytest.raises(BadInputError, match="never been used"):
        job.run(job.old_store)
    job.run()
    with pytest.raises(BadInputError, match="never been used"):
        job.run()
    job.catalog = job.old_catalog
    with pytest.raises(BadInputError, match="never been used"):
        job.run(tmp_path / "other")
    assert contents(tmp_path / "old-home") == before
