"""Each standing benchmark at a tiny size: it checks its answers, and ends with its line of JSON."""

import json
import os
import subprocess
import sys
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import pytest

from benchmarks.checks import PROMISED_ERROR, SpotCheck, require_right
from benchmarks.exchange import point_in_each_facet, residual_blocks
from skyfacet import reference
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client
from skyfacet.client.address import LocalCluster
from skyfacet.client.ingest import simulation_of
from skyfacet.node.local import temporary_cluster
from tests.faults import sandbox
from tests.support.servers import REPOSITORY

SMALL_DAY = {"antennas": 40, "channels": 16, "dumps": 8, "size": 128, "sources": 8, "extended": 0}


def command_of(benchmark: str, flags: str, **data: float) -> list[str]:
    command = [sys.executable, "-m", f"benchmarks.{benchmark}", "--seed=1", *flags.split()]
    return command + [f"--set={name}={value}" for name, value in data.items()]


def figures_of(benchmark: str, flags: str, **data: float) -> dict:
    command = command_of(benchmark, flags, **data)
    return json.loads(subprocess.check_output(command, cwd=REPOSITORY).splitlines()[-1])


@pytest.fixture
def namespaces() -> None:
    if reason := sandbox.obstacle():
        pytest.skip(reason)


def test_the_calibrated_pass_has_every_part_and_is_right() -> None:
    data = {"size": 128, "channels": 48, "antennas": 130, "directions": 1, "w_depth": 1}
    found = figures_of("calibrated_pass", "--nodes=1 --cores-per-node=2", **data)
    assert 0 < found["error"] <= PROMISED_ERROR
    assert found["visibilities_per_second"] > 0 and 0 < found["gridders_busy"] <= 1
    assert found["directions"] == 8 and found["sub_bands"] > 1 and found["rejected_fraction"] > 0


def test_both_passes_of_the_exchange_are_right(namespaces: None) -> None:
    flags = "--cores-per-node=1 --facet-memory=1500MiB"
    found = figures_of("exchange", flags, size=1024, antennas=30, dumps=4)
    for own in (found["residual"], found["predict"]):
        assert 0 < own["error"] <= PROMISED_ERROR
        assert own["seconds"] > 0 and 0 < own["gridders_busy"] <= 1 and own["exchanged_gb"] > 0


def test_the_journey_meters_three_copies_of_a_push(namespaces: None) -> None:
    data = {"size": 256, "channels": 200, "dumps": 2, "w_depth": 1, "directions": 0.005}
    found = figures_of("journey", "--nodes=4 --cores-per-node=1", **data)
    assert 0 < found["error"] <= PROMISED_ERROR
    names = {"cpu_s_per_gb", "wire_bytes", "disk_bytes", "catalog_calls_per_gb"}
    assert names <= found["push"].keys() & found["fetch"].keys()
    stored = 12  # bytes, of a visibility and its weight
    assert found["push"]["wire_bytes"] > 1.9 * stored and found["push"]["disk_bytes"] > 3 * stored


def test_a_day_takes_each_observation_to_its_deletion(namespaces: None) -> None:
    flags = "--nodes=4 --cores-per-node=1 --at-once=1 --rounds=2 --facet-memory=2GiB"
    found = figures_of("day", flags + " --small-jobs-per-second=0.1", **SMALL_DAY)
    assert 0 < found["error"] <= PROMISED_ERROR and found["noise_over_thermal"] <= 1.2
    assert found["mb_per_second_per_core"] > 0 and found["upload_p99_seconds"] > 0
    assert found["observations"] == 2 and found["small_runs"] and len(found["store_peaks_gb"]) == 2


def test_two_senders_share_a_day_on_a_site_that_is_there_already(tmp_path: Path) -> None:
    records = [tmp_path / f"{number}.json" for number in range(2)]
    flags = "--at-once=2 --rounds=1 --small-jobs-per-second=0.1"
    with temporary_cluster(tmp_path / "home", nodes=1, cores_per_node=2):
        address = LocalCluster(tmp_path / "home")()
        site = os.environ | {"SKYFACET_URL": address.urls[0], "SKYFACET_TOKEN": address.token}
        commands = [
            command_of("day", f"{flags} --sender={number}/2 --record={record}", **SMALL_DAY)
            for number, record in enumerate(records)
        ]
        senders = [subprocess.Popen(each, cwd=REPOSITORY, env=site) for each in commands]
        try:
            assert [each.wait(600) for each in senders] == [0, 0]
        finally:
            for each in senders:
                each.kill()
        with Client(home=tmp_path / "home") as client:
            assert [each.name for each in client.observations()] == ["common"]
    judge = f"--judge {records[0]} {records[1]}"
    found = figures_of("day", judge)
    assert 0 < found["error"] <= PROMISED_ERROR and found["observations"] == 2
    spoilt = json.loads(records[1].read_text())
    spoilt["lanes"][0]["sums"][-1] *= 1.0001
    records[1].write_text(json.dumps(spoilt))
    refused = subprocess.run(command_of("day", judge), cwd=REPOSITORY, capture_output=True)
    assert refused.returncode and b"WRONG" in refused.stderr


def test_a_history_is_indexed_and_its_queue_then_moves(namespaces: None) -> None:
    found = figures_of(
        "history", "--runs=200 --observations=60 --queued=80 --repeats=1 --seconds=1"
    )
    assert found["ratios"].keys() == found["new"].keys() >= {"submit_seconds", "cores_at_rest"}
    assert found["long_queue"]["runs_per_second"] > 0


def test_small_runs_and_uploads_outlast_a_lost_leader_at_the_peak(namespaces: None) -> None:
    found = figures_of("peak_faults", "leader-killed --nodes=3 --seconds=10")["leader-killed"]
    assert found["uploads"] > 0 and found["runs_p99_seconds"] >= found["runs_median_seconds"]


def test_a_row_of_each_kind_beside_other_programs_is_right() -> None:
    rows = ["dirty", "joined", "cleaned-cube", "solve"]
    data = {"size": 128, "antennas": 24, "channels": 4, "dumps": 12}
    found = figures_of("beside_others", " ".join([*rows, "--cores-per-node=2"]), **data)
    assert list(found["times_as_fast"]) == rows and not found["wrong"]


def test_the_check_of_a_residual_sees_a_slightly_wrong_spectrum() -> None:
    options = {"size": 64, "antennas": 12, "channels": 20, "dumps": 2, "w_depth": 1}
    recipe = SimulationRecipe(preset="karoo", seed=1, options=options)
    simulation = simulation_of(recipe)
    model, pixel = point_in_each_facet(simulation, 1), simulation.image.pixel
    pixels = model.for_upload().read(slice(0, 64), slice(0, 64))
    chunks = map(simulation.chunk, range(simulation.chunk_count))
    data = [(e.sampling.uvw, e.sampling.frequencies, e.visibilities, e.weights) for e in chunks]
    left = reference.minus_model(data, pixels, pixel, hertz=model.hertz)
    image = [(0, 0, reference.invert_blocks(left, 64, pixel))]
    assert SpotCheck(recipe, 32, partial(residual_blocks, model)).error(image) < 1e-8
    wrong = replace(model, terms=model.terms * np.c_[[1, 1.001, 1]])
    with pytest.raises(SystemExit, match="WRONG"):
        require_right("it", SpotCheck(recipe, 32, partial(residual_blocks, wrong)).error(image))
