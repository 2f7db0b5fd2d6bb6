"""The notebook's handle on a run."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Self, cast

from astropy.coordinates import SkyCoord
from astropy.table import QTable

from skyfacet.api.schemas.quality import Quality
from skyfacet.client import Client, RunStatus, display
from skyfacet.client.notebook.images import Image
from skyfacet.data import quantities
from skyfacet.data.quantities import Written

if TYPE_CHECKING:
    import xarray


@dataclass(frozen=True)
class Run:
    """A handle on a run in the cluster, which goes on whatever becomes of the notebook."""

    client: Client = field(compare=False)
    id: str

    def __repr__(self) -> str:
        now = self.status()
        text = f"<Run {self.id}: {now.kind} of {now.observation}, {display.state(now)}"
        if now.state != "complete":
            text += f", {display.saved(now)} saved"
        results = [*now.products, *(f"gains of {step}" for step in now.gain_tables)]
        if now.cycles and now.state == "complete":  # and so has dozens
            results = ["image", *["dirty"] * ("dirty" in results), "psf", "model", "residual"]
            results += ["gains"] * bool(now.chief_gains)
        if results:
            text += f"; has {', '.join(results)}"
        return f"{text}; {now.error}>" if now.error else f"{text}>"

    def status(self) -> RunStatus:
        """Fetch the run's present state, progress, steps, products and provenance."""
        return self.client.status(self.id)

    def wait(self, timeout: Written | None = None) -> Self:
        """Show a progress bar until the run is complete. Interrupting this leaves the run going.

        Raises `RunEndedError` if it fails or is cancelled, and `TimeoutError` after `timeout`.
        """
        seconds = None if timeout is None else quantities.duration(timeout)
        with display.watching(self.id) as watch:
            ended = self.client.wait(self.id, seconds, watch)
        display.print_warnings(ended)
        return self

    def cancel(self) -> None:
        """End the run, if it is queued or running."""
        self.client.cancel(self.id)

    def pause(self) -> None:
        """Have the run save its work and free its workers, until it is resumed."""
        self.client.pause(self.id)

    def resume(self) -> None:
        """Let a paused run go on."""
        self.client.resume(self.id)

    def export(
        self,
        path: str | Path,
        products: str | Sequence[str] = "image",
        *,
        centre: SkyCoord | str | tuple[Written, Written] | None = None,
        size: Written | None = None,
        primary_beam: str = "auto",
        pointing: SkyCoord | str | tuple[Written, Written] | None = None,
    ) -> list[Path]:
        """Write some products, such as "image,noise", whole or cut out: see `Client.export`."""
        is_written = centre is not None and not isinstance(centre, SkyCoord)
        return self.client.export(
            self.id,
            path,
            products,
            centre=quantities.direction(centre) if is_written else cast("SkyCoord | None", centre),
            size=size,
            primary_beam=primary_beam,
            pointing=None if pointing is None else quantities.direction(pointing),
        )

    def image(self, product: str = "image") -> Image:
        """Return one of the run's images, such as `"psf"`. No pixel is fetched yet."""
        if product == "psf":
            product = self.status().description.psf
        return Image(self.client, self.id, product)

    def write_planes(self, path: str | Path, *kinds: str) -> list[Path]:
        """Write a cube's images, or other `kinds` such as "psf", and list the files.

        They are one file of each kind if the run was given `cube`, and else one for each plane.
        """
        with display.progress_bar("Writing the planes") as update:
            write = self.client.plane_exporter(self.status())
            return write(self.id, path, kinds or ("image",), update)

    def sources(self) -> QTable:
        """Download the catalogue of sources of a run that has cleaned, brightest first."""
        return self.client.sources(self.id)

    def quality(self, compare_with: str | Path | None = None) -> Quality:
        """Return the verdict on a cleaned image, and judge it by a catalogue too if given one."""
        return self.client.quality(self.id, compare_with)

    def gains(self, product: str | None = None) -> xarray.Dataset:
        """Download one of the run's tables of gains, by default the last, as [time, frequency,
        antenna].
        """
        return self.client.gains(self.id, product)

    def write_gains(self, path: str | Path, product: str | None = None) -> None:
        """Write the run's gains as an H5parm if the path ends in .h5, and otherwise as Zarr."""
        self.client.export_gains(self.id, path, product)

    def to_ms(
        self,
        path: str | Path | list[str | Path],
        column: str | None = None,
        *,
        residual: bool = False,
        write_flags: bool = False,
        copy_to: str | Path | None = None,
        scale_weights: bool | None = None,
        peel: bool = True,
        flag_outliers: bool = True,
    ) -> None:
        """Write the run's visibilities to one or more Measurement Sets that were ingested.

        A prediction goes to MODEL_DATA, unless a `column` is named. Any other run writes
        CORRECTED_DATA, or with `copy_to` a new set: see `Client.export_corrected`.
        """
        from skyfacet.client.corrected import print_reports

        if self.status().kind == "predict" and not (residual or write_flags or copy_to):
            column = column or "MODEL_DATA"
            with display.progress_bar(f"Writing {column}") as update:
                kept = self.client.export_to_ms(self.id, path, update, column)
            for name in kept.values():
                display.print_kept(column, name)
            return
        column = column or "CORRECTED_DATA"
        reports = self.client.export_corrected(
            self.id,
            path,
            column,
            residual=residual,
            write_flags=write_flags,
            copy_to=copy_to,
            scale_weights=scale_weights,
            peel=peel,
            flag_outliers=flag_outliers,
        )
        print_reports(self.client, self.id, column, reports, peel, copy_to)
