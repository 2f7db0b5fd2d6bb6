"""One sweep along the rows of a block, which makes all that a pass wants of each sample.

    R = V / (g_p conj(g_q)) - M - sum_d (E_pd conj(E_qd) - inside_d) S_d

as in `chain`. It then weighs each residual against its row's limit, and makes the sums of
`antenna_sums`. The limits come from the medians of all the rows, which need only every so-manieth
channel. So a `glimpse` of those comes first if there are sums to make. Without sums, the sweep
comes first, and leaves a `Digest`. The loops are in science/calibration/native/loops.hpp, and read
the fields of these records by name.
"""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration import _native
from skyfacet.science.calibration.gains.chain import Floats, Visibilities
from skyfacet.science.calibration.residuals.loudness import median_step

Singles = NDArray[np.float32]
Edges = NDArray[np.intp]
"""The bounds of some consecutive ranges: the first of each, and then the end of the last."""


def edges_of(labels: NDArray[np.intp]) -> Edges:
    """Return the edges of the runs of equal labels."""
    begins = np.ones(len(labels) + 1, bool)
    begins[1:-1] = labels[1:] != labels[:-1]
    return np.flatnonzero(begins)


class RowGains(NamedTuple):
    """A chain of gains, at some rows and channels."""

    good: NDArray[np.bool_]  # [row, 2], whether each antenna's gain is unflagged
    antennas: NDArray[np.integer]  # [row, 2]
    logarithms: NDArray[np.complex128]  # [1 + direction, row, term], of G_p conj(G_q) and each E's
    paths: Floats  # [row, point], metres

    basis: Floats  # [term, channel], the `fast_basis`
    waves: Floats  # [channel], turns for each metre
    spectra: Floats  # [point, channel], Jy
    offsets: Floats  # [channel], Hz from the middle of its bin of the bandpass
    channel_bins: NDArray[np.intp]  # [channel]

    bandpass: Visibilities  # [antenna, bin, (logarithm, slope)], which may have no bins
    point_edges: Edges  # of each direction's points
    inside: NDArray[np.bool_]  # [direction]

    @property
    def are_good(self) -> NDArray[np.bool_]:
        """Which rows have two unflagged gains."""
        return self.good[:, 0] & self.good[:, 1]

    @property
    def bin_edges(self) -> Edges:
        return edges_of(self.channel_bins)

    @property
    def bins(self) -> NDArray[np.intp]:
        return self.channel_bins[self.bin_edges[:-1]]

    def at_every(self, step: int) -> Self:
        names = "basis", "waves", "spectra", "offsets", "channel_bins"
        return self._replace(**{name: getattr(self, name)[..., ::step] for name in names})


class Limits(NamedTuple):
    """The rule for the share that a sample keeps of its weight in a solve. Arrays are [row].

    Its excess is |R| sqrt(W) times its row's scale. The share falls evenly from 1 to 0 along the
    `ramp` of excesses, is no more than the cap, and is then multiplied by the factor.
    """

    ramp: tuple[float, float]
    scales: Singles
    caps: Singles
    factors: Singles
    images: Singles  # the most that images keep of each row

    @property
    def whole_rows(self) -> NDArray[np.bool_]:
        """Which rows lose something of every sample."""
        return (self.caps < 1) | (self.factors < 1) | (self.images < 1)


class Summing(NamedTuple):
    """How a sweep is to make the sums of a refinement."""

    weights: Singles  # [row, channel], before the outliers lose theirs
    used: NDArray[np.bool_]  # [row], whether it counts in `RowSums.by_channel`
    bin_edges: Edges
    delay_edges: Edges
    scale: float = 1.0  # by which the model is multiplied, in the sums alone
    with_added: bool = True  # whether the whole sky includes what the directions add to the model


class RowSums(NamedTuple):
    """Sums of W R conj(J) and W |J|^2, where J is the whole sky unless they say otherwise."""

    parts: Singles  # [part of the sky, row, column], as the first 12 columns of `antenna_sums`
    weights: Singles  # [row, 2], the sums of W after and before the outliers lose theirs
    by_bin: Singles  # [row, run of `bin_edges`, (real, imaginary, power)]
    by_delay: Singles  # likewise for `delay_edges`
    by_channel: Singles  # [direction, (real, power), channel], or 0 for one inside the image


class Swept(NamedTuple):
    """What a sweep has made."""

    residuals: Visibilities  # [row, channel]; finite where the weight is 0
    places: NDArray[np.int32]  # the ascending flat indices of weighted samples that lose something
    shares: Singles  # that those keep in a solve
    sums: RowSums | None

    def shares_at(self, places: NDArray[np.integer]) -> Singles:
        """Return the share of any samples, by their flat indices."""
        found = self.places.searchsorted(places)
        is_listed = np.append(self.places, -1)[found] == places
        return np.where(is_listed, np.append(self.shares, np.float32(1))[found], 1)


class Glimpse(NamedTuple):
    """Some rows, at only those channels that give their medians."""

    residuals: Visibilities
    weights: Singles


@dataclass(frozen=True)
class Rows:
    """Some rows that are ready to be swept. The arrays are [row, channel], with any strides."""

    visibilities: Visibilities
    weights: Singles
    model: Visibilities
    gains: RowGains | None = None

    def sweep(self, limits: Limits | None = None, summing: Summing | None = None) -> Swept:
        residuals, places, shares, sums, _ = _native.sweep(self, self.gains, limits, summing, 0)
        return Swept(residuals, places, shares, RowSums(*sums) if summing else None)

    def digested(self) -> "DigestedRows":
        """Sweep the rows before they have limits, which is quicker if no sums will be wanted."""
        step = median_step(self.weights.shape[1])
        residuals, *_, digest = _native.sweep(self, self.gains, None, None, step)
        given = self.visibilities, self.weights, self.model, self.gains
        return DigestedRows(*given, swept=residuals, digest=Digest(*digest))

    @cached_property
    def weight_totals(self) -> Floats:
        """The sum of each row's weights, and the number that are not 0, as [2, row]."""
        return _native.total_weights(self.weights)

    @cached_property
    def residuals(self) -> Visibilities:
        return self.sweep().residuals

    @cached_property
    def glimpse(self) -> Glimpse:
        step = median_step(self.weights.shape[1])
        if step == 1:
            return Glimpse(self.residuals, self.weights)
        weights, gains = self.weights[:, ::step].copy(), self.gains and self.gains.at_every(step)
        some = Rows(self.visibilities[:, ::step], weights, self.model[:, ::step], gains)
        return Glimpse(some.residuals, weights)


class Digest(NamedTuple):
    """What a sweep has kept of some rows, from which their outliers are found."""

    peaks: Singles  # [row], the greatest W |R|^2
    weights: Singles  # [row, channel of the glimpse]
    residuals: Visibilities  # likewise
    weight_totals: Floats  # as in `Rows`


@dataclass(frozen=True, kw_only=True)
class DigestedRows(Rows):
    """Rows that have been swept. Only those whose peaks pass their limits are looked at again."""

    swept: Visibilities  # [row, channel], their residuals
    digest: Digest

    def sweep(self, limits: Limits | None = None, summing: Summing | None = None) -> Swept:
        if summing:
            return super().sweep(limits, summing)
        if not limits:
            return Swept(self.swept, np.empty(0, np.int32), np.empty(0, np.float32), None)
        rows = Rows(self.swept, self.weights, self.model)
        return Swept(self.swept, *_native.find_outliers(rows, limits, self.digest), None)

    @cached_property
    def weight_totals(self) -> Floats:
        return self.digest.weight_totals

    @cached_property
    def glimpse(self) -> Glimpse:
        return Glimpse(self.digest.residuals, self.digest.weights)


def blank_model(shape: tuple[int, int]) -> Visibilities:
    """Return a model of zeros that takes no memory."""
    return np.broadcast_to(np.complex64(0), shape)


class BinnedRows(NamedTuple):
    """What some rows add to the sums for a bandpass."""

    sums: Singles  # as `RowSums.by_bin`
    factors: Floats  # [row]
    antennas: NDArray[np.integer]  # [row, 2]
    bins: NDArray[np.intp]  # [run]
