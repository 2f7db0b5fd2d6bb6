"""Applying again, for an export, the H5parm that corrected a Measurement Set as it was ingested."""

from functools import cache, partial

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.formats.archive import ALL_CHANNELS, Rows
from skyfacet.formats.correlations import SpectralSetup
from skyfacet.formats.h5parm import H5parm
from skyfacet.formats.ms.description import antenna_names, dump_length
from skyfacet.formats.ms.model import Origin, TargetMeasurementSet
from skyfacet.formats.ms.stokes import read_labels
from skyfacet.formats.ms.tables import Table, read_column, segments


class AppliedGains:
    """The H5parm of an `origin`, opened for one field of a set just as an ingest opens it."""

    def __init__(self, main: Table, target: TargetMeasurementSet, origin: Origin) -> None:
        assert target.field is not None and origin.gains
        self._main, start = main, cache(partial(_dumps, main, target.field))
        data = antenna_names(main), target.frame.direction, start, dump_length(main, target.field)
        refusal = BadInputError(
            f"{main.name()} was ingested by way of the H5parm {origin.gains}, which an export "
            "applies again, but that is gone or has changed: put it back."
        )
        try:
            self._gains = H5parm(origin.gains, *data, take_nearest=True)
        except BadInputError as error:
            raise refusal from error
        if self._gains.digest != origin.gains_digest:
            raise refusal
        self._gains.dead = origin.dead_antennas

    def factors(
        self, rows: Rows, setup: SpectralSetup, channels: slice = ALL_CHANNELS
    ) -> NDArray[np.complex128]:
        """Return what corrects some rows, as [row, channel, correlation], or 0 where it flags."""
        labels, frequencies = read_labels(self._main, rows), np.array(setup.window.frequencies)
        where = labels["time"], frequencies, labels["antennas"]
        hands = [self._gains.corrections(*where, c, channels) for c in setup.correlations]
        self._gains.check_unchanged()
        return np.stack(hands, -1)


def _dumps(main: Table, field: int) -> NDArray[np.float64]:
    own = (
        read_column(main, "TIME", s)[read_column(main, "FIELD_ID", s) == field]
        for s in segments(main)
    )
    return np.unique(np.concatenate([np.unique(each) for each in own]))
