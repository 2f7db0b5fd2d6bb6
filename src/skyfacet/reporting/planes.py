"""A run's planes as readers see them, whether each was a task or had steps of its own."""

from skyfacet.data.planes import AxisCell, PlaneAxes, PlaneNames, PlaneProduct
from skyfacet.errors import NotFoundError
from skyfacet.state.cubes.planes import PlaneRecord
from skyfacet.state.records import Run, decode
from skyfacet.state.runs import Runs
from skyfacet.store import Ref, read


def plane_names(run: Run) -> PlaneNames | None:
    """Return the names of any planes. Sub-bands that are steps count once the run is complete."""
    if run.agenda.planes or run.state != "complete":
        return run.agenda.planes
    named = [each.partition("-") for each in run.products]
    bands = {band for band, _, _ in named if band.isdigit() and len(band) == 4}
    products = tuple(product for band, _, product in named if band == "MFS")
    return PlaneNames(1, len(bands), products, has_means=True) if bands and products else None


class Planes:
    """The planes of one run, which must have some."""

    def __init__(self, runs: Runs, run: Run) -> None:
        if (names := plane_names(run)) is None:
            raise NotFoundError(f"Run {run.id} makes no cube: see its products.")
        self._runs, self.run, self.names = runs, run, names
        self._are_steps = run.agenda.planes is None

    def axes(self) -> PlaneAxes:
        if self._are_steps:
            return PlaneAxes(tuple(map(self._sub_band, range(self.names.count))))
        return decode(PlaneAxes, read(self._runs.store, Ref(**self.run.step.operation["axes"])))

    def finished(self) -> list[int]:
        if self._are_steps:
            return list(range(self.names.count))
        return self._runs.finished_planes(self.run)

    def record(self, image: PlaneProduct) -> PlaneRecord:
        """Read a record that has this image, or raise `ConflictError` if it is not finished."""
        if self._are_steps:
            manifest = self._runs.manifest(self.run, self.names.name(image))
            return PlaneRecord({image.product: manifest})
        return self._runs.plane(self.run, image.plane, image.is_mean)

    def _sub_band(self, number: int) -> AxisCell:
        name = self.names.name(PlaneProduct(number, self.names.products[0]))
        data = next(each.observation for each in self.run.steps if each.name == name)
        middle, width = data.pointing.frequency, data.pointing.bandwidth
        return AxisCell((data.selection.frequencies or [middle])[0], middle, width)
