import json
from contextlib import suppress

import numpy as np
import pytest
import typer

from skyfacet.cli import app
from skyfacet.client.wording import date_text
from skyfacet.errors import NotFoundError
from skyfacet.formats.fits import write_image
from skyfacet.formats.ms import write_simulation
from skyfacet.formats.output import MODEL
from skyfacet.simulate import Simulation
from tests.support.commands import Shell
from tests.support.service import SIMULATION, SMALL, TOKEN, running_service

TIMES = " ".join(map(date_text, SIMULATION.contents.times))
SKY = f"--size 128 --scale {SIMULATION.image.pixel!r}rad"
RUNNING = "--priority low --checkpoint-seconds 2min --accuracy 1e-5 --facets 4"


@pytest.fixture(scope="module")
def place(tmp_path_factory):
    folder = tmp_path_factory.mktemp("settings")
    write_simulation(SIMULATION, folder / "obs.ms")
    write_simulation(Simulation("standin", 2, **SMALL), folder / "other.ms")
    pixels = np.ones((128, 128), np.float32)
    write_image(
        folder / "sky.fits", SIMULATION.image, SIMULATION.pointing, [(0, 0, pixels)], label=MODEL
    )
    with running_service(folder) as service:
        service.add_node()
        for name in ("obs", "other"):
            service.client.ingest(folder / f"{name}.ms", name)
        yield service.client, Shell(folder, folder, SKYFACET_URL=service.url, SKYFACET_TOKEN=TOKEN)


def submitted(place, line):
    client, shell = place
    run = shell.run(f"{line} --detach").strip()
    return run, client.status(run).provenance.settings


@pytest.mark.parametrize(
    "line",
    [
        "invert obs",
        "invert obs other --independent "
        "--size 64 --scale 1.3amin --weight briggs:-0.5 --taper 0.1deg --make-psf "
        "--min-uv 10m --max-uv 2klambda --spw 0 --channel-range 2 100 --freq-range 1.1GHz 1.3GHz "
        f"--interval 0 3 --time-range {TIMES} --channels-out 2 --stokes I {RUNNING}",
        "invert obs --niter 50 --nmiter 2 --gain 0.2 --mgain 0.5 --threshold 3mJy --auto-mask 4 "
        f"--auto-threshold 1 --multiscale --no-negative --mask sky.fits --continue sky.fits {SKY}",
        f"predict obs --model sky.fits {RUNNING}",
        "solve obs --model sky.fits --mode amplitude --seconds 90min --bands 2 --reference A0003 "
        "--min-snr 1 --min-baselines 3 --min-uv 0.05klambda --no-normalise --balanced",
        "solve obs --model sky.fits --refine 3 --directions 2 --search --outliers 4 "
        '--regions [{"name":"A","l":0.001,"m":0,"radius":0}]',
        "selfcal obs --cycles 4 --cycle 2:seconds=5min,auto_mask=none --bands 2 --min-uv 10m "
        f"--solve-min-uv 50 --multiscale --nmiter 2 --mask sky.fits {SKY} {RUNNING}",
    ],
    ids=["suggested", "invert", "clean", "predict", "solve", "chain", "selfcal"],
)
def test_a_run_s_settings_repeat_it(place, line):
    _, shell = place
    run, first = submitted(place, line)
    text = shell.run(f"settings {run}")
    (shell.folder / "THIS-FILE").write_text(text)
    assert submitted(place, text.splitlines()[1].removeprefix("# skyfacet "))[1] == first


@pytest.mark.parametrize("is_shifted", [False, True])
def test_saved_regions_stay_where_they_are_on_the_sky(place, is_shifted):
    shell, (east, north) = place[1], np.degrees(SIMULATION.pointing.direction)
    (shell.folder / "a.reg").write_text(f"fk5\ncircle({east + 0.1},{north - 0.05},0.01)\n")
    first, second = (f"--centre {east + by}deg {north + by}deg" for by in (-0.02, 0.07))
    run, _ = submitted(place, f"selfcal obs {SKY} --regions a.reg {first * is_shifted}")
    (shell.folder / "regions.toml").write_text(shell.run(f"settings {run}"))
    [found], [wanted] = (
        submitted(place, f"selfcal obs {given} {second}")[1]["regions"]
        for given in ("--settings regions.toml", f"{SKY} --regions a.reg")
    )
    assert found == pytest.approx(wanted, abs=1e-12)


def test_a_plan_takes_the_same_file(place):
    (place[1].folder / "plan.toml").write_text('size = 96\nscale = "1amin"\nfacets = 9')
    assert json.loads(place[1].run("plan obs --json --settings plan.toml"))["facets"] == 9


def test_flags_overrule_the_file(place):
    (place[1].folder / "a.toml").write_text('size = 64\nscale = "1amin"\nweight = "uniform"')
    _, sent = submitted(place, "invert obs --size 96 --settings a.toml")
    assert (sent["image"]["size"], sent["weighting"]["scheme"]) == (96, "uniform")


@pytest.mark.parametrize(
    "flags",
    [
        "--seconds 5min --min-snr 3 --no-multiscale --solve-min-uv 20 --gain 0.1",
        "--min-uv 10m --nmiter 3",
        "--cycle 2:seconds=1min,min_snr=7 --min-snr 5",
    ],
)
def test_flags_overrule_the_cycles_in_a_file(place, flags):
    earlier = "--min-snr 9 --gain 0.2"
    run, _ = submitted(place, f"selfcal obs {SKY} --bands 2 {earlier}")
    (place[1].folder / "b.toml").write_text(place[1].run(f"settings {run}"))
    left = [f"--{each}" for each in earlier.split("--")[1:] if f"--{each.split()[0]} " not in flags]
    _, wanted = submitted(place, f"selfcal obs {SKY} --bands 2 {' '.join(left)} {flags}")
    assert submitted(place, f"selfcal obs --settings b.toml {flags}")[1] == wanted


@pytest.mark.parametrize(
    ("text", "hint"),
    [
        ("channels_out = 2", "write channels-out"),
        ("settings = 'b.toml'", "no option"),
        ("[weight]\nrobust = 0", "table"),
        ("scale = 2.5asec", "not TOML"),
        ("scale = 2.5", "with a unit"),
        ("size = 64.5", "--size"),
        ("size = [64]", "--size"),
        ("scale = ['1amin']", "not an angle"),
        ("interval = 12", "--interval"),
    ],
)
def test_a_bad_file_gets_one_sentence(place, text, hint):
    (place[1].folder / "bad.toml").write_text(text)
    assert hint in place[1].refusal("invert obs --detach --settings bad.toml")


def test_a_file_with_a_byte_order_mark_is_read(place):
    (place[1].folder / "marked.toml").write_text('priority = "low"\r\n', "utf-8-sig")
    _, request = submitted(place, f"invert obs {SKY} --settings marked.toml")
    assert request["options"]["priority"] == "low"


def test_a_plan_takes_every_option_of_an_imaging_job_and_leaves_nothing_behind(place):
    commands = typer.main.get_command(app).commands
    plan, invert, selfcal = (
        {flag for each in commands[name].params for flag in each.opts + each.secondary_opts}
        for name in ("plan", "invert", "selfcal")
    )
    assert invert | selfcal <= plan

    client, shell = place
    before = len(client.runs()), len(client.models())
    flags = f"plan obs {SKY} --mask sky.fits -o planned.fits --json"
    short, long = (
        json.loads(shell.run(f"{flags} --continue sky.fits --niter 50 --nmiter {count}"))
        for count in (1, 5)
    )
    assert short["steps"] < long["steps"] and short["facets"]
    assert json.loads(shell.run(f"{flags} --selfcal --model sky.fits"))["sub_bands"]
    assert "other pixels" in shell.refusal(
        "plan obs --size 64 --scale 1amin --niter 5 --mask sky.fits"
    )
    assert (len(client.runs()), len(client.models())) == before
    assert not list(shell.folder.glob("planned*"))


@pytest.mark.parametrize(
    "line",
    [
        f"dynspec obs --sources places.txt --channel-range 2 9 --subtract sky.fits {RUNNING}",
        "regroup obs --name copy --no-shuffle",
    ],
    ids=["dynspec", "regroup"],
)
def test_the_settings_of_spectra_and_of_a_regrouping_repeat_them(place, line):
    client, shell = place
    (shell.folder / "places.txt").write_text("200deg -50deg\n200.1deg -50.1deg\n")
    run, first = submitted(place, line)
    text = shell.run(f"settings {run}")
    client.cancel(run)
    with suppress(NotFoundError):
        client.abandon("copy")
    (shell.folder / "THIS-FILE").write_text(text)
    assert submitted(place, text.splitlines()[1].removeprefix("# skyfacet "))[1] == first
