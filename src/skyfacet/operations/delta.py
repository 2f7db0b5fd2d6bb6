"""Delta: a residual image from the last one, by imaging only what the model has gained since.

With W the imaging weights, s the shares that outliers keep, and A the prediction,

    R' = R - A* W s A (M' - M) / sum W

That needs the data's coordinates and weights, but no visibilities, gains' values or search for
outliers. The shares are those that a `ResidualWithShares` has stored. See journal/deltas.md.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import repeat

import msgspec
import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.data.shares import BYTES_PER_VISIBILITY, LostShares
from skyfacet.errors import SkyfacetError
from skyfacet.operations.base import Dataset, Input, Job, PassResults, Pixels, Result
from skyfacet.operations.contributions import FacetShare, Gridding
from skyfacet.operations.density import gain_table
from skyfacet.operations.invert import SAME_WEIGHT, ImageAndOtherSums
from skyfacet.operations.residual import Residual
from skyfacet.operations.shapes import Accumulator, Facet
from skyfacet.operations.unit import Unit
from skyfacet.science.calibration.gains.gain_table import GainTable
from skyfacet.science.calibration.gains.nightly import NightlyGains
from skyfacet.science.calibration.residuals.subtraction import Residuals, SolverSums
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import read_region
from skyfacet.state.records import decode
from skyfacet.state.runs import folder
from skyfacet.state.shares import (
    Page,
    SharesWriter,
    objects_of_unit,
    page_of,
    read_shares,
    shares_objects,
)
from skyfacet.store import Ref, Store


@dataclass(frozen=True, kw_only=True)
class ResidualWithShares(Residual):
    """Make a residual image, and store what its outliers have lost, so that deltas can follow."""

    FILLS_CACHE = False  # deltas need only the weights, which the PSF has left there
    SIDE_BYTES = BYTES_PER_VISIBILITY

    def result_bytes(self, data: Dataset) -> int:
        shares = self.SIDE_BYTES * data.observation.accepted.visibilities
        return super().result_bytes(data) + round(shares)

    def grid(self, unit: Unit) -> Gridding:
        writer = SharesWriter(unit.store, folder(unit.job.run))
        gridding = self.grid_residuals(unit, unit.cached(self.subtraction), _Recorder(writer))
        entry = np.frombuffer(msgspec.json.encode({unit.index: writer.finish()}), np.uint8)
        facets = unit.job.layout.facet_count
        own = page_of(unit.index, facets)
        return replace(gridding, sums=[entry if each == own else None for each in range(facets)])

    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        pixels, page = ImageAndOtherSums.split(facet, sums, self.sub_band_count)
        return ImageAndOtherSums(facet, super().accumulator(facet, pixels), _PageSums(facet, page))

    def result(self, gathered: PassResults) -> Result:
        tiles, pages = zip(*gathered.parts, strict=True)
        manifest, statistics = super().result(replace(gathered, parts=list(tiles)))
        size = sum(each.size for each in shares_objects(gathered.store, pages, False))
        return Result(replace(manifest, shares=pages), statistics | {"side_bytes": size})


@dataclass(frozen=True, kw_only=True)
class Delta(Residual):
    """Make the residual of `model` from `base`, which has all the same settings but its model."""

    READS_VISIBILITIES = False

    base: Input
    base_model: Input | None = None  # an ordinary polynomial like `model`, with no more terms
    shares: Input | None = None  # the `ResidualWithShares` that `base` is, or that it came from
    error_so_far: float = 0.0  # what its kernel and earlier deltas' may add to the relative error
    inherited: tuple[tuple[str, float], ...] = ()  # the statistics that only a read can give

    def effort(self, data: Dataset) -> float:
        return data.seconds

    def model_pixels(self, facet: Facet, model: StoredImage, term: int) -> Pixels:
        """Return the old model less the new one, whose image is what the residual gains."""
        new = super().model_pixels(facet, model, term)
        old = self.base_model.image(facet.store) if self.base_model else None
        if old is None or term >= len(old.term_planes):
            return -new
        region = facet.job.layout.facet_region(facet.index)
        if not (old.terms and model.terms) or old.terms.reference == model.terms.reference:
            return read_region(facet.store, old.term(term), *region) - new
        change = np.negative(new, dtype=float)  # since the round has moved the reference
        factors = old.terms.conversion_to(model.terms)[term]
        for power in range(term, old.terms.count):
            pixels = read_region(facet.store, old.term(power), *region)
            used = pixels != 0
            change[used] += factors[power] * pixels[used].astype(float)
        return change.astype(np.float32)

    def grid(self, unit: Unit) -> Gridding:
        table, weigh = unit.cached(self._gain_table), unit.cached(self.chunk_weigher)

        def changes() -> Iterator[Chunk]:
            shares = self._shares_of(unit)
            for (stored, change), lost in zip(unit.with_model(), shares, strict=True):
                if lost:
                    lost.take_from(change)
                flagged = table.flag(stored) if table else stored
                yield weigh(replace(flagged, visibilities=change, factors=None))

        return unit.invert(changes())

    def completed(self, facet: Facet, plane: int, pixels: Pixels) -> Pixels:
        region = facet.job.layout.facet_region(facet.index)
        pixels += facet.read(self.base.image(facet.store), region, "residual", plane)
        return pixels

    def result(self, gathered: PassResults) -> Result:
        manifest, statistics = super().result(gathered)
        now, then = (
            e.counted[0].gridded_weight for e in (manifest, self.base.read(gathered.store))
        )
        if not math.isclose(now, then, rel_tol=SAME_WEIGHT):
            raise SkyfacetError(f"A delta has a weight of {float(now)}, and not {float(then)}.")
        assert manifest.image
        image = replace(manifest.image, tolerance=None)  # that is the change's, which is far less
        return Result(replace(manifest, image=image), dict(self.inherited) | statistics)

    def conclude(self, gathered: PassResults) -> Result:
        manifest, statistics = super().conclude(gathered)
        return Result(manifest, {k: v for k, v in statistics.items() if k != "tolerance"})

    def _gain_table(self, job: Job, store: Store) -> GainTable | NightlyGains | None:
        return gain_table(self.gains, job, store)

    def _pages(self, job: Job, store: Store) -> tuple[Ref, ...]:
        return self.shares.read(store).shares if self.shares else ()

    def _shares_of(self, unit: Unit) -> Iterator[LostShares | None]:
        if not (pages := unit.cached(self._pages)):
            return repeat(None, len(unit.samplings))
        objects = objects_of_unit(unit.store, pages, unit.index)
        return map(LostShares.decode, read_shares(unit.store, objects))


class _Recorder(SolverSums):
    """Stores what each chunk of a unit loses as outliers."""

    def __init__(self, writer: SharesWriter) -> None:
        self._writer = writer

    def add_chunk(self, stored: Chunk, model: NDArray, found: Residuals | None) -> None:
        assert found and found.losses is not None
        places = np.concatenate([np.empty(0, np.int32), *(each.places for each in found.losses)])
        lost = np.concatenate([np.empty(0, np.float32), *(each.lost for each in found.losses)])
        self._writer.add(LostShares(places, lost).encode())


class _PageSums:
    """One facet's page of the shares' objects. A checkpoint has each of its bytes as a number."""

    def __init__(self, facet: Facet, saved: NDArray[np.float64] | None) -> None:
        self._facet = facet
        self._page: Page = {} if saved is None else decode(Page, saved.astype(np.uint8).tobytes())

    def add(self, share: FacetShare) -> None:
        if share.sums is not None:
            self._page |= decode(Page, share.sums.tobytes())

    def snapshot(self) -> NDArray[np.float64]:
        return np.frombuffer(msgspec.json.encode(self._page), np.uint8).astype(float)[None]

    def finish(self, tally: Tally) -> Ref:
        return self._facet.write("shares", msgspec.json.encode(self._page))
