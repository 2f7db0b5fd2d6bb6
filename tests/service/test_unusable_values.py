"""Empty text, and numbers that no run could use, are refused where they enter."""

from dataclasses import replace
from math import inf, nan

import pytest
from typer.main import get_command

from skyfacet.cli import app
from skyfacet.client.notebook import Cluster
from skyfacet.data.contents import Window
from skyfacet.errors import BadInputError
from skyfacet.formats.ms import MeasurementSet
from tests.support.measurement_sets import build, edit
from tests.support.service import NEW, SIMULATION


@pytest.mark.parametrize("blank", ["", " "])
def test_no_command_takes_an_empty_value_for_none(blank):
    commands = get_command(app).commands
    for name in commands.keys() - {"up", "node", "site", "users", "tokens"}:
        for option in commands[name].params:
            if (flag := option.opts[0]).startswith("--") and not option.is_flag:
                with pytest.raises(BadInputError, match=f"{flag} is empty"):
                    app([name, flag, *[blank] * option.nargs], standalone_mode=False)


def test_nor_does_a_notebook(service):
    with pytest.raises(BadInputError, match="gains is empty"):
        Cluster(service.client).invert("obs", gains="")
    with pytest.raises(BadInputError, match="add_to is empty"):
        service.client.invert("obs", SIMULATION.image, add_to="")


@pytest.mark.parametrize("band", [{"frequency": 0.0}, {"frequency": 1e-300}, {"bandwidth": 1e300}])
def test_a_band_must_be_usable(service, band):
    new = NEW.model_copy(update={"pointing": replace(NEW.pointing, **band)})
    with pytest.raises(BadInputError, match="hertz"):
        service.client.open("obs", new)
    assert not service.client.observations()


def test_and_so_must_a_channels_width(service):
    contents = replace(SIMULATION.contents, windows=(Window(0, (1e9,), (1e300,)),))
    with pytest.raises(BadInputError, match="hertz"):
        service.client.open("obs", NEW.model_copy(update={"contents": contents}))


def test_no_request_holds_an_integer_that_no_array_could(service):
    request = {"kind": "solve", "owner": "ann", "observation": "obs", "model": "sky"}
    answer = service.http.put("/runs/a", json=request | {"calibration": {"min_baselines": 10**400}})
    assert answer.status_code == 400 and "too large" in answer.text


@pytest.mark.parametrize("frame", ["J2000", "B1950"])
@pytest.mark.parametrize("centre", [(nan, 0.5), (1.0, nan), (inf, 0.5), (1.0, -inf), (1.0, 2.0)])
def test_a_phase_centre_must_be_on_the_sky(tmp_path, centre, frame):
    with edit(path := build(tmp_path / "a.ms"), "FIELD") as fields:
        fields.putcell("PHASE_DIR", 0, fields.getcell("PHASE_DIR", 0) * 0 + centre)
        fields.putcolkeyword("PHASE_DIR", "MEASINFO", {"type": "direction", "Ref": frame})
    with pytest.raises(BadInputError, match="phase centre"):
        MeasurementSet(path)
