"""A name is never trusted in place of a file, or of the observation that a run read."""

import shutil
from dataclasses import replace
from itertools import product
from unittest import mock

import numpy as np
import pytest
from astropy.io import fits

from skyfacet.api.schemas import RunObservation
from skyfacet.cli import files
from skyfacet.client import Client, apart
from skyfacet.client.ingest import sources
from skyfacet.client.primary_beam import beam_named
from skyfacet.data.selection import Selection
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.formats.ms import MeasurementSet, swap, write_corrected_column, write_simulation
from skyfacet.reporting.views import run_status
from skyfacet.simulate import Simulation
from skyfacet.state.runs import Runs
from tests.formats.test_ms_corrected import correction
from tests.support.clusters import embedded_engine
from tests.support.commands import Shell
from tests.support.measurement_sets import Setup, build, edit
from tests.support.service import TOKEN, running_service

SIZES = {"antennas": 12, "channels": 4, "dumps": 6, "size": 64}
IMAGE = ImageGeometry(64, 1e-5)


@pytest.fixture
def service(tmp_path, monkeypatch):
    with running_service(tmp_path) as running:
        running.add_node()
        monkeypatch.chdir(tmp_path)
        monkeypatch.setenv("SKYFACET_URL", running.url)
        monkeypatch.setenv("SKYFACET_TOKEN", TOKEN)
        yield running


def name_of(argument):
    [name] = files.observation_names([argument], None, None)
    return name


def other_set(path):
    return build(path, [Setup(np.linspace(2e9, 2.1e9, 4))])


def test_a_file_wins_over_an_observation_of_its_name(service, tmp_path):
    ann = service.user("ann")
    ann.ingest(other_set(tmp_path / "hers.ms"), "obs.ms")
    assert name_of("obs.ms") == "obs.ms"
    build(tmp_path / "obs.ms")
    assert service.client.observation(name_of("obs.ms")).owner != "ann"
    (tmp_path / "plain").mkdir()
    assert name_of("plain") == "plain"


def test_a_branch_takes_its_parents_observation_for_a_set_that_still_has_its_samples(
    service, tmp_path, monkeypatch
):
    monkeypatch.setattr(sources, "fingerprint_of", lambda _: "same")  # as it may be in a large set
    path = build(tmp_path / "obs.ms", blemished=False)
    first = name_of("obs.ms")
    write_corrected_column(path, correction(path, 2))
    assert files.observation_names(["obs.ms"], None, None, preferred=[first]) == [first]
    assert len(service.client.observations()) == 1
    with edit(path) as main:
        main.putcol("DATA", 2 * main.getcol("DATA"))
    assert files.observation_names(["obs.ms"], None, None, preferred=[first]) != [first]


@pytest.mark.parametrize(
    ("selection", "hertz", "seconds", "count"),
    [
        (Selection(), 2e3, 1e5, 1),
        (Selection(windows=(0,)), 0, 1e5, 1),
        (Selection(windows=(0,)), 2e3, 1e5, 2),
        (Selection(windows=(1,), dumps=(1, 3)), 0, 1e5, 2),
        (Selection(dumps=(1, 3)), 5e7, 0, 1),
        (Selection(dumps=(0, 10**4)), 0, 1e5, 1),
    ],
)
def test_a_job_counts_windows_and_dumps_in_each_of_its_files(
    service, tmp_path, selection, hertz, seconds, count
):
    def selected(names):
        samples = set()
        for contents in map(service.client.contents, names):
            first, last = selection.times_of(contents)
            dumps = [each for each in contents.dumps if first <= each <= last]
            samples.update(product(dumps, selection.channels_of(contents)))
        return samples

    for night in (0, 1):
        bands = [Setup(np.linspace(low, low + 1e7, 4) + night * hertz) for low in (1e9, 2e9)]
        with edit(build(tmp_path / f"{night}.ms", bands)) as main:
            main.putcol("TIME", main.getcol("TIME") + night * seconds)
    names = files.observation_names(["0.ms", "1.ms"], None, None, selection=selection)
    assert len(names) == count
    if selection:
        assert selected(names) == selected([name_of("0.ms"), name_of("1.ms")])


def test_a_made_up_name_that_holds_other_data_is_passed_over(service, tmp_path):
    build(tmp_path / "obs.ms")
    first = service.client.observation(name_of("obs.ms"))
    service.client.delete_observation(first)
    service.user("ann").ingest(other_set(tmp_path / "hers.ms"), first.name)
    second = service.client.observation(name_of("obs.ms"))
    assert (second.owner, second.fingerprint) == (first.owner, first.fingerprint)
    assert name_of("obs.ms") == second.name


def test_a_job_uses_the_ingest_that_another_has_just_sealed(service, tmp_path, monkeypatch):
    build(tmp_path / "obs.ms")
    ingest = Client.ingest

    def second(*arguments, **keywords):
        ingest(*arguments, **keywords)
        return ingest(*arguments, **keywords)

    monkeypatch.setattr(Client, "ingest", second)
    assert service.client.observation(name_of("obs.ms")).state == "sealed"


def test_stokes_q_of_several_senders_is_not_taken_for_that_of_later_data(service, tmp_path):
    client = service.client

    def ingest(night, stokes):
        for sender in range(2):
            band = Setup(np.linspace(1e9, 1.01e9, 4) + 1e8 * sender)
            path = build(tmp_path / f"{night}-{sender}.ms", [band], rows=60 + night)
            client.ingest(MeasurementSet(path, stokes=stokes), "obs", sender=(sender, 2))

    ingest(0, "IQ")
    assert len(client.find("obs", "IQ")) == 2
    client.delete_observation(client.observation("obs"))
    ingest(1, "I")
    for stokes in ("IQ", "Q"):
        with pytest.raises(ConflictError, match="another owner or source"):
            client.find("obs", stokes)


@pytest.mark.parametrize("dish_was_noted", [True, False])
def test_a_run_keeps_its_observation_when_the_name_is_used_again(service, dish_was_noted):
    client = service.client
    client.simulate("faint", "obs", options=SIZES | {"dish": 13.5})
    run = Runs(service.catalog, service.store).get(client.invert("obs", IMAGE).id)
    read = run_status(run if dish_was_noted else replace(run, dishes={})).observations
    assert beam_named(client, read, "auto")[0] == "airy:13.5m"
    client.cancel(run.id)
    client.delete_observation(client.observation("obs"))
    client.simulate("faint", "obs", options=SIZES | {"dish": 25})
    found = beam_named(client, read, "auto")
    assert (found and found[0]) == ("airy:13.5m" if dish_was_noted else None)
    pinned = client.pinned(read)
    for fetch in (pinned.observation, pinned.contents, lambda name: pinned.chunk(name, 0)):
        with pytest.raises(NotFoundError, match="other data now have its name"):
            fetch("obs")
    client.delete_observation(client.observation("obs"))
    again = client.simulate("faint", "obs", options=SIZES | {"dish": 13.5})
    assert client.pinned(read).observation("obs") == again


def test_edited_files_are_not_taken_for_those_that_a_run_read(service, tmp_path, monkeypatch):
    monkeypatch.setattr("skyfacet.formats.survey.PROBE_SAMPLES", 1)  # as if the file were large
    client, path = service.client, tmp_path / "a.ms"
    write_simulation(Simulation("demo", 1, antennas=10, channels=4, dumps=6, size=64), path)
    read = [RunObservation.model_validate(first := client.ingest(path, "obs"))]
    client.delete_observation(first)
    assert client.ingest(path, "obs") == client.pinned(read).observation("obs")
    client.delete_observation(client.observation("obs"))
    with edit(path) as main:
        main.putcell("DATA", 1, main.getcell("DATA", 1) + 1)
    assert client.ingest(path, "obs").fingerprint == first.fingerprint
    with pytest.raises(NotFoundError, match="other data now have its name"):
        client.pinned(read).observation("obs")


def test_observations_with_different_dishes_have_no_one_beam(service):
    client = service.client
    for seed, dish in enumerate((13.5, 25)):
        client.simulate("faint", f"obs{seed}", seed=seed, options=SIZES | {"dish": dish})
    read = client.invert(["obs0", "obs1"], IMAGE).observations
    assert beam_named(client, read, "auto") is None
    assert beam_named(client, read, "airy:18m")[0] == "airy:18m"
    with pytest.raises(BadInputError, match="different pointings, dishes or receivers"):
        beam_named(client, read, "airy")


def test_two_fields_of_a_set_are_cleaned_together_and_both_corrected(tmp_path):
    simulation = Simulation("faint", 1, **SIZES)
    write_simulation(simulation, path := tmp_path / "obs.ms")
    with edit(path, "FIELD") as fields:
        fields.copyrows(fields, nrow=1)
    with edit(path) as main:
        second = main.getcol("TIME") > np.median(main.getcol("TIME"))
        main.putcol("FIELD_ID", second.astype(np.int32))
        data = main.getcol("DATA")
    shell, image = Shell(tmp_path / "home", tmp_path), simulation.image
    with (
        embedded_engine(tmp_path / "home"),
        Client(home=tmp_path / "home") as client,
    ):
        for field in range(2):
            client.ingest(MeasurementSet(path, field=field), f"part{field}")
        pixels = f"--size {image.size} --scale {image.pixel!r}rad"
        shell.run(f"invert part0 part1 {pixels} --niter 20 --nmiter 1 -o sky.fits")
        assert fits.getdata(tmp_path / "sky-pb.fits").any()
        [run] = client.runs()
        assert "leave out --product" in shell.refusal(
            f"export {run.id} --to-ms obs.ms --residual --product gains-7"
        )
        moved = shutil.copytree(path, tmp_path / "moved.ms")
        with edit(moved, "FIELD") as fields:
            fields.putcell("PHASE_DIR", 1, fields.getcell("PHASE_DIR", 1) + 1e-3)
        with pytest.raises(BadInputError, match="than the observation"):
            client.export_corrected(run.id, moved, "RESIDUAL_DATA", residual=True)
        altered = shutil.copytree(path, tmp_path / "altered.ms")
        with edit(altered) as main:
            main.putcell("DATA", main.nrows() - 2, data[-2] + 1)
        with pytest.raises(BadInputError, match="does not hold the visibilities"):
            client.export_corrected(run.id, altered, "RESIDUAL_DATA", residual=True)
        with edit(altered) as main:
            assert "RESIDUAL_DATA" not in main.colnames()
        in_this_process = mock.patch.object(apart._MAY_END, "is_set", return_value=True)
        with in_this_process, mock.patch.object(swap, "_commit", wraps=swap._commit) as commit:
            client.export_corrected(run.id, [path, path], "RESIDUAL_DATA", residual=True)
        assert commit.call_count == 1
    with edit(path) as main:
        changed = (main.getcol("RESIDUAL_DATA") != data).any(axis=(1, 2))
    assert changed[second].all()
    assert changed[~second].all()


def test_an_observation_of_sigma_is_not_taken_for_one_of_weight(service, tmp_path, monkeypatch):
    """An earlier version gave both one name, and a large file may give both one fingerprint."""
    monkeypatch.setattr(sources, "fingerprint_of", lambda _: "same")
    monkeypatch.setattr(sources, "version_of", lambda _: "same")
    write_simulation(Simulation("faint", 1, **SIZES), tmp_path / "obs.ms")
    [first] = files.observation_names(["obs.ms"], None, None, weights="SIGMA")
    assert files.observation_names(["obs.ms"], None, None, weights="SIGMA") == [first]
    assert files.observation_names(["obs.ms"], None, None, preferred=[first]) != [first]
