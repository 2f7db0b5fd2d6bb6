"""What a complete run means, by direct sums over the columns of its Measurement Set."""

import io
from collections.abc import Callable
from contextlib import redirect_stdout
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

import numpy as np

from skyfacet.client import Client, RunStatus
from skyfacet.simulate import Simulation
from tests.cubes.test_frames import by_casacore
from tests.support.jobs import COMMAND
from tests.support.polarised_skies import parallactic_angles
from tests.support.wsclean import column

SIZES = {"antennas": 12, "channels": 4, "dumps": 6, "size": 64, "extended": 0, "flagged": 0}
SIMULATION = Simulation("standin", 3, **SIZES, noise=0.05, gain_phase=10)
IMAGE, CENTRE = SIMULATION.image, SIMULATION.pointing.direction
SKY = SIMULATION.model(slice(0, IMAGE.size), slice(0, IMAGE.size))
HERTZ, LIGHT = SIMULATION.frequencies, 299_792_458.0


def command(*words) -> str:
    """Run a command in this process, and return what it prints."""
    with redirect_stdout(io.StringIO()) as printed:
        COMMAND.main(list(map(str, words)), standalone_mode=False)
    return printed.getvalue()


def stokes_i(path, name):
    return column(path, name)[..., [0, -1]].mean(axis=-1)


def squared(pixels):
    """Pad [..., y, x] with zeros above and below, until it is as high as it is wide."""
    margin = (pixels.shape[-1] - pixels.shape[-2]) // 2
    return np.pad(pixels, [(0, 0)] * (pixels.ndim - 2) + [(margin, margin), (0, 0)])


@dataclass(frozen=True)
class Kind:
    """How to submit a run, and which groups of users must take it. All others must refuse it."""

    submit: Callable[[Client], RunStatus]
    users: str
    given: np.ndarray | None = None  # what it takes from its data, beside any model of its own
    cleans: bool = False
    planes: tuple[str, ...] = ("",)  # how their names begin. Each has half the band or the time
    is_fitted: bool = False  # with a polynomial of order 0
    north: float = 0.0  # radians from the data's centre to its own
    stokes: str = "I"
    height: int = IMAGE.size
    is_turned: bool = False  # by --parang
    is_smoothed: bool = False  # its dirty planes, by --common-beam
    frame: str = ""  # casacore's name for its --spectral-frame


@dataclass
class Case:
    """One complete run, with a copy of its set, and a folder for what is exported."""

    client: Client
    path: Path
    kind: Kind
    run: str
    made: list[str] = field(default_factory=list)  # the runs of its users
    _fringes: dict[float, np.ndarray] = field(default_factory=dict)

    def fringes(self, north=0.0):
        """As [row, channel, y, x], for an image whose centre is so far to the north."""
        if north not in self._fringes:
            offsets = (np.arange(IMAGE.size) - IMAGE.size // 2) * IMAGE.pixel
            l, m = np.meshgrid(-offsets, offsets)
            turned = (np.sqrt(1 - l * l - m * m) + 1j * m) * np.exp(1j * north)
            paths = np.tensordot(column(self.path, "UVW"), [l, turned.imag, turned.real - 1], 1)
            self._fringes[north] = np.exp(
                2j * np.pi * paths[:, None] * HERTZ[:, None, None] / LIGHT
            )
        return self._fringes[north]

    @cached_property
    def data(self):
        return stokes_i(self.path, "DATA")

    @cached_property
    def site(self):
        return column(self.path / "ANTENNA", "POSITION").mean(axis=0)

    @cached_property
    def shifts(self):
        """Each row's frequency in the run's frame, over that at the telescope."""
        times, dumps = np.unique(column(self.path, "TIME"), return_inverse=True)
        shifts = [by_casacore(each, self.kind.frame, "TOPO", CENTRE, self.site) for each in times]
        return np.array(shifts)[dumps]

    @property
    def middle_shift(self):
        return self.shifts[(len(self.shifts) - 1) // 2]

    def smoothed(self, pixels, plane):
        """Take a dirty plane from its PSF's beam to its image's, keeping the height of a point."""
        beams = {self.client.manifest(self.run, f"{e}image").image.beam for e in self.kind.planes}
        [common], own = beams, self.client.manifest(self.run, f"{plane}psf").image.beam
        u, v = np.meshgrid(*[np.fft.fftfreq(4 * IMAGE.size, IMAGE.pixel)] * 2)

        def exponent(beam):
            turned = (v - 1j * u) * np.exp(-1j * beam.angle)
            return np.pi**2 * ((turned.real * beam.major) ** 2 + (turned.imag * beam.minor) ** 2)

        taper = np.exp((exponent(own) - exponent(common)) / np.log(16))
        both = np.fft.fft2([pixels, self.image_of(1, plane)], taper.shape)
        image, psf = np.fft.ifft2(both * taper).real[:, : IMAGE.size, : IMAGE.size]
        assert taper.max() < 1 + 1e-9
        return image / psf[IMAGE.size // 2, IMAGE.size // 2]

    @cached_property
    def stokes_q(self):
        q, u = (column(self.path, "DATA") @ each / 2 for each in ([1, 0, 0, -1], [0, 1, 1, 0]))
        angles = parallactic_angles(column(self.path, "TIME"), self.site, CENTRE)[:, None]
        turns = 2 * angles * self.kind.is_turned
        return q * np.cos(turns) - u * np.sin(turns)

    @property
    def window(self):
        """Which pixels of the square the run has."""
        return squared(np.ones((self.kind.height, IMAGE.size)))

    def image(self, run, product):
        return squared(self.client.image(run, product))

    def holds(self, plane):
        """Return the share that a plane has of each [row, channel] sample."""
        if self.kind.frame and plane:
            step, own = HERTZ[1] - HERTZ[0], np.split(HERTZ, 2)[plane.endswith("1-")]
            shifted = np.outer(self.shifts / self.middle_shift, HERTZ)
            return (1 + np.minimum(shifted - own[0], own[-1] - shifted) / step).clip(0, 1)
        times = column(self.path, "TIME")[:, None]
        is_second = times > times.mean() if plane.startswith("t") else HERTZ.mean() < HERTZ
        is_held = is_second == plane.endswith("1-") if "000" in plane else True
        return np.broadcast_to(is_held, self.data.shape)

    def of_pixels(self, pixels, north=0.0):
        return 0 if pixels is None else np.tensordot(self.fringes(north), pixels, 2)

    def of_product(self, run, product, north=0.0, is_flat=False):
        if is_flat or not (terms := self.client.manifest(run, product).image.terms):
            return self.of_pixels(self.image(run, product), north)
        ratios = HERTZ / terms.reference - 1
        images = (self.image(run, f"{product}:{k + 1}") for k in range(terms.count))
        return sum(self.of_pixels(each, north) * ratios**k for k, each in enumerate(images))

    def as_model(self, planes, is_flat=False):
        """Return the visibilities of the run's own model, or else of its dirty image."""
        product = "model" if self.kind.cleans else "image"
        return sum(
            self.of_product(self.run, each + product, self.kind.north, is_flat) * self.holds(each)
            for each in planes
        )

    def gains_of(self, run):
        """As [row, channel, antenna], or 1 if the run has none."""
        made = self.client.status(run).description
        if not (solved := made.nightly_gains.get("obs", made.gains)):
            return np.ones((*self.data.shape, SIZES["antennas"]))
        return self.client.gain_table(solved).evaluate(column(self.path, "TIME"), HERTZ)

    def corrected_by(self, gains):
        rows = np.arange(len(gains))
        first, second = (gains[rows, :, column(self.path, f"ANTENNA{end}")] for end in (1, 2))
        return self.data / (first * second.conj())

    @cached_property
    def corrected(self):
        return self.corrected_by(self.gains_of(self.run))

    @cached_property
    def residual(self):
        own = self.as_model(self.kind.planes) if self.kind.cleans else 0
        return self.corrected - self.of_pixels(self.kind.given) - own

    def image_of(self, visibilities, plane="", north=0.0):
        weights = column(self.path, "WEIGHT")[:, :1] * self.holds(plane)
        summed = np.tensordot((weights * visibilities).conj(), self.fringes(north), 2)
        return summed.real / weights.sum()

    @cached_property
    def last_images(self):
        """The images of what the run leaves of its data, as [plane, y, x]."""

        def left(plane):
            return self.residual + (self.stokes_q - self.data) * ("Q" in plane + self.kind.stokes)

        images = np.array([self.image_of(left(e), e, self.kind.north) for e in self.kind.planes])
        images *= self.window
        if self.kind.is_smoothed:
            images = np.array(list(map(self.smoothed, images, self.kind.planes)))
        return images - self.kind.is_fitted * images.mean(axis=0)

    def result(self, status):
        self.made.append(self.client.wait(status.id).id)
        return self.made[-1]

    def exported(self, name, *options):
        """Export the run to a file of this name, in a folder of its own, unless that is done."""
        path = self.path.with_name(name.replace(".", "-")) / name
        if not (path.parent.exists() and any(path.parent.iterdir())):
            path.parent.mkdir(exist_ok=True)
            command("export", self.run, *options, path)
        return path
