import math
from dataclasses import replace

import numpy as np
import pytest
from pydantic import ValidationError

from skyfacet.admission import submission as admission
from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.client import Selection
from skyfacet.client.models import Model
from skyfacet.client.wording import selection
from skyfacet.data.listed import ListedSource
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.planning import Plan
from skyfacet.planning.parts import plan_with_parts
from skyfacet.science.calibration import Calibration
from skyfacet.science.deconvolution import Cleaning
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.simulate import Simulation
from skyfacet.state.gains import covers
from skyfacet.state.runs import Runs
from skyfacet.store import read
from skyfacet.workflows import workflow_of
from tests.support.measurement_sets import PLAIN, Setup, build, edit
from tests.support.service import NEW, SIMULATION, SMALL

IMAGE = SIMULATION.image
LATE = SIMULATION.contents.times[1] + 1


def send(client, name, fingerprint=NEW.fingerprint, **changes):
    """Without contents, as an earlier version did."""
    pointing = replace(SIMULATION.pointing, **changes)
    new = NEW.model_copy(update={"pointing": pointing, "fingerprint": fingerprint})
    observation = client.open(name, new)
    chunk = SIMULATION.chunk(0)  # the same samples under two names would be refused
    client.put_chunk(observation, 0, replace(chunk, visibilities=2 * chunk.visibilities))
    client.seal(observation, 1)


def test_what_cannot_be_imaged_together_or_selected_is_refused_and_stores_nothing(service):
    client = service.client
    service.add_node()
    source = service.simulate().fingerprint
    send(client, "old")
    send(client, "obs.Q", source, stokes="Q")
    send(client, "beside", declination=SIMULATION.pointing.declination + IMAGE.pixel / 100)
    before = service.contents()
    for names, keywords, complaint in [
        (["obs", "beside"], {}, "obs and beside have different phase centres"),
        (["obs", "obs.Q"], {}, "obs holds Stokes I and obs.Q holds Stokes Q: image them apart"),
        (["obs", "obs"], {}, "would count twice"),
        ("obs", {"stokes": "IU"}, "no Stokes U of obs"),
        ("obs", {"stokes": "IQ", "subtract": "model"}, "one Stokes parameter"),
        ("obs", {"selection": Selection(windows=(0, 2))}, "no spectral window 2: choose from 0"),
        ("obs", {"selection": Selection(channels=(128, 130))}, "Nothing unflagged is selected"),
        ("obs", {"selection": Selection(dumps=(4, 5))}, "Nothing unflagged is selected"),
        ("obs", {"selection": Selection(times=(LATE, LATE))}, "Nothing unflagged is selected"),
        ("obs", {"channels_out": 129}, "128 channels cannot fill 129 sub-bands"),
        ("obs", {"channels_out": 16_385}, "16,384 sub-bands"),
        (["obs", "old"], {"channels_out": 2}, "old was stored without its windows"),
    ]:
        refusals = BadInputError, ConflictError, NotFoundError, ValidationError
        with pytest.raises(refusals, match=complaint):
            client.invert(names, IMAGE, **keywords)
    assert service.contents() == before
    assert client.invert(["obs", "old"], IMAGE).chunks == SIMULATION.chunk_count + 1


@pytest.mark.parametrize(("count", "reads"), [(2, 1), (3, 1.5), (4, 1)])
def test_sub_bands_read_only_the_chunks_that_straddle_them_twice(service, count, reads):
    service.add_node()
    whole = service.simulate().accepted
    status = service.client.invert("obs", IMAGE, channels_out=count)
    runs = Runs(service.catalog, service.store)
    run = runs.get(status.id)
    *bands, mean = (step.data for step in workflow_of(service.store, run).replay(()).forecast)
    plans = [Plan.decode(bytes(read(service.store, band.plan))) for band in bands]
    assert status.chunks == whole.chunks
    assert sum(plan.visibilities for plan in plans) == whole.visibilities
    chunks = sum(step.observation.accepted.chunks for step in bands)
    assert chunks == mean.observation.accepted.chunks == reads * whole.chunks

    runs.cancel(run.id)
    runs.sweep(run.id)
    outline = service.http.get(f"/runs/{run.id}/outline").json()
    assert sum(size for *_, size in outline["footprints"]) == runs.plan(run).visibilities


def test_thinned_passes_get_facets_of_their_own_if_the_whole_datas_do_not_suit(
    service, monkeypatch
):
    def refusing_given_facets(image, pages, resources, options, *readers):
        if options.facets:
            raise BadInputError("Facet workers can hold only 1 of this image's w-planes.")
        planned.append(plan_with_parts(image, pages, resources, options, *readers))
        return planned[-1]

    planned, array = [], SMALL | {"channels": 2048}
    monkeypatch.setattr(admission, "plan_with_parts", refusing_given_facets)
    service.add_node()
    service.client.simulate("standin", "wide", seed=1, options=array)
    status = service.client.selfcal("wide", Simulation("standin", 1, **array).image)
    workflow = workflow_of(service.store, Runs(service.catalog, service.store).get(status.id))
    thinned = Plan.decode(bytes(read(service.store, workflow.thinned.plan)))
    assert thinned.visibilities == planned[-1].visibilities < planned[0].visibilities / 2


def test_selections_as_people_write_them():
    times = "1858/11/17/00:01:00", "1858-11-17T03:00:00+02:00"
    found = selection("7, 0,2~4,3-5", (1, 2), ("1.1GHz", "1250 MHz"), None, times)
    assert replace(found, times=None) == Selection((0, 2, 3, 4, 5, 7), (1, 2), (1.1e9, 1.25e9))
    assert found.times == pytest.approx((60, 3600), abs=1e-3)
    for place, wrong in [
        *((0, text) for text in ("", "0:10~20", "4~2")),
        *((place, span) for place in (1, 3) for span in ((2, 2), (-1, 2))),
        *((2, ends) for ends in (("1", "2"), ("2GHz", "1GHz"), ("1Hz", f"{math.inf}Hz"))),
        *((4, ends) for ends in (("noon", "one"), times[::-1])),
    ]:
        with pytest.raises(BadInputError):
            selection(*(wrong if each == place else None for each in range(5)))


def send_next_day(client, name, **changes):
    dumps, chunk = tuple(each + 86400 for each in SIMULATION.contents.dumps), SIMULATION.chunk(0)
    contents = replace(SIMULATION.contents, times=(dumps[0], dumps[-1]), dumps=dumps)
    described = {"pointing": replace(SIMULATION.pointing, **changes), "contents": contents}
    observation = client.open(name, NEW.model_copy(update=described))
    sampling = replace(chunk.sampling, times=chunk.sampling.times + 86400)
    client.put_chunk(observation, 0, replace(chunk, sampling=sampling))
    client.seal(observation, 1)


def test_pointings_that_differ_by_a_part_of_the_beam_are_not_cleaned_together(service):
    client, centre = service.client, SIMULATION.pointing.direction
    service.add_node()
    service.simulate()
    send_next_day(client, "far", declination=centre[1] + 3e-3)
    send_next_day(client, "near", declination=centre[1] + 2e-5)
    asked = {"selection": Selection(centre=centre), "cleaning": Cleaning(niter=10)}
    for job in (client.invert, client.selfcal):
        for own in (asked, asked | {"selection": Selection()}):
            with pytest.raises(
                BadInputError, match=r"10\.3 arcminutes apart.*by itself"
            ) as refusal:
                job(["obs", "far"], IMAGE, **own)
            assert "--centre" not in str(refusal.value)
    assert client.invert(["obs", "near"], IMAGE, **asked).state == "queued"
    assert client.invert(["obs", "far"], IMAGE, pointing=centre, **asked).state == "queued"


def test_pointings_that_111f88ec_joined_are_cleaned_together_only_on_the_users_word(service):
    service.add_node()
    for name, spread in (("earlier", None), ("measured", 0.0)):
        send_next_day(service.client, name, mixed_pointings=True, pointing_spread=spread)
    record = service.catalog.get("observations/earlier").value
    as_released = record.replace(b',"pointing_spread":null', b"")
    assert as_released != record
    service.catalog.commit({}, {"observations/earlier": as_released})
    cleaning, centre = Cleaning(niter=10), SIMULATION.pointing.direction
    for job in (service.client.invert, service.client.selfcal):
        with pytest.raises(BadInputError, match=r"several pointings.*ingest its files again"):
            job("earlier", IMAGE, cleaning=cleaning)
    service.client.invert("earlier", IMAGE)
    service.client.invert("earlier", IMAGE, cleaning=cleaning, pointing=centre)
    service.client.invert("measured", IMAGE, cleaning=cleaning)


def test_a_run_says_when_it_may_subtract_a_line_or_images_in_the_feeds_frame(service):
    service.add_node()
    send(service.client, "obs.Q", service.simulate().fingerprint, stokes="Q")
    model = Model.from_array(np.eye(IMAGE.size), f"{IMAGE.pixel!r}rad")

    def said(**options):
        return " ".join(service.client.invert("obs", IMAGE, **options).warnings)

    assert said(subtract=model) == said(channels_out=2) == ""
    assert "spectral line" in said(subtract=model, channels_out=2)
    assert "spectral line" in said(subtract=model, selection=Selection(channels=(3, 5)))
    assert "parallactic angle" in said(stokes="IQ")


@pytest.mark.parametrize("orders", [([0, 1], [1, 0]), ([0, 1, 0, 1, 0, 1], [0, 1, 1, 0, 0, 1])])
def test_gains_of_windows_that_were_recorded_in_turn_are_not_for_the_other_order(
    service, tmp_path, orders
):
    for name, order in zip(("solved", "other"), orders, strict=True):
        path = build(
            tmp_path / f"{name}.ms", [PLAIN, Setup(2 * PLAIN.frequencies)], 10 * len(order)
        )
        with edit(path) as main:
            main.putcol("DATA_DESC_ID", np.repeat(order, 10))
        service.client.ingest(path, name)
    context = Context(service.catalog, service.store, Limits())
    builder = WorkflowBuilder(context, "run", planner=None)
    builder.observation, other = map(context.observations.get, ("solved", "other"))
    solving = builder.solve_setup(Calibration())
    assert covers(solving, context.source(builder.observation), Selection())
    assert not covers(solving, context.source(other), Selection())


def test_files_that_share_only_their_phase_centre_are_not_cleaned_together(service, tmp_path):
    service.add_node()
    paths = [build(tmp_path / f"{n}.ms", [Setup(n * PLAIN.frequencies)], rows=20) for n in (1, 2)]
    with edit(paths[1], "FIELD") as fields:
        fields.putcell("REFERENCE_DIR", 0, np.array([[1.0, -0.497]]))
    service.client.ingest(paths, "both")
    with pytest.raises(BadInputError, match=r"files of both point 10\.3 arcminutes apart"):
        service.client.invert("both", IMAGE, cleaning=Cleaning(niter=10))


def test_a_listed_gaussian_that_is_too_wide_for_a_direct_sum_is_refused(service):
    service.add_node()
    service.simulate()

    def predict(width):
        source = ListedSource("a", SIMULATION.pointing.direction, (1, 0, 0, 0), major=width)
        return service.client.predict("obs", Model(IMAGE, lambda y, x: None, listed=(source,)))

    assert predict(1e-4).state == "queued"
    for width in (0.1, -0.1):
        with pytest.raises(BadInputError, match="too wide for a direct sum"):
            predict(width)
