"""Jobs that are given a Measurement Set in place of an observation's name."""

import json
import re
from pathlib import Path

import numpy as np
import pytest
from astropy.io import fits
from casacore.tables import makecoldesc

from skyfacet import reference
from skyfacet.cli.files import observation_names
from skyfacet.client import Client
from skyfacet.client.ingest import open_files
from skyfacet.errors import ConflictError
from skyfacet.formats.ms import write_simulation
from tests.cli.test_main_job import IMAGE, SIMULATION, expected_image
from tests.support.clusters import embedded_engine
from tests.support.commands import Shell
from tests.support.measurement_sets import edit

OWN_FILE = {"TYPE": "StandardStMan", "NAME": "Corrected", "SPEC": {}}


def test_a_file_is_ingested_once_and_again_only_when_its_data_change(tmp_path):
    write_simulation(SIMULATION, tmp_path / "obs.ms")
    shell = Shell(tmp_path / "home", tmp_path)

    def observations() -> int:
        return len(json.loads(shell.run("observations --json")))

    def remarks(line: str) -> str:
        command = shell.start(line)
        _, errors = command.communicate()
        assert command.returncode == 0, errors
        return errors

    with embedded_engine(tmp_path / "home"):
        assert "must be even" in shell.refusal("invert obs.ms --size 65")
        assert "no Measurement Set at" in shell.refusal("invert other.ms")
        assert observations() == 0

        advice = re.search(
            "skyfacet (export (.*) -o IMAGE.fits)", remarks(f"invert obs.ms {IMAGE}")
        )
        shell.run(advice[1])
        image, header = fits.getdata(tmp_path / "IMAGE.fits", header=True)
        assert reference.error(image[0, 0], expected_image()) <= 1e-6
        assert header["OBJECT"] == "simulated"

        shell.run(f"predict ./obs.ms --model {advice[2]} --to-ms obs.ms")
        assert "ingested earlier" in remarks("suggest obs.ms")
        assert observations() == 1

        with edit(tmp_path / "obs.ms") as main:
            main.putcol("DATA", 2 * main.getcol("DATA"))
            main.addcols(makecoldesc("CORRECTED_DATA", main.getcoldesc("DATA")), OWN_FILE)
        assert "also CORRECTED_DATA" in remarks(f"invert obs.ms {IMAGE} -o twice.fits")
        twice = fits.getdata(tmp_path / "twice.fits")[0, 0]
        assert reference.error(twice, 2 * np.asarray(expected_image())) <= 1e-6
        assert observations() == 2


def test_a_file_is_ingested_again_once_its_feeds_or_antennas_have_been_corrected(
    tmp_path, monkeypatch
):
    write_simulation(SIMULATION, path := tmp_path / "obs.ms")
    monkeypatch.setenv("SKYFACET_HOME", str(home := tmp_path / "home"))
    with embedded_engine(home), Client(home=home) as client:
        client.ingest(open_files([path]), "named")
        names = [*observation_names([str(path)], None, None)]
        for name, column, change in ("FEED", "RECEPTOR_ANGLE", 1.5), ("ANTENNA", "POSITION", 50):
            with edit(path, name) as table:
                table.putcol(column, table.getcol(column) + change)
            names += observation_names([str(path)], None, None)
            with pytest.raises(ConflictError, match="feeds have changed"):
                client.ingest(open_files([path]), "named")
        assert len(set(names)) == 3 and client.contents(names[1]).feed_angle == 1.5
        assert observation_names([str(path)], None, None) == names[2:]


def test_a_file_is_ingested_again_once_its_intervals_have_been_corrected(tmp_path, monkeypatch):
    write_simulation(SIMULATION, path := tmp_path / "obs.ms")
    monkeypatch.setenv("SKYFACET_HOME", str(home := tmp_path / "home"))
    with edit(path) as main:  # since a write to a file that INTERVAL shares with TIME is noticed
        description = main.getcoldesc("INTERVAL")
        main.removecols("INTERVAL")
        main.addcols(makecoldesc("INTERVAL", description), OWN_FILE)
    found = []
    with embedded_engine(home), Client(home=home) as client:
        for seconds in 2.0, 8.0:
            with edit(path) as main:
                main.putcol("INTERVAL", np.full(main.nrows(), seconds))
            [name] = observation_names([str(path)], None, None)
            found.append(client.contents(name).interval)
        assert found == [2, 8] and observation_names([str(path)], None, None) == [name]
        client.ingest(path, "shared", shard=(0, 2))
        with edit(path) as main:
            main.putcol("INTERVAL", np.full(main.nrows(), 4.0))
        for shard in (1, 2), (0, 1):
            with pytest.raises(ConflictError, match="dumps' lengths"):
                client.ingest(path, "shared", shard=shard)


def test_a_job_on_a_file_sends_again_what_the_store_has_lost(tmp_path):
    write_simulation(SIMULATION, tmp_path / "obs.ms")
    shell, stored = Shell(tmp_path / "home", tmp_path), tmp_path / "home/store/observations"
    with embedded_engine(tmp_path / "home"):
        shell.run("suggest obs.ms")
    chunks = "*/chunks/**/*"
    for number, (lost, size) in enumerate(
        [(chunks, IMAGE), (chunks, ""), ("*/table/*", IMAGE), ("**/*", IMAGE)]
    ):
        for each in filter(Path.is_file, list(stored.glob(lost))):
            each.unlink()
        with embedded_engine(tmp_path / "home"):
            shell.run(f"invert obs.ms {size} -o {number}.fits")
        image = fits.getdata(tmp_path / f"{number}.fits")[0, 0]
        assert not size or reference.error(image, expected_image()) <= 1e-6


def test_one_new_flag_in_a_large_file_makes_it_another_version(tmp_path, monkeypatch):
    from skyfacet.formats import survey
    from skyfacet.formats.ms import MeasurementSet

    monkeypatch.setattr(survey, "PROBE_SAMPLES", 1)
    write_simulation(SIMULATION, tmp_path / "obs.ms")
    before = MeasurementSet(tmp_path / "obs.ms")
    version = before.version()
    with edit(tmp_path / "obs.ms") as main:
        main.putcell("FLAG", 1, ~main.getcell("FLAG", 1))
    after = MeasurementSet(tmp_path / "obs.ms")
    assert after.fingerprint == before.fingerprint
    assert after.version() != version
