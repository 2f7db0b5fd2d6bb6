"""Solving for gains and applying them on a real cluster, with faults."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np
import pytest
import xarray
from astropy.io import fits
from astropy.wcs import WCS
from matplotlib.image import imread

from skyfacet import reference
from skyfacet.client import Calibration, Client, Refinement, RunOptions, Weighting
from skyfacet.client.models import Model
from skyfacet.data.selection import Selection
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.operations.solve import Solver
from skyfacet.science.calibration import GainSolveSetup
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import write_tile
from skyfacet.state.records import SimulationSpec, encode
from skyfacet.state.runs import Runs
from skyfacet.workflows import Calibrate, new_submission
from skyfacet.workflows.base import RunDocuments
from tests.support.clusters import (
    LocalCluster,
    kill_coordinator_and_facet_workers,
    local_cluster,
    saved_in,
    wait_for,
)
from tests.support.commands import Shell
from tests.support.gains import (
    ERRORS,
    deviations,
    gains_by_africanus,
    phases_by_africanus,
    referred,
)
from tests.support.plans import observe, plan_of, simulation_of
from tests.support.weighted import true_products

POINTS = {"antennas": 30, "dumps": 8, "size": 256, "extended": 0} | ERRORS
RECIPES = {
    "sky": SimulationSpec("cored", 4, POINTS | {"channels": 64}),
    "narrow": SimulationSpec("standin", 5, POINTS | {"channels": 1, "antennas": 20, "noise": 0.5}),
    "rippled": SimulationSpec(
        "standin", 6, POINTS | {"channels": 6, "noise": 0, "bandpass_phase": 40}
    ),
}
LONG = SimulationSpec("standin", 2, POINTS | {"channels": 320, "dumps": 24, "size": 512})
SKY, NARROW, RIPPLED = map(simulation_of, RECIPES.values())
EVERYWHERE = slice(None), slice(None)
NINE = RunOptions(facets=9)
ABSOLUTE = Calibration("amplitude", normalise=False)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with local_cluster(tmp_path_factory.mktemp("gains")) as up:
        with Client(home=up.home) as client:
            for name, recipe in RECIPES.items():
                client.simulate(recipe.preset, name, seed=recipe.seed, options=recipe.options)
        yield up


def solved(client: Client, name: str, calibration: Calibration, scale: float = 1, **more) -> str:
    """Against the true sky, times `scale`."""
    simulation = simulation_of(RECIPES[name])
    model = Model(simulation.image, lambda y, x: scale * simulation.model(y, x))
    id = client.wait(client.solve(name, model, calibration, NINE, **more).id).id
    assert client.verify(id) == []
    return id


def test_gains_agree_with_the_injected_ones_within_the_noise(client: Client) -> None:
    gains = client.gains(solved(client, "sky", replace(ABSOLUTE, bands=3, reference="A0011")))
    assert gains.gain.dims == ("time", "frequency", "antenna") and gains.gain.shape == (8, 3, 30)
    assert not gains.flag.any() and gains.snr.min() > 10
    assert abs(np.angle(gains.gain.sel(antenna="A0011"))).max() < 1e-7
    found = deviations(gains.gain.values, SKY.gains()[:, :3], gains.snr.values)
    assert np.sqrt(np.mean(abs(found) ** 2) / 2) == pytest.approx(1, rel=0.15)
    assert abs(found).max() < 5


def test_each_band_gets_its_own_gains(client: Client) -> None:
    gains = client.gains(solved(client, "rippled", replace(ABSOLUTE, bands=6)))
    np.testing.assert_allclose(gains.gain, referred(RIPPLED.gains()), atol=2e-6)
    np.testing.assert_array_equal(gains.frequency, RIPPLED.frequencies)


def test_gains_of_a_selection_correct_its_sub_bands_and_nothing_else(client: Client) -> None:
    selection = Selection(channels=(1, 5), dumps=(2, 7))
    id = solved(client, "rippled", replace(ABSOLUTE, bands=4), selection=selection)
    np.testing.assert_allclose(
        client.gains(id).gain, referred(RIPPLED.gains())[2:7, 1:5], atol=2e-6
    )
    model = Model(RIPPLED.image, RIPPLED.model)
    run = client.invert(
        "rippled", RIPPLED.image, selection=selection, channels_out=2, subtract=model, gains=id
    )
    products = client.wait(run.id).products
    assert len(products) == 3
    assert max(abs(client.image(run.id, product)).max() for product in products) < 1e-6
    for wider in (replace(selection, channels=(0, 5)), replace(selection, dumps=(2, 8))):
        with pytest.raises(BadInputError, match=rf"do not cover.*export {id} --gains"):
            client.invert("rippled", RIPPLED.image, selection=wider, gains=id)


def test_phases_agree_with_an_independent_solver(client: Client) -> None:
    gains = client.gains(solved(client, "narrow", Calibration(min_snr=0))).gain[:, 0]
    assert abs(gains - referred(NARROW.gains()[:, 0])).max() > 0.1  # the noise matters
    np.testing.assert_allclose(gains, referred(phases_by_africanus(NARROW)), atol=1e-6)


def test_amplitudes_agree_with_an_independent_fit(client: Client) -> None:
    gains = client.gains(solved(client, "narrow", replace(ABSOLUTE, min_snr=0))).gain[:, 0]
    assert abs(abs(gains) - abs(NARROW.gains()[:, 0])).max() > 0.05
    np.testing.assert_allclose(gains, referred(gains_by_africanus(NARROW)), atol=2e-6)


def test_a_model_that_lacks_flux_does_not_move_the_flux_scale(client: Client) -> None:
    whole = client.gains(solved(client, "sky", ABSOLUTE)).gain.values
    id = solved(client, "sky", Calibration("amplitude"), scale=0.25)
    mean = np.exp(np.log(abs(whole)).mean())
    assert client.gains_info(id).summary.mean_amplitude == pytest.approx(2 * mean)
    np.testing.assert_allclose(client.gains(id).gain, whole / mean, rtol=1e-6)


@pytest.mark.parametrize("weighting", [Weighting(), Weighting("briggs", 0.0)])
def test_corrected_images_match_the_reference(client, runs, weighting) -> None:
    calibration = Calibration("amplitude", seconds=3600, bands=2, min_snr=0)
    weakest_quarter = float(client.gains(solved(client, "sky", calibration)).snr.quantile(0.25))
    id = solved(client, "sky", replace(calibration, min_snr=weakest_quarter))
    gains = client.gains(id)
    assert 0.02 < (gains.flag > 0).mean() < 0.7
    run = client.invert("sky", SKY.image, NINE, weighting=weighting, psf=True, gains=id).id
    client.wait(run)
    assert client.verify(run) == []
    for product, true in true_products(SKY, weighting, gains=gains).items():
        assert reference.error(client.image(run, product), true) <= 1e-6


def test_one_pass_corrects_subtracts_images_and_solves_again(client, runs) -> None:
    first, alone = solved(client, "sky", Calibration()), solved(client, "sky", ABSOLUTE, 0.5)
    fused = solved(client, "sky", ABSOLUTE, 0.5, residual=True, gains=first)
    np.testing.assert_allclose(client.gains(fused).gain, client.gains(alone).gain, rtol=1e-6)
    true = true_products(SKY, Weighting(), SKY.model(*EVERYWHERE) / 2, client.gains(first))
    assert reference.error(client.image(fused), true["image"]) <= 1e-6
    for run in map(runs.get, (alone, fused)):
        (step,), plan = run.steps, runs.plan(run)
        assert 0 < step.statistics["gridder_peak_bytes"] <= plan.gridder_bytes
        assert 0 < step.statistics["facet_worker_peak_bytes"] <= plan.facet_worker_bytes


def test_gains_that_cannot_serve_are_refused(client: Client) -> None:
    with pytest.raises(NotFoundError, match="has no gains"):
        client.invert("sky", SKY.image, gains=client.wait(client.invert("sky", SKY.image).id).id)
    flagged = solved(client, "sky", Calibration(min_snr=1e6))
    with pytest.raises(BadInputError, match="Every gain"):
        client.invert("sky", SKY.image, gains=flagged)
    with pytest.raises(BadInputError, match="not for the antennas"):
        client.invert("narrow", NARROW.image, gains=flagged)


def test_gains_cannot_be_deleted_while_a_run_needs_them(client: Client, runs: Runs) -> None:
    id = solved(client, "sky", Calibration())
    submit_long(runs, "needs", "image", Calibration(), runs.get(id).step.manifest)
    client.pause("needs")
    with pytest.raises(ConflictError):
        client.delete_run(id)
    client.cancel("needs")
    client.delete_run(id)


def test_the_commands_solve_export_and_correct(cluster, client, tmp_path) -> None:
    shell = Shell(cluster.home, tmp_path)
    options = " ".join(f"--set {name}={value}" for name, value in POINTS.items())
    printed = shell.run(
        f"simulate standin --name set --ms set.ms --model sky.fits --set channels=8 {options}"
    )
    id = shell.run("solve set --model sky.fits --mode amplitude --detach").strip()
    client.wait(id)
    shell.run(f"export {id} --gains gains.zarr --plot gains.png")
    gains = xarray.open_zarr(tmp_path / "gains.zarr", chunks=None)
    xarray.testing.assert_equal(gains, client.gains(id))
    assert gains.time.dt.year[0] == 2000 and gains.attrs["calibration"]["mode"] == "amplitude"
    assert imread(tmp_path / "gains.png").std() > 0.1

    shell.run(f"export {id} --gains gains.h5")
    assert_losoto_reads(tmp_path / "gains.h5", gains, client.observation("set").pointing)

    invert = printed.partition("To image it: skyfacet ")[2]
    shell.run(f"{invert} --gains {id} --subtract sky.fits -o residual.fits")
    noise = (8 * 8 * 435) ** -0.5
    assert fits.getdata(tmp_path / "residual.fits").std() == pytest.approx(noise, rel=0.1)
    assert "no antenna m000" in shell.refusal("solve set --model sky.fits --reference m000")


def test_a_solve_warns_if_it_flags_over_half_its_gains_and_fails_if_all(cluster, client, tmp_path):
    shell = Shell(cluster.home, tmp_path)
    options = " ".join(f"--set {name}={value}" for name, value in POINTS.items())
    shell.run(f"simulate standin --name weak --model sky.fits --set channels=2 {options}")

    def solve(min_snr: float) -> tuple[int, str]:
        command = shell.start(f"solve weak --model sky.fits --min-snr {min_snr} -o out.zarr")
        errors = command.communicate()[1]
        return command.returncode, errors

    status, errors = solve(1e9)
    assert status != 0 and "Every gain of run" in errors
    assert not (tmp_path / "out.zarr").exists()

    every = client.wait(shell.run("solve weak --model sky.fits --min-snr 0 --detach").strip())
    assert not every.warnings
    status, errors = solve(float(np.quantile(client.gains(every.id).snr, 0.75)))
    assert status == 0 and "the solve flagged 75% of its gains" in errors


def test_the_command_refines_a_chain_with_regions_and_an_invert_applies_it(
    cluster, client, tmp_path
):
    shell, errors = (
        Shell(cluster.home, tmp_path),
        {"delay": 0.3, "ripple": 0.05, "interference": 0.01},
    )
    options = POINTS | errors | {"channels": 32, "noise": 0.05}
    printed = shell.run(
        "simulate standin --name chain --model sky.fits "
        + " ".join(f"--set {name}={value}" for name, value in options.items())
    )
    with fits.open(tmp_path / "sky.fits") as (sky, *_):
        y, x = np.unravel_index(sky.data.argmax(), sky.data.shape[-2:])
        place = WCS(sky.header).celestial.pixel_to_world(x, y)
    (tmp_path / "a.reg").write_text(f'fk5\ncircle({place.ra.deg},{place.dec.deg},9") # text={{A}}')
    solve = "solve chain --model sky.fits --mode amplitude --no-normalise --regions a.reg --search"
    assert "--refine" in shell.refusal(solve)
    id = shell.run(f"{solve} --outliers 3.6 --refine 4 --facets 4 --detach").strip()
    client.wait(id)
    assert client.verify(id) == []
    [direction] = client.gain_table(id).directions
    assert (direction.name, direction.patches) == ("A", ((y, x),))
    assert client.gains(id).gain.shape == (8, 32, 30)
    plain, fuller = (client._request("GET", f"/runs/{id}/gains/0{q}") for q in ("", "?levels=true"))
    records = np.frombuffer(fuller.content, np.uint8).reshape(8 * 30, -1)
    assert plain.content == records[:, :-8].tobytes()  # as programs read them before the levels

    model = Model.from_fits(tmp_path / "sky.fits")
    last = client.solve("chain", model, gains=id, residual=True, outliers=3.6).id
    client.wait(last)
    assert client.image(last).std() == pytest.approx(0.05 * (32 * 8 * 435) ** -0.5, rel=0.1)
    invert = printed.partition("To image it: skyfacet ")[2]
    shell.run(f"{invert} --gains {id} --subtract sky.fits -o residual.fits")
    assert 2 < fits.getdata(tmp_path / "residual.fits").std() / client.image(last).std() < 20


def assert_losoto_reads(path, gains, pointing) -> None:
    from losoto.h5parm import h5parm

    file = h5parm(str(path))
    try:
        solutions = file.getSolset("sol000")
        tables = [solutions.getSoltab(name) for name in ("amplitude000", "phase000")]
        assert [each.getType() for each in tables] == ["amplitude", "phase"]
        (amplitudes, _), (phases, axes) = (each.getValues() for each in tables)
        assert list(axes) == ["time", "freq", "ant", "dir"]
        np.testing.assert_allclose(
            (amplitudes * np.exp(1j * phases))[..., 0], gains.gain, rtol=1e-7
        )
        weights = tables[1].getValues(retAxesVals=False, weight=True)
        np.testing.assert_array_equal(weights[..., 0], gains.flag == 0)
        assert list(axes["ant"]) == list(solutions.getAnt()) == list(gains.antenna)
        np.testing.assert_array_equal(axes["freq"], gains.frequency)
        assert 0 <= axes["time"][0] - pointing.start < np.diff(axes["time"]).min()
        np.testing.assert_allclose(solutions.getSou()["POINTING"], pointing.direction, rtol=1e-6)
    finally:
        file.close()


def submit_long(runs, id: str, kind: str, calibration: Calibration, gains=None, refinement=None):
    """Straight to the catalog, with a unit for each chunk. The model lacks some flux."""
    simulation, observation = simulation_of(LONG), observe(runs.catalog, runs.store, LONG)
    tile = write_tile(runs.store, "models", simulation.model(*EVERYWHERE) / 2, 512, "float32")
    model = StoredImage(simulation.image, observation.pointing, 512, "float32", (tile,))
    solving = GainSolveSetup.of(calibration, [simulation.contents])
    documents = RunDocuments(id)
    workflow = Calibrate(
        data=documents.dataset(observation, plan_of(LONG)),
        model=documents.image("model", model),
        solvers=(Solver(documents.add("solve", encode(solving)), 0, refinement=refinement),),
        residual=kind == "image",
        gains=gains and documents.result(gains),
    )
    fields = {"owner": "me", "kind": "solve", "observation": observation}
    runs.submit(new_submission(workflow, documents, checkpoint_seconds=0.05, **fields))


@pytest.mark.parametrize(
    ("kind", "calibration"),
    [("solve", replace(ABSOLUTE, bands=3, seconds=1e6)), ("image", replace(ABSOLUTE, bands=2))],
    ids=["alone, with an empty shard", "fused"],
)
def test_kills_change_no_gain(cluster, client, runs, kind, calibration) -> None:
    calibration, calm = replace(calibration, min_snr=0), f"{kind}-calm"
    submit_long(runs, calm, kind, calibration)
    client.wait(calm, timeout=400)

    def kill(*roles: str) -> None:
        for role in roles:
            cluster.process(cluster.leader().node, role).kill()

    for name, fault, restored, adopted in (
        ("workers", lambda: kill("gridder", "facet_worker"), 2, 0),
        ("coordinator", lambda: kill("coordinator"), 4, 4),
        ("both", lambda: kill_coordinator_and_facet_workers(cluster), 4, 0),
    ):
        id = f"{kind}-{name}"
        cluster.holds.hold(id)
        submit_long(runs, id, kind, calibration)
        saved_in(runs, id, "image" if kind == "image" else "gains", [])
        fault()
        cluster.holds.release(id)
        counts = client.wait(id, timeout=400).statistics
        assert (counts["facets_restored"], counts["facets_adopted"]) == (restored, adopted)
        wait_for(lambda: id not in runs.unswept(), "the sweep")  # noqa: B023
        assert client.verify(id) == []
        gains = client.gains(id)
        assert not gains.flag.all()
        xarray.testing.assert_allclose(gains, client.gains(calm), rtol=2e-7, atol=1e-7)
        if kind == "image":
            assert reference.error(client.image(id), client.image(calm)) <= 2e-7


def test_kills_change_no_chain(cluster, client, runs) -> None:
    refinement = Refinement(directions=2, search=True)
    submit_long(runs, "chain-calm", "image", ABSOLUTE, refinement=refinement)
    client.wait("chain-calm", timeout=400)
    cluster.holds.hold("chain")
    submit_long(runs, "chain", "image", ABSOLUTE, refinement=refinement)
    saved_in(runs, "chain", "image", [])
    kill_coordinator_and_facet_workers(cluster)
    cluster.holds.release("chain")
    counts = client.wait("chain", timeout=400).statistics
    assert (counts["facets_restored"], counts["facets_adopted"]) == (4, 0)
    wait_for(lambda: "chain" not in runs.unswept(), "the sweep")
    assert client.verify("chain") == []
    xarray.testing.assert_allclose(client.gains("chain"), client.gains("chain-calm"), 2e-7, 1e-7)
    found, calm = (client.gain_table(each).directions for each in ("chain", "chain-calm"))
    assert found == calm and found
