"""What the catalog holds, and under which keys.

leader                  Leader       its version fences every commit of the coordinator
lease                   Lease        rewritten by the leader's supervisor to show that it lives
store                   (hex)        the store's identity: see `identity`
nodes/NAME              Node
drains/NAME             Drain        the node is to be given no work
observations/NAME       Observation
chunks/ID/PAGE/INDEX    (a row of the chunk table) until its page is stored
chunks/ID/pages/PAGE    (empty)      the page has rows
chunks/ID/stored/PAGE   StoredPage   the page is full and in the store; the observation is open
chunks/ID/latest        (empty)      rewritten with each row, so that sealing misses none
models/ID               StoredImage
claims/ID               Claim        whose the model is, from its first tile on
runs/ID                 Run
queue/ID                Ticket       exists exactly while the run is queued or running
live/ID                 Live         how a pass is going; not durable work, and no promise
predicted/ID/UNIT       Receipt
sweep/ID                (empty)      the run has ended, and its orphans are yet to be deleted
unstarted/ID            Run          a copy that earlier versions made; it goes when the run ends
recent/ID               Run          a copy, for as long as it is among the last to have ended
standing                Standing     how the cluster has been shared of late
users/NAME              User         see `users`
deleted/FOLDER          (empty)      see `deletion`, also for `used/` and `deletions`
trash/FOLDER            (a record)   that of a deleted thing, until its objects have gone
"""

import logging
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from fractions import Fraction
from functools import lru_cache
from typing import Any, Literal, TypeVar

import msgspec

from skyfacet.catalog import Entry
from skyfacet.data.chunks import Tally
from skyfacet.data.selection import EVERYTHING, Selection
from skyfacet.data.sky import Beam, ImageGeometry, Pointing
from skyfacet.errors import BadInputError, UnreadableError
from skyfacet.science.calibration import GainSummary, Solving
from skyfacet.science.calibration.safeguards import worth_applying
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import NATURAL, Weighting
from skyfacet.store import Bytes, Ref

log = logging.getLogger(__name__)

T = TypeVar("T")
RunState = Literal["queued", "running", "complete", "failed", "cancelled"]
RunKind = Literal["invert", "predict", "solve", "selfcal"]
StepKind = Literal["density", "psf", "image", "predict", "solve", "model", "restored"]
Priority = Literal["low", "normal", "high", "urgent"]

MAX_FLAGGED = 0.5
"""The share of its gains that a solve may flag, if self-calibration is to apply the rest."""

VISIBILITY_BYTES = 8
"""What a predicted visibility counts for against a quota."""


@dataclass(frozen=True)
class Leader:
    epoch: int
    node: str
    engine: str  # host:port of this epoch's Ray head


@dataclass(frozen=True)
class Lease:
    beat: int = 0  # goes up by one about every second, whoever leads: the cluster's own clock
    released: bool = False  # the leader has stood down, so nobody need wait for it


@dataclass(frozen=True)
class Node:
    name: str
    host: str
    pid: int  # of the supervisor
    cores: int  # one gridder for each
    gridder_memory: int  # the cap on each gridder, bytes
    facet_memory: int  # the cap on the node's facet worker, bytes
    url: str | None  # of its HTTP API
    seen: float  # Unix time of its last report; for display only
    epoch: int = 0  # of the engine that it has joined
    beat: int = 0  # of the lease, when it last reported
    workers: int = 0  # gridder and facet worker processes now running
    memory_kills: int = 0  # workers that this supervisor has killed for passing their cap
    overflowed: int = 0  # the process id of the last facet worker among them
    may_lead: bool = True
    reaches_store: bool = True
    gridder_resident: int = 0  # bytes that its largest gridder holds
    facet_resident: int = 0  # and its facet worker
    memory: int = 0  # of the machine, bytes
    memory_available: int = 0
    load: float = 0.0  # of the machine, over the last minute

    @property
    def can_work(self) -> bool:
        return bool(self.cores) and self.reaches_store


@dataclass(frozen=True)
class Drain:
    vacated: bool = False  # the node holds no unit and no facet, and no coordinator will use it
    stand_down: int | None = None  # the fence of a coordinator there that has saved every run


@dataclass(frozen=True)
class Recipe:
    """All that is needed to generate a simulated observation again."""

    preset: str
    seed: int
    options: dict[str, float] = field(default_factory=dict)


@dataclass(frozen=True)
class Observation:
    name: str
    id: str
    owner: str
    pointing: Pointing
    fingerprint: str  # of the source: an ingest may be resumed only from the same one
    state: Literal["open", "sealed"] = "open"
    table: Ref | None = None  # each chunk's footprint and checksums; set by sealing
    accepted: Tally = field(default_factory=Tally)  # set by sealing
    recipe: Recipe | None = None
    streamed: bool = False  # chunks are generated from the recipe when wanted, and not stored
    contents: Ref | None = None  # the encoded Contents, which may be too large for the catalog
    members: tuple["Observation", ...] = ()  # if it is a run's view of these: see `views`
    selection: Selection = EVERYTHING  # of a view, whose `table` says which chunks it touches
    created: float | None = field(default=None, compare=False)  # Unix time
    chunk_bytes: int = 0  # in the store, for a quota; set by sealing
    senders: int = 0  # that must each declare their files, if it comes from files: see `senders`


@dataclass(frozen=True)
class StoredPage:
    """A page of an observation's chunk table, and the sum of its chunks."""

    ref: Ref
    tally: Tally
    chunk_bytes: int


@dataclass(frozen=True)
class StoredImage:
    """An image as square tiles, row by row. A tile is a bare little-endian [y, x] array, padded
    with zeros to the full tile size, so it is also a Zarr chunk. None is a tile of zeros."""

    geometry: ImageGeometry
    pointing: Pointing
    tile: int
    dtype: Literal["float32", "float64"]
    tiles: tuple[Ref | None, ...]
    beam: Beam | None = None  # fitted to the PSF, if the run made one
    unit: str = "Jy/beam"


@dataclass(frozen=True)
class StoredDensity:
    """A `WeightGrid`'s tiles in order, as bare little-endian float32. None is a tile of zeros."""

    shards_per_axis: int
    mean: float  # sum D^2 / sum D
    tiles: tuple[Ref | None, ...]


@dataclass(frozen=True)
class Claim:
    owner: str
    created: float | None = None


@dataclass(frozen=True)
class StoredGains:
    """Tiles of whole intervals in order, each a bare [interval, antenna] array of `solved_type`."""

    solving: Solving
    summary: GainSummary
    tiles: tuple[Ref, ...]
    amplitudes_applied: bool = True  # otherwise the gains are read as their phases alone


@dataclass(frozen=True)
class Checkpoint:
    """A folded facet with its ledger, as one object."""

    copies: tuple[Ref, ...]  # all alike; those found damaged are left out
    units: int  # in its ledger
    done: float  # their share of the pass's cost


@dataclass(frozen=True)
class Receipt:
    """The predicted chunks of one unit, in the unit's order. Only these may be read."""

    chunks: tuple[int, ...]  # a chunk that is cut is named once for each part that the unit has
    refs: tuple[Ref, ...]  # each a bare little-endian complex64 [row, channel] array
    tally: Tally


@dataclass(frozen=True)
class Manifest:
    """Proof of what a finished step counted, and the names of its results."""

    accepted: Tally  # by ingest
    counted: tuple[Tally, ...]  # invert: by each facet; predict: one, over all receipts
    image: StoredImage | None = None
    density: StoredDensity | None = None
    gains: StoredGains | None = None
    sources: tuple[Ref, ...] = ()  # for each facet, bare rows of `SOURCE`

    @property
    def tiles(self) -> list[Ref]:
        results = self.image, self.density, self.gains
        tiles = [tile for result in results if result for tile in result.tiles if tile]
        return [*tiles, *self.sources]


@dataclass(frozen=True)
class Step:
    """One pass of a run. Once it has a manifest, that never changes."""

    name: str  # its own within the run, and that of its product
    kind: StepKind
    observation: Observation
    plan: Ref
    share: float = 1.0  # of the run's progress
    model: Ref | None = None  # the encoded StoredImage to predict, or to subtract
    weighting: Weighting = NATURAL
    density: str | None = None  # the earlier step that its weights come from
    psf: str | None = None  # the earlier step that its beam comes from
    gains: str | Ref | None = None  # to apply: an earlier step's, or another run's manifest
    solve: Ref | None = None  # the encoded Solving, if it finds gains against its model
    averages: tuple[str, ...] = ()  # earlier steps whose mean it is, if it reads no visibilities
    may_be_empty: bool = False  # and then gives zeros, as a sub-band that is all flagged does
    cleaning: Cleaning | None = None
    mask: Ref | None = None  # the encoded StoredImage, outside which nothing is cleaned
    cleaned: bool = False  # its model is the latest that the run has made, if it has made any
    series: str = ""  # the cycles that it is dropped with, if they end early: see `sequels`
    pooling: int = 0  # how many of its solve's intervals are joined; 0 if that must stay at 1
    thin: bool = False  # its observation is a part of the run's: see `thinning`
    result_bytes: int = 0  # for a quota; 0 if an old version queued it
    inherits: Ref | None = None  # another run's manifest, if it only copies that result
    discarded: bool = False  # it diverged, or did not improve the image
    expired: bool = False  # its image is kept no longer: see `retention`
    manifest: Ref | None = None  # set in the commit that ends the step
    statistics: dict[str, float] = field(default_factory=dict)

    @property
    def reads_data(self) -> bool:
        return not (self.averages or self.cleaning or self.inherits)

    @property
    def has_gains(self) -> bool:
        return bool(self.manifest and (self.solve or self.kind == "solve"))

    @property
    def calibrates(self) -> bool:
        """Whether it has gains that are fit to apply."""
        return self.has_gains and self.statistics.get("flagged_fraction", 0) <= MAX_FLAGGED

    @property
    def helps(self) -> bool:
        """Whether those gains are better than none. A copy is made only of such."""
        return bool(self.inherits) or worth_applying(self.statistics)


@dataclass(frozen=True)
class Provenance:
    """What a run was made from and with, for its results to carry."""

    version: str = ""  # of the software that accepted it
    settings: dict[str, Any] = field(default_factory=dict)  # the request, as JSON
    inputs: dict[str, str] = field(default_factory=dict)  # each one's name, and its fingerprint


@dataclass(frozen=True)
class Run:
    id: str
    owner: str
    kind: RunKind
    observation: Observation  # as sealed
    checkpoint_seconds: float
    submitted: float  # Unix times, for display
    steps: tuple[Step, ...] = ()  # done one after another
    provenance: Provenance = field(default_factory=Provenance)
    state: RunState = "queued"
    priority: Priority = "normal"
    paused: bool = False
    stored_bytes: int = 0  # what its results count for against a quota, from submission on
    progress: float = 0.0  # committed work only; 1 only when complete
    checkpoints: dict[int, Checkpoint] = field(default_factory=dict)  # of `step`, by facet
    started: float | None = None
    finished: float | None = None
    error: str | None = None
    warnings: tuple[str, ...] = ()
    lost_progress: float = 0.0  # the part of `progress` whose checkpoints the store has damaged
    statistics: dict[str, float] = field(default_factory=dict)  # timings and peak memory, of `step`
    off_grid: int | None = None  # from the manifest, so that a status never needs the store

    @property
    def steps_done(self) -> int:
        return sum(step.manifest is not None for step in self.steps)

    @property
    def step(self) -> Step:
        """The one under way, or the last."""
        return self.steps[min(self.steps_done, len(self.steps) - 1)]

    @property
    def step_progress(self) -> float:
        """The part of `step` that `progress` stands for."""
        if self.step.manifest:
            return 1.0
        return max(self.progress - self.worth(0), 0) / self.step.share

    @property
    def products(self) -> list[str]:
        """The images that can be read."""
        kinds = "psf", "image", "model", "restored"
        kept = (each for each in self.steps if each.manifest and not each.expired)
        return [each.name for each in kept if each.kind in kinds]

    @property
    def sound_steps(self) -> list[Step]:
        """Those that have finished, and did not diverge."""
        return [each for each in self.steps if each.manifest and not each.discarded]

    @property
    def rounds(self) -> list[Step]:
        """The sound steps of minor cycles. Each has measured the residual before it."""
        return [each for each in self.sound_steps if each.kind == "model" and not each.inherits]

    @property
    def quietest(self) -> Step:
        """The round that found the least noise, in as much of the data as the last one saw."""
        rounds = self.rounds
        alike = (each for each in rounds if each.thin == rounds[-1].thin)
        return min(alike, key=lambda each: each.statistics["noise"])

    def part_read(self, step: Step) -> float:
        """The share of the run's visibilities that the step reads."""
        whole = self.observation.accepted.visibilities
        return step.observation.accepted.visibilities / whole if step.reads_data else 0.0

    def thermal_noise(self, step: Step) -> float | None:
        """Return the latest estimate, up to this step, of the thermal noise in Jy/beam.

        Only passes that subtract a model make one, and only if the data allow it.
        """
        earlier = reversed(self.steps[: self.steps.index(step) + 1])
        alike = (each.statistics for each in earlier if each.thin == step.thin)
        return next((each["thermal_noise"] for each in alike if "thermal_noise" in each), None)

    def latest(self, kind: StepKind) -> Step | None:
        return next((each for each in reversed(self.sound_steps) if each.kind == kind), None)

    @property
    def gain_tables(self) -> list[str]:
        """The steps whose gains can be read."""
        return [each.name for each in self.steps if each.has_gains]

    @property
    def chief_gains(self) -> str | None:
        """The last table; or in self-calibration, the one that the latest residual applies."""
        if self.kind != "selfcal":
            return next(reversed(self.gain_tables), None)
        residual = self.latest("image")
        return residual.gains if residual and isinstance(residual.gains, str) else None

    def product_meant_by(self, name: str) -> str:
        """Among several images, `image` means the first over the whole band; and so for `psf`.

        In a run that cleans, `model` and `residual` mean the latest.
        """
        if name in ("model", "residual") and any(each.cleaning for each in self.steps):
            latest = self.latest("model" if name == "model" else "image")
            return latest.name if latest else name
        alike = [each for each in self.steps if name == each.name] or [
            each for each in self.steps if name == each.kind and not each.may_be_empty
        ]
        return alike[0].name if alike else name

    def worth(self, part: float) -> float:
        """The progress of the steps before `step`, and of this part of it."""
        before = self.steps[: min(self.steps_done, len(self.steps) - 1)]
        return sum(step.share for step in before) + part * self.step.share

    def result_of(self, step: str | None) -> Ref | None:
        """The manifest of the step of this name, if it is done."""
        return next((each.manifest for each in self.steps if each.name == step), None)


@dataclass(frozen=True)
class _OnePass:
    """How a run's record held its only step, before runs had several."""

    plan: Ref
    model: Ref | None = None
    manifest: Ref | None = None


@dataclass(frozen=True)
class Ticket:
    """A run's place in the queue: what is asked of all runs at once, so that one scan tells it."""

    owner: str = ""
    priority: Priority = "normal"
    paused: bool = False
    needs: tuple[str, ...] | None = None  # store folders; None if an old version queued it
    effort: float | None = None  # estimated core-seconds, of all its steps; likewise
    accepted: int = 0  # the version that the ticket first had, once it has been rewritten


@dataclass(frozen=True)
class Standing:
    use: dict[str, float] = field(default_factory=dict)  # by owner: core-seconds, which fade
    waiting: tuple[str, ...] = ()  # runs, in the order that they would start


@dataclass(frozen=True)
class Live:
    streamed: float  # share of the run that is done or in workers' memory; a fault may lower it
    rate: float  # visibilities/s over the last few seconds
    gridded: int  # visibilities so far in this epoch, replays included
    waiting_for: str  # what holds the pass back, in a few words
    updated: float
    placement: dict[str, list[int]] = field(default_factory=dict)  # node name -> its facets
    facets_streamed: tuple[float, ...] = ()  # invert: the share of the pass that each facet holds
    sample_streamed: bytes = b""  # a bit for each chunk of `Plan.sample`

    def of(self, run: Run) -> "Live":
        """As users are told it. Only the record says whether a run is paused, so the two agree."""
        at_rest = run.paused and not self.placement
        return replace(self, waiting_for="its owner to resume it") if at_rest else self


def encode(record: object) -> bytes:
    """Encode a record as JSON, or raise `BadInputError` if it could not be decoded again.

    JSON has no infinity or NaN, and dataclasses do not check their fields. Every record is
    therefore decoded once here, so that nothing is ever stored that would fail each of its readers.
    """
    try:
        data = msgspec.json.encode(record, enc_hook=_fraction_to_text)
        msgspec.json.decode(data, type=type(record), dec_hook=_fraction_from_text)
    except (msgspec.MsgspecError, ValueError) as error:
        raise BadInputError(
            f"A value is not finite or not valid, so it cannot be stored ({error}): "
            "check the data and the options for extreme values."
        ) from error
    return data


def decode(kind: type[T], data: Bytes) -> T:
    """Decode a record of this type, or raise `UnreadableError`."""
    try:
        return msgspec.json.decode(data, type=kind, dec_hook=_fraction_from_text)
    except (msgspec.MsgspecError, ValueError) as error:
        raise UnreadableError(
            f"A stored record cannot be read ({error}): use the version of Skyfacet that wrote "
            "it, or cancel or delete what it describes."
        ) from error


def readable(entries: Mapping[str, Entry], decoder: Callable[[bytes], T]) -> dict[str, T]:
    """Decode catalog entries, by key. Any that cannot be read is logged and left out.

    Every loop over many records uses this, so that one bad record cannot stop it.
    """
    records = {}
    for key, entry in entries.items():
        try:
            records[key] = decoder(entry.value)
        except UnreadableError as error:
            _report_unreadable(key, entry.version, str(error))
    return records


@lru_cache(maxsize=1024)  # so that a loop which polls logs each version of a record only once
def _report_unreadable(key: str, version: int, reason: str) -> None:
    log.error("Skipping version %d of %s in the catalog. %s", version, key, reason)


def decode_run(data: Bytes) -> Run:
    run = decode(Run, data)
    if run.steps:
        return run
    kind: StepKind = "image" if run.kind == "invert" else "predict"
    step = Step(kind, kind, run.observation, **vars(decode(_OnePass, data)))
    step = replace(step, statistics=run.statistics, result_bytes=run.stored_bytes)
    return replace(run, steps=(step,))


def _fraction_to_text(value: object) -> str:
    if not isinstance(value, Fraction):
        raise NotImplementedError(type(value))
    return str(value)


def _fraction_from_text(kind: type, text: Any) -> Fraction:
    return Fraction(text)
