"""Artifacts: the immutable results that steps make, and the one rule by which they are kept.

An artifact is a small description that names its objects in the store, each with its checksum. A
step's manifest holds its artifacts, and a run's record names its manifests. An object is kept for
as long as it can be reached from a record in this way: see `Runs.referenced_objects`.

Visibilities are too many for a manifest. Each unit has a receipt in the catalog, which names an
index in the store, which names the unit's chunks.
"""

from collections.abc import Iterator
from dataclasses import dataclass, is_dataclass, replace
from typing import Literal, NamedTuple, Self

from skyfacet.data.amplitudes import PredictedSums
from skyfacet.data.chunks import Tally
from skyfacet.data.listed import ListDrawing, ListedSource
from skyfacet.data.sky import Beam, ImageGeometry, Pointing
from skyfacet.data.solutions import SolutionAxes
from skyfacet.data.spectra import ImagedBand, IndexCurve, TaylorTerms
from skyfacet.science.calibration import GainSolveSetup, GainSummary
from skyfacet.science.calibration.gains.directions import (
    Chain,
    Spared,
    SubtractedTransient,
    SurveyedSky,
)
from skyfacet.science.calibration.gains.nightly import Night
from skyfacet.store import Ref

ArtifactKind = Literal["image", "density", "gains", "sources", "visibilities", "planes"]


@dataclass(frozen=True)
class StoredImage:
    """An image of one or more planes, as square tiles: plane by plane, and then row by row.

    A tile is a bare little-endian [y, x] array, padded with zeros to the full tile size, unless
    its key says that it is `packed`. None is a tile of zeros. Readers of pixels take the first
    plane.

    The first plane is always the whole band's. It is followed by each of the `sub_bands`, or in a
    model with a spectrum, by each of its `terms`.
    """

    geometry: ImageGeometry
    pointing: Pointing
    tile: int
    dtype: Literal["float32", "float64"]
    tiles: tuple[Ref | None, ...]
    beam: Beam | None = None  # fitted to the PSF, if the run made one
    unit: str = "Jy/beam"
    sub_bands: tuple[ImagedBand, ...] = ()
    terms: TaylorTerms | None = None
    has_index: bool = False  # the last plane is the spectral index, and NaN where there is none
    index_curve: IndexCurve = "parabola"  # with which those were fitted
    band_weights: tuple[ImagedBand, ...] = ()
    """If it has no sub-bands, how its imaging weights are spread over the pieces of its band."""
    max_uv: float | None = None  # wavelengths, if it is a list that is wrong on longer baselines
    listed: tuple[ListedSource, ...] = ()  # which a direct sum adds to a model's pixels
    drawing: ListDrawing | None = None  # if an upload's pixels stand for a list
    tolerance: float | None = None
    """If a coarse kernel made it, its error as a share of the brightest that went into it."""
    solutions: SolutionAxes | None = None
    """If it is an upload of gains, their axes. Its tiles then hold their values, in order."""

    @property
    def planes(self) -> int:
        return -(-len(self.tiles) // self._tiles_per_plane)

    def plane(self, index: int) -> Self:
        """Return one plane, as an image of its own."""
        count = self._tiles_per_plane
        tiles = self.tiles[index * count : (index + 1) * count]
        own = replace(self, tiles=tiles, sub_bands=(), terms=None, has_index=False)
        if 0 < index <= len(self.sub_bands):
            band = self.sub_bands[index - 1]
            where = replace(self.pointing, frequency=band.frequency, bandwidth=band.high - band.low)
            return replace(own, pointing=where, beam=band.beam)
        if index and self.terms:
            return replace(own, pointing=replace(self.pointing, frequency=self.terms.reference))
        return replace(own, unit="") if index and self.has_index else own

    @property
    def tile_bytes(self) -> int:
        """The bytes of a tile's bare pixels."""
        return self.tile**2 * {"float32": 4, "float64": 8}[self.dtype]

    @property
    def term_planes(self) -> range:
        """The planes that hold a model's terms. A flat model is its own only term."""
        return range(1, 1 + self.terms.count) if self.terms else range(1)

    @property
    def sub_band_planes(self) -> range:
        """The planes that hold the sub-bands. An image without any is its own only sub-band."""
        return range(1, 1 + len(self.sub_bands)) if self.sub_bands else range(1)

    def term(self, power: int) -> Self:
        """Return one term of a model, as an image of its own."""
        return self.plane(self.term_planes[power])

    def sub_band(self, number: int) -> Self:
        """Return one sub-band, as an image of its own."""
        return self.plane(self.sub_band_planes[number])

    @property
    def _tiles_per_plane(self) -> int:
        return (-(-self.geometry.size // self.tile)) ** 2


@dataclass(frozen=True)
class StoredDensity:
    """A stored grid of summed weights, as the tiles of a `WeightGrid`.

    None is a tile of zeros.
    """

    shards_per_axis: int
    mean: float  # sum D^2 / sum D
    tiles: tuple[Ref | None, ...]
    scale: float = 1.0  # by which a pass multiplies the imaging weights, until it has its result
    dtype: Literal["<f4", "<f8"] = "<f4"  # the first is that of format 4


@dataclass(frozen=True)
class StoredGains:
    """A stored table of gains, in tiles that are each an [interval, antenna] array of solutions.

    A chain has one more tile at the end: its bandpass's logarithm, as complex64 [antenna, bin].
    """

    solving: GainSolveSetup
    summary: GainSummary
    tiles: tuple[Ref, ...]
    amplitudes_applied: bool = True  # otherwise the gains are read as their phases alone
    chain: Chain | None = None
    screen_tiles: tuple[Ref, ...] = ()  # as the chain's `screen` describes them

    @property
    def solved_screen_tiles(self) -> tuple[Ref, ...]:
        screen = self.chain and self.chain.screen
        return self.screen_tiles[screen.sky_tiles :] if screen else ()


@dataclass(frozen=True)
class ListedSky:
    """A model's largest pixels, as the sky that screens act on: see `Screen`."""

    tiles: tuple[Ref, ...]
    lowest_rank: int
    terms: int
    band: tuple[float, float]  # Hz, that of the gains which it is for


@dataclass(frozen=True)
class StoredNights:
    """The gains of several observations, which each have their own."""

    nights: tuple[Night, ...]
    tables: tuple[Ref, ...]  # manifests that have `gains`
    kept: int  # how many of them a gridder has room to keep open
    outside: SurveyedSky | None = None  # the sources that they subtract, with their mean fluxes


class ChunkRange(NamedTuple):
    """The byte range of a stored object that holds a predicted chunk, as complex64
    [row, channel] or in the form of `skyfacet.state.predictions.packing`.
    """

    object: int  # its place in the `refs` of its `ChunkIndex`
    start: int  # bytes
    size: int
    checksum: str
    packed: bool = False


@dataclass(frozen=True)
class ChunkIndex:
    """Where the predicted chunks of one unit are. It is kept in the store, beside them."""

    refs: tuple[Ref, ...]  # the objects, each of which holds some whole chunks
    ranges: tuple[ChunkRange, ...]  # one for each of the unit's members, in the plan's order


@dataclass(frozen=True)
class Receipt:
    """The catalog's record that a unit's results are durable. Its size does not depend on them."""

    tally: Tally
    index: Ref | None = None  # a `ChunkIndex`, whose chunks alone may be read, or a `PlaneRecord`
    report: str = ""  # in place of chunks, what a `Rewrite` has to say of its unit, as JSON
    sums: PredictedSums | None = None  # of its chunks' visibilities
    outcome: Literal["made", "made before", "lacks scratch"] = "made"  # only the first is progress


@dataclass(frozen=True)
class StoredPlanes:
    """The planes of a cube, each of which has a receipt too: see `state.cubes.planes`."""

    records: Ref  # the encoded `PlaneList`
    scattered: tuple[Ref, ...] = ()  # for each Stokes parameter, the `Scratch` that they have read


@dataclass(frozen=True)
class Manifest:
    """A finished step's artifacts, with the proof that it counted every chunk exactly once."""

    accepted: Tally  # by ingest
    counted: tuple[Tally, ...]  # by each facet; or for visibilities, one over all receipts
    image: StoredImage | None = None
    density: StoredDensity | None = None
    gains: StoredGains | None = None
    sources: tuple[Ref, ...] = ()  # for each facet, bare rows of `SOURCE`
    scattered: tuple[Ref, ...] = ()  # where a regrouping's blocks of loads are, or a cube's pieces
    sources_have_indices: bool = False  # a sixth column
    sources_have_islands: bool = False  # a seventh and an eighth
    sources_have_fits: bool = False  # thirteen more
    accuracy: float | None = None
    """The relative error that the step is within, if it has bounded that. It is the accuracy that
    was asked for, unless the result cancels so nearly that no kernel could reach it."""
    surveyed: SurveyedSky | None = None
    planes: StoredPlanes | None = None
    spared: tuple[Spared, ...] = ()
    transients: tuple[SubtractedTransient, ...] = ()
    shares: tuple[Ref, ...] = ()  # that its outliers have lost: the pages of `state.shares`
    nights: StoredNights | None = None  # in place of `gains`, and only as an input
    listed_sky: ListedSky | None = None  # of a model, for the solve that follows it

    @property
    def source_columns(self) -> int:
        later = 2 * self.sources_have_islands + 13 * self.sources_have_fits
        return 5 + self.sources_have_indices + later


def refs_in(value: object, is_described: bool = False) -> Iterator[Ref]:
    """Yield every reference to a stored object that is nested anywhere in `value`.

    Only in the description of an operation or a workflow does a dict stand for one. The keys of
    other dicts may have been chosen by a user.
    """
    if isinstance(value, Ref):
        yield value
    elif is_described and isinstance(value, dict) and _has_fields_of_ref(value):
        yield Ref(**value)
    elif is_dataclass(value):
        for name, each in vars(value).items():
            yield from refs_in(each, name == "operation")
    elif isinstance(value, tuple | list | dict):
        for each in value.values() if isinstance(value, dict) else value:
            yield from refs_in(each, is_described)


def _has_fields_of_ref(value: dict[str, object]) -> bool:
    return {name: type(each) for name, each in value.items()} == Ref.__annotations__
