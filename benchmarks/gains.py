"""What solving for gains and applying them cost, in time and in memory against the plan.

The data are generated as they stream, with gain errors, and the model is the true sky. With
--refine N the errors include delays, a ripple and interference, and N passes refine a whole chain.
"""

import numpy as np

from benchmarks import setting
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Calibration, Client, Refinement, RunOptions
from skyfacet.client.models import Model, upload_model
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.runs import Runs

MIB = 2**20
ERRORS = {"gain_phase": 30, "gain_amplitude": 0.1, "extended": 0, "noise": 0}
CHAIN_ERRORS = {"delay": 0.3, "ripple": 0.02, "interference": 0.005, "noise": 0.1}
LARGEST_ERROR = 1e-5


def main() -> None:
    parser = setting.parser(__doc__)
    parser.add_argument("--bands", type=int, default=1)
    parser.add_argument("--refine", type=int, default=0, metavar="N")
    parser.add_argument("--checkpoint-seconds", type=float, default=300)
    arguments = parser.parse_args()
    calibration = Calibration("amplitude", bands=arguments.bands, normalise=False)
    options = RunOptions(checkpoint_seconds=arguments.checkpoint_seconds)
    with setting.scratch(arguments) as home, setting.local_service(arguments, home) as client:
        runs = Runs(open_catalog(f"unix://{home}/catalog.sock"), open_store(str(home / "store")))
        for recipe in setting.recipes(arguments):
            measure(client, runs, recipe, calibration, options, arguments.refine)


def measure(
    client: Client,
    runs: Runs,
    recipe: SimulationRecipe,
    calibration: Calibration,
    options: RunOptions,
    refinements: int,
) -> None:
    name, figures = f"seed-{recipe.seed}", recipe.options | ERRORS
    figures |= CHAIN_ERRORS if refinements else {}
    simulation = Simulation(recipe.preset, recipe.seed, **figures)
    client.simulate(recipe.preset, name, seed=recipe.seed, options=figures, streamed=True)
    image = simulation.image
    model = upload_model(client, Model(image, simulation.model), simulation.pointing, None)
    print(f"{name}: {simulation.visibilities:,} visibilities", flush=True)

    def finished(label: str, id: str) -> str:
        status, plan = client.wait(id), runs.plan(runs.get(id))
        found = status.statistics
        print(
            f"{label:20} {status.seconds:6.1f} s, {found['checkpoints']:3g} checkpoints; MiB of "
            f"the plan's: gridder {found['gridder_peak_bytes'] / MIB:.0f} of "
            f"{plan.gridder_bytes / MIB:.0f}, facet worker "
            f"{found['facet_worker_peak_bytes'] / MIB:.0f} of {plan.facet_worker_bytes / MIB:.0f}",
            flush=True,
        )
        if problems := client.verify(id):
            raise SystemExit(f"WRONG: {problems[0]}")
        return id

    alone = finished("solve", client.solve(name, model, calibration, options).id)
    if refinements:
        times, frequencies = np.array(simulation.contents.dumps), simulation.frequencies
        chain, true = alone, simulation.gains()
        for number in range(1, refinements + 1):
            each = Refinement(directions=4, search=number == refinements)
            more = {"gains": chain, "refinements": [each], "residual": True, "outliers": 3.6}
            run = client.solve(name, model, calibration, options, **more)
            chain = finished(f"refinement {number}", run.id)
            ratios = client.gain_table(chain).evaluate(times, frequencies) / true
            ratios /= np.exp(1j * np.angle(ratios.sum(axis=-1, keepdims=True)))
            print(f"rms error of a gain {ratios.std():.1e}", flush=True)
        return
    finished("invert", client.invert(name, image, options).id)
    finished("invert with gains", client.invert(name, image, options, gains=alone).id)
    run = client.invert(name, image, options, subtract=model, gains=alone)
    residual = finished("residual with gains", run.id)
    run = client.solve(name, model, calibration, options, residual=True, gains=alone)
    fused = finished("residual and solve", run.id)

    true = simulation.gains()[:, :1]
    true *= np.exp(-1j * np.angle(true[..., :1]))
    error = max(abs(client.gains(id).gain.to_numpy() - true).max() for id in (alone, fused))
    left = max(abs(client.image(id)).max() for id in (residual, fused))
    print(f"worst error of a gain {error:.1e}; brightest residual {left:.1e} Jy", flush=True)
    if not max(error, left) <= LARGEST_ERROR:
        raise SystemExit("WRONG")


if __name__ == "__main__":
    main()
