"""A residual pass with a spectrum beside a flat one, in CPU nanoseconds for each visibility.

    python -m benchmarks.spectral_pass wedge --terms 4 --sub-bands 8

Each pass is planned as the service would plan it. Its units then degrid a model, subtract it and
grid the residuals, as in `benchmarks.stages`: with no store, no network and no facets.
"""

import argparse
import math
import multiprocessing
from collections import Counter
from dataclasses import replace

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks import stages
from skyfacet.data.spectra import TaylorTerms, even_band_edges
from skyfacet.planning import Plan, PlanOptions, WorkerResources, make_plan
from skyfacet.planning.request import ExtraPassWork
from skyfacet.simulate import Simulation
from skyfacet.transform import Unit, _native, cut_contributions, join_contributions
from skyfacet.transform.sub_bands import SubBandUnit

duties: ExtraPassWork
plan: Plan


def run_unit(index: int) -> Counter[str]:
    """Return the seconds of each stage of one unit, and its visibilities."""
    simulation = stages.simulation
    layout, facets = plan.layout, range(plan.layout.facet_count)
    samplings = [simulation.sampling(chunk) for chunk in plan.unit(index)]
    chunks = [stages.filled(sampling, place) for place, sampling in enumerate(samplings)]
    out = np.ones(max(chunk.visibilities.size for chunk in chunks), np.complex64)
    means = stages.workspace, plan.sample_bytes
    cut, join = (stages.timed("contributions", f) for f in (cut_contributions, join_contributions))

    def residual_pass() -> None:
        if duties.sub_bands == 1:
            unit = model = Unit(layout, samplings, "both", *means)
        else:
            frequencies = simulation.frequencies
            edges = even_band_edges(frequencies, duties.sub_bands)
            terms = TaylorTerms(float(frequencies.mean()), duties.terms)
            unit = SubBandUnit(layout, samplings, edges, True, *means, terms=terms)
            model = unit.model
        images = (
            join(layout, each, [np.full((each.y.bins, each.x.bins), 1e-9j)] * len(facets))
            for each in model.model_subgrids
        )
        predicted = model.predict(images, lambda shape: out[: math.prod(shape)].reshape(shape))
        residuals = (
            replace(own, visibilities=np.subtract(own.visibilities, sky, out=sky), whole=own.tally)
            for own, sky in zip(chunks, predicted, strict=True)
        )
        for subgrid, image in zip(unit.subgrids, unit.invert(residuals), strict=True):
            cut(layout, subgrid, image, facets)

    stages.spent.clear()
    stages.timed("all", residual_pass)()
    return stages.spent + Counter(visibilities=sum(chunk.visibilities.size for chunk in chunks))


def main() -> None:
    global duties, plan
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("preset")
    parser.add_argument("--terms", type=int, default=4)
    parser.add_argument("--sub-bands", type=int, default=8)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--gridders", type=int, default=8, help="to plan for")
    parser.add_argument("--gridder-gib", type=float, default=3)
    parser.add_argument("--instructions", choices=_native.instruction_sets())
    arguments = parser.parse_args()
    threadpool_limits(1)
    _native.use_instruction_set(arguments.instructions or _native.instruction_sets()[-1])
    simulation = stages.simulation = Simulation(arguments.preset, arguments.seed)
    resources = WorkerResources(arguments.gridders, 1, int(arguments.gridder_gib * 2**30), 2**34)
    footprints = simulation.footprints()
    stages.time_stages()
    stages.noise()

    results = []
    for terms, bands in ((1, 1), (arguments.terms, arguments.sub_bands)):
        duties = ExtraPassWork(subtracting=True)
        duties = duties.with_spectrum(terms, even_band_edges(simulation.frequencies, bands))
        plan = make_plan(simulation.image, footprints, resources, PlanOptions(duties=duties))
        stages.layout, stages.sample_bytes = plan.layout, plan.sample_bytes
        print(f"{plan.unit_count} units, with {plan.sample_bytes >> 20} MiB for samples")
        with multiprocessing.get_context("fork").Pool(arguments.cores, stages.warm_up) as pool:
            results.append(sum(pool.map(run_unit, range(plan.unit_count), 1), Counter()))

    print(f"{'ns':22}   flat spectral")
    for stage in (*stages.STAGES, "contributions", "all"):
        both = (1e9 * seconds[stage] / seconds["visibilities"] for seconds in results)
        print("{:22} {:6.2f} {:8.2f}".format(stage, *both))
    print(
        f"The spectral pass costs {results[1]['all'] / results[0]['all']:.2f} times the flat one."
    )


if __name__ == "__main__":
    main()
