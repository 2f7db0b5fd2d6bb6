"""Every option of every job changes what the user gets, or is refused before any work.

Each job is run in each of its `WAYS`, with an option and without it. A new option or job fails
here until it has a row in `OPTIONS`, and so is tried in every way. Self-calibration takes ten times
as long as the other jobs, so what another way has run need only change the work that it is given.
"""

from collections.abc import Mapping
from pathlib import Path
from typing import Literal, NamedTuple

import pytest

from tests.support.jobs import COMMAND, Desk, cluster_for_commands, flags_in


class Row(NamedTuple):
    given: str  # what differs
    beside: str = ""  # what both commands have, so that it can tell
    changes: Literal["results", "conduct", "refusal"] = "results"  # of an `Outcome`


class TestedBy(NamedTuple):
    """An option that only data too large for this test can tell on."""

    __test__ = False
    test: str


FILE = "../several.ms --field 0"
OPTIONS: dict[str, Row | TestedBy] = {
    "--size": Row("--size 48"),
    "--height": Row("--height 48", "--size 64"),
    "--scale": Row("--scale {finer}"),
    "--column": Row("--column OTHER_DATA", FILE),
    "--field": Row("--field 1", FILE),
    "--weights-from": Row("--weights-from SIGMA", FILE),
    "--spw": Row("--spw 1"),
    "--channel-range": Row("--channel-range 1 4"),
    "--freq-range": Row("--freq-range {band}"),
    "--interval": Row("--interval 1 5"),
    "--time-range": Row("--time-range {times}"),
    "--centre": Row("--centre {near}"),
    "--independent": Row("--independent", "twice", "refusal"),
    "--line-channels": Row("--line-channels 0:1~2"),
    "--channels-out": Row("--channels-out 3"),
    "--intervals-out": Row("--intervals-out 2"),
    "--cube": Row("--cube"),
    "--rest-frequency": Row("--rest-frequency 1.42GHz", "--spw 0 --cube"),
    "--spectral-frame": Row("--spectral-frame lsrk", "--spw 0"),
    "--common-beam": Row("--common-beam"),
    "--fit-order": Row("--fit-order 0"),
    "--stokes": Row("--stokes Q"),
    "--parang": Row("--parang", "--stokes Q"),
    "--weight": Row("--weight uniform"),
    "--taper": Row("--taper 3amin"),
    "--min-uv": Row("--min-uv {shortest}"),
    "--max-uv": Row("--max-uv {longest}"),
    "--subtract": Row("--subtract ../half.fits"),
    "--gains": Row("--gains {gains}"),
    "--model": Row("--model ../half.fits"),
    "--niter": Row("--niter 3"),
    "--nmiter": Row("--nmiter 2"),
    "--gain": Row("--gain 0.3"),
    "--mgain": Row("--mgain 0.3"),
    "--threshold": Row("--threshold 5Jy"),
    "--auto-threshold": Row("--auto-threshold 30"),
    "--auto-mask": Row("--auto-mask 30"),
    "--multiscale": Row("--multiscale", "--weight uniform --mgain 0.99 --niter 3000"),
    "--exact-cycles": TestedBy("workflows/test_deltas.py::test_one_setting_makes_every_cycle"),
    "--negative": Row("--no-negative", "--mgain 0.99"),
    "--spectral-terms": Row("--spectral-terms 2"),
    "--sub-bands": Row("--sub-bands 3"),
    "--mask": Row("--mask ../half.fits"),
    "--continue": Row("--continue ../half.fits"),
    "--primary-beam": Row("--primary-beam airy:25m"),
    "--pointing": Row("--pointing {near}"),
    "--add-to": TestedBy("test_deep_fields.py::test_a_night_is_added_with_one_read"),
    "--strict": TestedBy("test_quality.py::test_strict_fails_for_a_poor_image"),
    "--compare-with": TestedBy("test_quality.py::test_a_good_image_has_one_verdict_everywhere"),
    "--mode": Row("--mode amplitude"),
    "--seconds": Row("--seconds 2h"),
    "--bands": Row("--bands 2"),
    "--reference": Row("--reference {antenna}"),
    "--min-snr": Row("--min-snr 25"),
    "--min-baselines": Row("--min-baselines 7"),
    "--solve-min-uv": Row("--solve-min-uv {shortest}"),
    "--normalise": Row("--no-normalise", "--mode amplitude --model ../half.fits"),
    "--balanced": Row("--balanced"),
    "--refine": Row("--refine 1"),
    "--directions": Row("--directions 1"),
    "--regions": Row("--regions ../far.reg"),
    "--search": Row("--search"),
    "--outliers": Row("--outliers 2.5"),
    "--outside": Row("--no-outside"),
    "--screens": TestedBy("science/test_screened_fields.py::test_screens_can_be_turned_off"),
    "--extended": Row("--no-extended"),
    "--max-reads": TestedBy("workflows/test_refining.py::test_whatever_is_found_a_firm_limit"),
    "--cycles": Row("--cycles 0 --cycle -"),
    "--cycle": Row("--cycle 1:mgain=0.3"),
    "--from": Row("--from {parent}:1 --cycle -"),
    "--at": Row("--at {near}"),
    "--sources": Row("--sources ../places.txt --at -"),
    "--name": Row("--name other"),
    "--shuffle": TestedBy("state/test_regrouping.py::test_a_shuffle_cuts_chunks_as_compact"),
    "--output": Row("--output -"),
    "--psf": Row("--psf other.fits"),
    "--make-psf": Row("--make-psf", changes="conduct"),
    "--plot": Row("--plot out.png"),
    "--to-ms": Row("--to-ms own.ms", "--to-ms -"),
    "--to-column": Row("--to-column OTHER_DATA", "--to-ms own.ms"),
    "--write-flags": Row("--write-flags", "--to-ms own.ms"),
    "--copy-to": Row("--copy-to copy.ms", "--to-ms own.ms"),
    "--follow": Row("--follow", "open --detach --output -", "refusal"),
    "--detach": Row("--detach", "--output - --to-ms -", changes="conduct"),
    "--priority": Row("--priority low", changes="conduct"),
    "--checkpoint-seconds": Row("--checkpoint-seconds 7min", changes="conduct"),
    "--accuracy": Row("--accuracy 1e-3", changes="conduct"),
    "--facets": Row("--facets 9", changes="conduct"),
    "--subgrids": Row("--subgrids 16", changes="conduct"),
    "--settings": Row("--settings ../low.toml", changes="conduct"),
}


class Way(NamedTuple):
    """One way to run a job."""

    line: str
    refused: str = ""  # the options that mean nothing in it
    rows: Mapping[str, Row | TestedBy] = {}  # in place of the usual ones
    as_before: str = ""  # options that the job's first way has tried, and that take the same path
    handed_on: str = ""  # options that another way runs, so that this one need only accept them

    @property
    def job(self) -> str:
        return self.line.split()[0]


FILES = "--column --field --weights-from --output --detach --settings --priority --independent"
SELECTING = "--spw --channel-range --freq-range --interval --time-range"
PLANNING = "--size --height --scale --checkpoint-seconds --accuracy --facets --subgrids --follow"
IMAGE = "sky --size 64 --scale {pixel} --output out.fits"
CLEAN, SOLVE = "--niter 300 --nmiter 1", "solve sky --model ../sky.fits --output out.zarr"
FOR_PLANES = "--cube --rest-frequency --spectral-frame --common-beam --fit-order"
FOR_CLEANING = (
    "--nmiter --gain --mgain --threshold --auto-threshold --auto-mask --multiscale --negative "
    "--spectral-terms --sub-bands --mask --continue --primary-beam"
)
NOTED_AIM = {"--pointing": Row("--pointing {near}", changes="conduct")}  # for a later mosaic
MODEL_AWAY = {"--centre": Row("--centre {near}", "--model ../near.fits", "refusal")}
BY_DEFAULT = {  # self-calibration has extended components, and finds the source outside
    "--multiscale": Row("--no-multiscale"),
    "--regions": Row("--regions ../bright.reg", "--directions 0"),
}
FIRST_GAINS = {"--gains": TestedBy("test_deep_fields.py::test_each_file_takes_its_own_h5parm")}
NO_SET = f"{FILE} --to-ms -"
WAYS = {
    "dirty": Way(
        f"invert {IMAGE}",
        f"{FOR_PLANES} {FOR_CLEANING}",
        NOTED_AIM | {"--multiscale": Row("--multiscale")},
    ),
    "clean": Way(
        f"invert {IMAGE} {CLEAN}",
        FOR_PLANES,
        as_before=f"{FILES} {SELECTING} {PLANNING} --make-psf",  # which it always does
    ),
    "planes": Way(
        f"invert {IMAGE} {CLEAN} --channels-out 2",
        "--line-channels --spectral-terms --sub-bands --continue --primary-beam",
        NOTED_AIM,
        as_before=f"{FILES} --make-psf",
    ),
    "predict": Way(
        "predict sky --model ../sky.fits --to-ms own.ms",
        rows=MODEL_AWAY
        | {
            "--column": Row("--column OTHER_DATA", NO_SET, changes="conduct"),
            "--field": Row("--field 1", NO_SET, changes="conduct"),
            "--stokes": Row("--stokes I", "--model ../polarised.txt", "refusal"),
        },
    ),
    "solve": Way(SOLVE, "--directions --regions --search", MODEL_AWAY),
    "refine": Way(f"{SOLVE} --refine 3", "--bands", MODEL_AWAY, f"{FILES} {PLANNING}"),
    "selfcal": Way(
        f"selfcal {IMAGE} --cycles 2 --cycle 2:nmiter=3 --nmiter 1",
        rows=BY_DEFAULT | FIRST_GAINS,
        handed_on="--column --field --weights-from --settings --priority --independent "
        f"{SELECTING} {PLANNING} --weight --taper --min-uv --max-uv --seconds --reference "
        "--min-snr --min-baselines --solve-min-uv --directions --outside --extended --outliers "
        "--regions --multiscale --spectral-terms --sub-bands --mask",
    ),
    "branch": Way(
        f"selfcal {IMAGE} --from {{parent}}:2 --cycle 3:nmiter=3 --nmiter 1",
        f"{SELECTING} --centre --line-channels --model --bands",
        BY_DEFAULT
        | FIRST_GAINS
        | {"--cycle": Row("--cycle 3:nmiter=2"), "--min-snr": Row("--min-snr 1000")},
        f"{FILES} {PLANNING} --to-ms --to-column --write-flags --copy-to --primary-beam --pointing "
        "--niter --nmiter --gain --mgain --threshold --auto-threshold --auto-mask --negative",
    ),
    "dynspec": Way(
        "dynspec sky --at {bright} --output out.fits",
        "--line-channels",
        {
            "--centre": Row("--centre {near}", changes="conduct")
        },  # a place is the same about any centre
    ),
    "mosaic": Way(
        "mosaic {image} {beside} --primary-beam airy:13m --output out.fits",
        "--accuracy --subgrids",
        {
            "--cube": Row("--no-cube", "{planes}"),
            "--rest-frequency": Row("--rest-frequency 1.42GHz", "{planes}"),
        },
    ),
    "regroup": Way(
        "regroup sky --name copy",
        rows={"--settings": Row("--settings ../leave.toml", changes="conduct")},
    ),
}
ALONE = [
    ("predict", "--to-ms - --to-column OTHER_DATA"),
    ("selfcal", "--to-column OTHER_DATA"),
    ("selfcal", "--write-flags"),
    ("selfcal", "--copy-to copy.ms"),
    ("selfcal", "--bands 2 --directions 3"),
    ("selfcal", "--bands 2 --regions ../far.reg"),
    ("selfcal", "--cycle - --cycles 0 --directions 3"),
    ("selfcal", "--cycle - --cycles 0 --outliers 5"),
    ("selfcal", "--cycle - --cycles 0 --seconds 1h"),
    ("branch", "--cycle - --cycles 0 --reference {antenna}"),
    ("branch", "--cycle - --cycles 0 --regions ../far.reg"),
    ("solve", "--no-normalise"),
    ("planes", "--rest-frequency 1.42GHz"),
    ("dirty", "--parang"),
    ("dirty", "--column OTHER_DATA"),
    ("mosaic", "--cube"),
    ("mosaic", "--rest-frequency 1.42GHz"),
]
"""Options without what they need beside them."""


def options_of(job: str) -> list[str]:
    flags = (each.opts[0] for each in COMMAND.commands[job].params)
    return [each for each in flags if each.startswith("--")]


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    folder = tmp_path_factory.mktemp("options")
    with cluster_for_commands(folder) as (cluster, client):
        yield Desk(cluster, client, folder)


def outcome_of(desk: Desk, way: Way, *texts: str, anew: bool = False):
    flags = flags_in(way.line.removeprefix(way.job))
    for text in texts:
        flags |= flags_in(text)
    return desk.outcome(way.job, flags, anew)


@pytest.mark.parametrize("way", WAYS)
def test_a_job_that_is_repeated_has_the_same_outcome(desk, way):
    first, second = (outcome_of(desk, WAYS[way], anew=each) for each in (False, True))
    assert not first.refusal and first.labels
    assert first.has_results_of(second) and first.conduct == second.conduct
    assert first.workflow == second.workflow or not WAYS[way].handed_on


@pytest.mark.parametrize(
    ("name", "option"),
    [
        (name, e)
        for name, way in WAYS.items()
        for e in options_of(way.job)
        if e not in way.as_before.split()
    ],
)
def test_an_option_has_its_effect_or_is_refused(desk, name, option):
    way = WAYS[name]
    row = way.rows.get(option) or OPTIONS[option]
    if isinstance(row, TestedBy):
        path, test = row.test.split("::")
        assert f"def {test}" in (Path(__file__).parents[1] / path).read_text()
        return
    leaving = "--detach --output -" if option in way.handed_on.split() else ""
    changed = outcome_of(desk, way, row.beside, row.given, leaving)
    if option in way.refused.split():
        assert changed.refusal and "\n" not in changed.refusal
        return
    assert not changed.refusal, changed.refusal
    usual = outcome_of(desk, way, row.beside, leaving)
    assert bool(usual.refusal) == (row.changes == "refusal"), usual.refusal
    if leaving:
        assert (changed.workflow, changed.conduct) != (usual.workflow, usual.conduct), "Ignored."
    elif row.changes == "results":
        assert not changed.has_results_of(usual), "It was ignored."
    elif row.changes == "conduct":
        assert changed.conduct != usual.conduct, "It was ignored."


@pytest.mark.parametrize(("name", "flags"), ALONE)
def test_an_option_that_depends_on_another_is_refused_without_it(desk, name, flags):
    assert outcome_of(desk, WAYS[name], flags).refusal


def test_an_option_that_one_way_only_accepts_is_run_in_another():
    run = set()
    for way in WAYS.values():
        run |= {*options_of(way.job)} - {*f"{way.refused} {way.as_before} {way.handed_on}".split()}
    assert {option for way in WAYS.values() for option in way.handed_on.split()} <= run


def test_every_job_has_a_way_and_every_row_a_job():
    jobs = {name for name in COMMAND.commands if "--detach" in options_of(name)} - {"plan"}
    assert jobs == {each.job for each in WAYS.values()}
    assert set(OPTIONS) == {option for job in jobs for option in options_of(job)}
