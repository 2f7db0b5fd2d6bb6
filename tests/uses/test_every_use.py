"""Every kind of run, given to every user of one by its id and by its exported files.

Each pair is right by a direct sum, or is refused in one sentence before any work. A new kind of
run, input of a job or option of `export` fails here until it is in the table.
"""

import shutil
from typing import get_args

import numpy as np
import pytest

from skyfacet.client import Selection
from skyfacet.client.cycles import parent_named
from skyfacet.client.models import Model
from skyfacet.data.run_inputs import INPUT_FIELDS, named_inputs
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.formats.ms import write_simulation
from skyfacet.science.calibration.selfcal import default_cycles
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.backends import open_store
from skyfacet.state.records import RunKind
from tests.support.clusters import wait_for
from tests.support.jobs import COMMAND, cluster_for_commands
from tests.support.measurement_sets import edit
from tests.uses.truth import CENTRE, IMAGE, SIMULATION, SKY, Case, Kind, command
from tests.uses.users import USERS, invert, selfcal

BRIGHT = np.where(SKY.max() / 2 < SKY, SKY, 0)
CLEANING = Cleaning(niter=30, nmiter=1)
BANDS, TIMES, NORTH = ("0000-", "0001-"), ("t0000-", "t0001-"), 5.5 * IMAGE.pixel
RECTANGLE = ImageGeometry.rectangle(IMAGE.size, 40, IMAGE.pixel)


def given(pixels):
    return Model.from_array(pixels, IMAGE.pixel)


def done(client, status):
    return client.wait(status.id).id


def solved(client):
    return done(client, client.solve("obs", given(SKY)))


def cleaned(client, **asked):
    return invert(client, **{"cleaning": CLEANING} | asked)


def calibrated(client, cycles_done=0, **asked):
    return selfcal(client, cycles=default_cycles(1, cycles_done), cleaning=CLEANING, **asked)


def branched(client):
    parent = done(client, calibrated(client, model=given(SKY)))
    return calibrated(client, 1, parent=parent_named(client, parent))


def joined(client, **asked):
    run = done(client, invert(client, psf=True, **asked))
    return client.mosaic(run, size=IMAGE.size, primary_beam="none")


def following(client, **asked):
    """Submit a run while the set in the present folder has been declared, but not all sent."""
    name = f"arriving-{len(asked)}"
    assert client.ingest("obs.ms", name, shard=(0, 2)).state == "open"
    run = client.invert(name, IMAGE, follow=True, **asked)
    client.ingest("obs.ms", name)
    return run


BY_ID = "id mask-id images cut-out"  # as the mean of any sub-bands, in its first Stokes parameter
ONE_IMAGE = f"{BY_ID} mask-image"
ONE_CLEAN = f"{ONE_IMAGE} model mask-model mosaic residual"
KINDS = {
    "dirty": Kind(invert, ONE_IMAGE),
    "subtracted": Kind(
        lambda c: invert(c, subtract=given(BRIGHT), psf=True),
        f"{ONE_IMAGE} mosaic residual",
        BRIGHT,
    ),
    "cleaned": Kind(cleaned, f"{ONE_CLEAN} list", cleans=True),
    "continued": Kind(
        lambda c: cleaned(c, continue_from=given(BRIGHT)), f"{ONE_CLEAN} list", cleans=True
    ),
    "deep": Kind(
        lambda c: cleaned(c, continue_from=given(BRIGHT), gains=[solved(c)]),
        f"{ONE_IMAGE} model mask-model mosaic list",
        cleans=True,
    ),
    "subtracted and cleaned": Kind(
        lambda c: cleaned(c, subtract=given(BRIGHT), gains=solved(c)),
        f"{ONE_CLEAN} column",
        BRIGHT,
        cleans=True,
    ),
    "cleaned elsewhere": Kind(
        lambda c: cleaned(c, selection=Selection(centre=(CENTRE[0], CENTRE[1] + NORTH))),
        "images cut-out mosaic residual id:subtract id:dynspec_subtract model:subtract "
        "model:dynspec_subtract list:predict list:subtract list:dynspec_subtract list:solve",
        cleans=True,
        north=NORTH,
    ),
    "cleaned in Q": Kind(
        lambda c: cleaned(c, stokes="Q"),
        "images cut-out mosaic mask-image mask-model list",
        cleans=True,
        stokes="Q",
    ),
    "I and Q": Kind(lambda c: invert(c, stokes="IQ"), BY_ID, planes=("I-", "Q-")),
    "sub-bands": Kind(lambda c: invert(c, channels_out=2), BY_ID, planes=BANDS),
    "intervals": Kind(lambda c: invert(c, intervals_out=2), "images", planes=TIMES),
    "cleaned intervals": Kind(
        lambda c: cleaned(c, intervals_out=2), "images one-file", cleans=True, planes=TIMES
    ),
    "cube": Kind(
        lambda c: invert(c, channels_out=2, cube=True, subtract=given(BRIGHT)),
        "images one-file mosaic residual",
        BRIGHT,
        planes=BANDS,
    ),
    "cleaned cube": Kind(
        lambda c: cleaned(c, channels_out=2, gains=solved(c)),
        "series cube images one-file mosaic column",
        cleans=True,
        planes=BANDS,
    ),
    "fitted cube": Kind(
        lambda c: invert(c, channels_out=2, fit_order=0, subtract=given(BRIGHT)),
        "images",
        BRIGHT,
        planes=BANDS,
        is_fitted=True,
    ),
    "rectangle": Kind(
        lambda c: c.invert("obs", RECTANGLE, cleaning=CLEANING),
        f"{ONE_CLEAN} list",
        cleans=True,
        height=RECTANGLE.sides[0],
    ),
    "following": Kind(following, ONE_IMAGE),
    "following cube": Kind(
        lambda c: following(c, channels_out=2, cube=True, subtract=given(BRIGHT)),
        "images one-file mosaic residual",
        BRIGHT,
        planes=BANDS,
    ),
    "turned Q": Kind(
        lambda c: cleaned(c, stokes="Q", parang=True),
        "images cut-out mosaic mask-image mask-model list",
        cleans=True,
        stokes="Q",
        is_turned=True,
    ),
    "cube with a common beam": Kind(
        lambda c: invert(c, channels_out=2, common_beam=True),
        "images one-file mosaic",
        planes=BANDS,
        is_smoothed=True,
    ),
    "cube in another frame": Kind(
        lambda c: cleaned(c, channels_out=2, spectral_frame="lsrk", common_beam=True),
        "series cube images one-file mosaic",
        cleans=True,
        planes=BANDS,
        frame="LSRK",
    ),
    "predict": Kind(lambda c: c.predict("obs", given(SKY)), "column:plain", SKY),
    "solve": Kind(lambda c: c.solve("obs", given(SKY)), "gains column residual", SKY),
    "selfcal": Kind(
        lambda c: calibrated(c, model=given(SKY)),
        f"{ONE_CLEAN} list gains column branch",
        cleans=True,
    ),
    "branch": Kind(branched, f"{ONE_CLEAN} list gains column branch", cleans=True),
    "dynspec": Kind(
        lambda c: c.dynspec("obs", [CENTRE], subtract=given(SKY)), "images:fits residual", SKY
    ),
    "regroup": Kind(lambda c: c.regroup("obs", "copy"), ""),
    "mosaic": Kind(joined, "images cut-out mask-image"),
    "mosaic of cubes": Kind(
        lambda c: joined(c, channels_out=2, cube=True), "images one-file", planes=BANDS
    ),
}

BLIND = "status", "wait", "cancel", "pause", "resume", "prioritise", "plan", "copy", "simulate"
"""The commands that read no run's results, although they take an id or such an option."""

MODIFIERS = "--product --centre --primary-beam --pointing --scale-weights --peel --flag-outliers"
"""The options of `export` that only alter another one's output."""


@pytest.fixture(scope="module")
def place(tmp_path_factory):
    folder = tmp_path_factory.mktemp("every-use")
    write_simulation(SIMULATION, folder / "obs.ms")
    with edit(folder / "obs.ms") as main:
        data = main.getcol("DATA")
        data[..., 1:3] += 0.2 * data[..., :1]
        main.putcol("DATA", data * np.float32([1.3, 1, 1, 0.7]))
    with cluster_for_commands(folder) as (cluster, client):
        command("ingest", folder / "obs.ms", "--name", "obs", "--stokes", "IQU")
        with edit(later := shutil.copytree(folder / "obs.ms", folder / "later.ms")) as main:
            main.putcol("TIME", main.getcol("TIME") + 86164)
        command("ingest", later, "--name", "later")
        yield cluster, client, folder / "obs.ms"


def outcome_of(user, case):
    before = len(case.client.runs())
    try:
        found, wanted = user.use(case)
    except (BadInputError, ConflictError, NotFoundError) as refusal:
        assert "\n" not in str(refusal) and ": " in str(refusal)
        assert "cannot name an observation" not in str(refusal)  # which nobody had named
        assert len(case.client.runs()) == before, f"Too late: {refusal}"
        return f"refused: {refusal}"
    assert np.shape(found) == np.shape(wanted)
    error = np.abs(found - wanted).max() / max(np.abs(wanted).max(), SKY.max())
    limit = 1e-3 if case.kind.is_smoothed else 1e-5  # a smoothing by a pixel or so is not unique
    return "right" if error < limit else f"wrong by {error:.2g}"


@pytest.mark.parametrize("name", KINDS)
def test_each_user_takes_a_run_rightly_or_refuses_it(place, tmp_path, monkeypatch, name):
    monkeypatch.chdir(tmp_path)
    (cluster, client, original), kind = place, KINDS[name]
    path = shutil.copytree(original, tmp_path / "obs.ms")
    case, groups = Case(client, path, kind, done(client, kind.submit(client))), kind.users.split()
    outcomes = {each: outcome_of(user, case) for each, user in USERS.items()}

    groups += ["settings"] * (name != "deep")  # whose list of one night's gains no option gives
    is_whole = kind.planes == ("",) and kind.given is None
    groups += ["verdict"] * (kind.cleans and is_whole and kind.stokes == "I")
    groups += ["add-to"] * ("verdict" in groups and not kind.north)

    def wanted(user):
        return "right" if {user, user.partition(":")[0]} & {*groups} else "refused"

    assert {k: found for k, found in outcomes.items() if not found.startswith(wanted(k))} == {}
    check_deletion(open_store(str(cluster.home / "store")), case)


def check_deletion(store, case):
    """Every user is known to the guards on deletion, and is whole once the run has gone."""
    client = case.client
    users = {id: client.status(id).provenance.settings for id in case.made}
    users = {id: asked for id, asked in users.items() if case.run in str(asked)}
    assert all(case.run in named_inputs(each) for each in users.values())
    assert "is sound" in command("verify", case.run)
    command("delete", case.run)
    wait_for(lambda: not list(store.keys(f"runs/{case.run}/")), "the run's objects to go")
    with pytest.raises(NotFoundError):
        client.status(case.run)
    assert [problem for id in users for problem in client.verify(id)] == []


def test_the_table_has_every_kind_of_run():
    assert set(get_args(RunKind)) - {"invert"} <= set(KINDS)


def test_the_table_has_every_user_of_a_run():
    inputs = {*INPUT_FIELDS, "run", "origin", "applied", "add_to"}
    wanted = {
        f"{name} {each.opts[0]}"
        for name, own in COMMAND.commands.items()
        for each in own.params
        if name not in BLIND and (name == "export" or each.name in inputs)
    }
    covered = {each for user in USERS.values() for each in user.covers.split(", ")}
    covered |= {"selfcal --gains"}  # which takes files as `ingest` does
    covered |= {"verify run", "delete runs", "delete --model"}
    assert wanted == covered | {f"export {each}" for each in MODIFIERS.split()}
