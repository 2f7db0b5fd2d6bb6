import numpy as np

from skyfacet.planning import Resources, make_plan, sheaves
from skyfacet.simulate import Simulation
from skyfacet.transform import Unit


def test_a_plan_made_from_sheaves_has_every_chunk_once_and_keeps_its_bounds(monkeypatch):
    monkeypatch.setattr(sheaves, "MAX_SHEAVES", 100)
    monkeypatch.setattr(sheaves, "_BLOCK", 1001)
    simulation = Simulation("karoo", 3, antennas=60, dumps=2, size=16384)
    footprints = simulation.footprints()
    assert len(sheaves.Sheaves.tie(footprints).footprints) < len(footprints) / 1.5

    plan = make_plan(simulation.image, footprints, Resources(64, 16, 2**32, 2**31))
    units = [plan.unit(index) for index in range(plan.unit_count)]
    assert np.array_equal(np.sort(np.concatenate(units)), np.arange(len(footprints)))
    assert plan.visibilities == simulation.visibilities
    layout = plan.layout
    for chunks in units[:: len(units) // 5]:
        subgrids = Unit(layout, map(simulation.sampling, chunks), "predict").subgrids
        points = sum(layout.covered_quanta**2 * each.x.order * each.y.order for each in subgrids)
        assert 16 * points <= plan.unit_image_bytes
