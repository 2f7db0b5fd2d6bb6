"""The workflow of `skyfacet invert` without cleaning: one image, or several sub-bands and Stokes.

Products have WSClean's names, such as 0000-image, Q-image, 0001-psf and MFS-V-image. As there,
each sub-band is weighted by itself, and its first parameter gives the density and the PSF for all.
"""

from dataclasses import dataclass, field, replace

from skyfacet.data.amplitudes import ImageError
from skyfacet.operations import Average, Density, Invert, Psf, Residual
from skyfacet.operations.base import Dataset, Input
from skyfacet.operations.density import BandDensity
from skyfacet.science.weighting import NATURAL, Weighting
from skyfacet.workflows.base import StepHistory, StepOutcome, Workflow


@dataclass(frozen=True)
class Band:
    """The data of one sub-band, or of the whole band."""

    images: dict[str, Dataset]  # by the product's name without the sub-band's, such as Q-image
    weights: Dataset  # for the density and the PSF


@dataclass(frozen=True, kw_only=True)
class Image(Workflow):
    """Image each sub-band in turn, and then average them, which reads no visibilities.

    But if they all but cancel, their mean is made by a pass of its own over all the data.
    """

    bands: tuple[Band, ...]
    means: dict[str, Dataset] = field(default_factory=dict)  # by name, if there are several bands
    weighting: Weighting = NATURAL
    psf: bool = False
    model: Input | None = None  # to subtract
    gains: Input | None = None

    def steps(self, history: StepHistory) -> None:
        several = len(self.bands) > 1
        made = [
            self.sub_band(history, band, f"{number:04}-" if several else "")
            for number, band in enumerate(self.bands)
        ]
        psf = None
        for name, data in self.means.items():
            parts = [each[name] for each in made]
            average = Average(images=tuple(e.result for e in parts), of_psfs=name == "psf", psf=psf)
            directly = None
            if data.precision and all(each.finished for each in parts):
                errors = tuple(map(error_of, parts))
                average = replace(average, precision=data.precision, errors=errors)
                directly = self._whole_band(made, psf)
            mean = history.run(f"MFS-{name}", average, data, directly=directly)
            psf = mean.result if name == "psf" else psf

    def aliases(self, history: StepHistory) -> dict[str, str]:
        prefix, first = "MFS-" if self.means else "", next(iter(self.bands[0].images))
        return {"image": prefix + first} | ({"psf": f"{prefix}psf"} if self.psf else {})

    def _whole_band(self, made: list[dict[str, StepOutcome]], psf: Input | None) -> Invert:
        """Return the pass that makes the mean of the sub-bands' images, each by its own weights."""
        densities = []
        for band, own in zip(self.bands, made, strict=True) if self.weighting.needs_density else ():
            span = band.weights.observation.selection.frequencies
            assert span
            densities.append(BandDensity(span[0], own["density"].result))
        invert = Invert(
            weighting=self.weighting, band_densities=tuple(densities), gains=self.gains, psf=psf
        )
        return invert_or_residual(self.model, invert)

    def sub_band(self, history: StepHistory, band: Band, prefix: str) -> dict[str, StepOutcome]:
        """Take one sub-band's steps, and return them by product. With a prefix it may be empty."""
        invert = Invert(weighting=self.weighting, gains=self.gains, may_be_empty=bool(prefix))
        made = {}
        if self.weighting.needs_density:
            density = Density(weighting=self.weighting, gains=self.gains, may_be_empty=bool(prefix))
            made["density"] = history.run(f"{prefix}density", density, band.weights)
            invert = replace(invert, density=made["density"].result)
        if self.psf:
            made["psf"] = history.run(f"{prefix}psf", Psf(**vars(invert)), band.weights)
            invert = replace(invert, psf=made["psf"].result)
        for name, data in band.images.items():
            operation = invert_or_residual(self.model, replace(invert, precision=data.precision))
            made[name] = history.run(prefix + name, operation, data)
        return made


def error_of(image: StepOutcome) -> ImageError:
    return ImageError.of(image.statistics)


def invert_or_residual(model: Input | None, invert: Invert) -> Invert:
    """Return the operation that images the data as `invert` does, less a model if there is one."""
    return Residual(**vars(replace(invert, model=model))) if model else invert
