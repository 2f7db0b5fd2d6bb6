"""The requests that ingest an observation, and the answers about one."""

from typing import Annotated, Literal, Self

from pydantic import ConfigDict, Field, model_validator

from skyfacet import errors
from skyfacet.api.schemas.bodies import Owner, RequestBody, ResponseBody
from skyfacet.data.contents import Contents
from skyfacet.data.merging import FileSetDescription, SourceFile
from skyfacet.data.sky import Pointing

MAX_CHUNKS_AT_ONCE = 48  # in one request, and so in one stored object and one commit

MAX_PREDICTED_AT_ONCE = 256  # chunks that one request may ask for

MAX_SENDERS = 1024  # of one observation


class SimulationRecipe(RequestBody):
    model_config = ConfigDict(from_attributes=True)

    preset: str
    seed: int = Field(ge=0, lt=2**63)
    options: dict[Annotated[str, Field(max_length=64)], float] = Field(default={}, max_length=64)


class NewObservation(RequestBody):
    owner: Owner
    pointing: Pointing
    fingerprint: str = Field(
        min_length=1,
        max_length=256,
        description="Names the source. An ingest can be resumed only with the same fingerprint.",
    )
    recipe: SimulationRecipe | None = None
    contents: Contents | None = Field(
        default=None, description="Needed for selecting. Every chunk must agree with it."
    )
    senders: int = Field(
        default=0,
        ge=0,
        le=MAX_SENDERS,
        description="In place of contents: how many senders will each declare their own files.",
    )


class NewDelivery(RequestBody):
    fingerprint: str = Field(
        min_length=1,
        max_length=256,
        description="Names this sender's data. It can resume only with the same fingerprint.",
    )
    description: FileSetDescription
    version: str = Field(
        default="",
        max_length=64,
        description="Of its files. The first is kept, for those who share them to compare.",
    )

    @model_validator(mode="after")
    def _has_files(self) -> Self:
        if not self.description.files:
            raise errors.BadInputError("Declare at least one file.")
        return self


class DeliveryInfo(ResponseBody):
    sender: int
    fingerprint: str = Field(default="", description="A digest of the one that it declared.")
    version: str = Field(default="", description="Of its files, when they were first declared.")
    first_chunk: int = Field(description="The chunks of its files follow on from here, in turn.")
    files: list[SourceFile]
    window_numbers: dict[int, int] = Field(
        description="The number that its chunks must give for each window that it declared."
    )

    @property
    def indices(self) -> range:
        return range(self.first_chunk, self.first_chunk + sum(each.chunks for each in self.files))


class IngestProgress(ResponseBody):
    deliveries: list[DeliveryInfo] = Field(description="Of the senders who have declared so far.")
    received: list[tuple[int, int]] = Field(
        description="The chunks that are durable, as ascending runs from a start up to a stop."
    )


class NewStreamedObservation(RequestBody):
    owner: Owner
    recipe: SimulationRecipe


class Seal(RequestBody):
    chunks: int = Field(ge=1, lt=2**31, description="Chunks 0 to chunks - 1 must have arrived.")


class Counts(ResponseBody):
    chunks: int
    visibilities: int = Field(description="Rows x channels, flagged and off-grid ones included.")
    weight_sum: float
    exact_weight_sum: str = Field(description="As a fraction, which no order of adding changes.")
    off_grid: int


class ObservationInfo(ResponseBody):
    name: str
    id: str
    owner: str
    state: Literal["open", "sealed"]
    pointing: Pointing
    fingerprint: str
    accepted: Counts = Field(description="All zero until the observation is sealed.")
    recipe: SimulationRecipe | None
    streamed: bool
    created: float | None = None
    senders: int = 0
    digest: str = Field(default="", description="Of all the chunks that were sent, once sealed.")
