"""The passes that the true self-calibration makes, and a few whole units of each of its plans."""

import multiprocessing
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace

from benchmarks.rehearsal import results
from benchmarks.rehearsal.observation import SimulatedTable
from benchmarks.rehearsal.timing import job_of, source_of, units_by_cost
from skyfacet.data.chunks import Sampling
from skyfacet.planning import Plan
from skyfacet.state.chunks.views import View
from skyfacet.state.records import Run, Step, encode
from skyfacet.store import Store, read, write
from skyfacet.workflows import workflow_of


@dataclass(frozen=True)
class DrawnUnit:
    """One unit of a plan, with the coordinates of its chunks."""

    number: int
    stands_for: float  # so many units of the plan
    samplings: list[Sampling]


def passes_of(run: Run, store: Store, suspects: bool, screens: bool) -> Iterator[tuple[Step, Plan]]:
    """Take the real workflow to its end, and yield each step that reads the data, with its plan.

    It decides by a recorded run's statistics, as in the rehearsal: see `results.recorded_like`.
    """
    workflow, done, plans = workflow_of(store, run), list[Step](), {}
    while (agenda := workflow.agenda(done)).done < len(agenda.steps):
        step = agenda.steps[-1]
        if step.plan not in plans:
            plans[step.plan] = Plan.decode(read(store, step.plan))
        plan, statistics = plans[step.plan], results.recorded_like(step, suspects, screens=screens)
        if step.reads_data:
            yield step, plan
        made = results.stand_in_manifest(job_of(step, plan, store), store, statistics)
        manifest = write(store, f"stand-ins/manifest-{len(done)}", encode(made))
        planes = made.image.planes if made.image else 1
        finished = replace(step, manifest=manifest, planes=planes, statistics=statistics)
        done = [*agenda.steps[:-1], finished]


_table: list[SimulatedTable] = []
"""That of the forked processes, which is too large to be sent to them."""


def _samplings(chunks: list[int]) -> dict[int, Sampling]:
    return {chunk: _table[0].sampling(chunk) for chunk in chunks}


def draw_units(
    step: Step, plan: Plan, table: SimulatedTable, store: Store, count: int, cores: int
) -> list[DrawnUnit]:
    """Draw `count` units as `units_by_cost` does."""
    costs, source = plan.transform_costs, source_of(step, table, store)
    numbers = units_by_cost(plan, count)
    members = [plan.unit(each).tolist() for each in numbers]
    if isinstance(source, View):
        members = [[source.locate(chunk)[1] for chunk in own] for own in members]
    by_block = defaultdict[int, list[int]](list)  # since cutting a block of dumps is slow
    for chunk in {chunk for own in members for chunk in own}:
        by_block[table.block_of(chunk)].append(chunk)
    _table[:], found = [table], dict[int, Sampling]()
    with multiprocessing.get_context("fork").Pool(cores) as pool:
        for some in pool.imap_unordered(_samplings, by_block.values()):
            found |= some
    return [
        DrawnUnit(number, costs.sum() / count / costs[number], [found[chunk] for chunk in own])
        for number, own in zip(numbers, members, strict=True)
    ]
