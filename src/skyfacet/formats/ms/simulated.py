"""A simulated observation as a Measurement Set that other imagers can read."""

from __future__ import annotations

import shutil
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from casacore.tables import default_ms, makearrcoldesc, maketabdesc

from skyfacet.data.contents import Window
from skyfacet.errors import BadInputError
from skyfacet.formats.ms.tables import Table, open_subtable, tiled_manager
from skyfacet.formats.output import atomic_output

if TYPE_CHECKING:  # slow to import, and every process that reads a set imports this module
    from skyfacet.simulate import Simulation

_CORRELATIONS = {9: (0, 0), 10: (0, 1), 11: (1, 0), 12: (1, 1)}  # XX, XY, YX, YY
_CIRCULAR = {5: (0, 0), 6: (0, 1), 7: (1, 0), 8: (1, 1)}  # RR, RL, LR, LL
_CELL_COLUMNS = {"DATA": "complex", "FLAG": "boolean", "WEIGHT_SPECTRUM": "float"}
_BYTES_PER_CORRELATION = 12.25  # of data, weight and flag
_PIECE_SAMPLES = 2**17
_ALL = slice(None)
_TOPOCENTRIC = 5
_DISH_METRES = 13.5


def write_simulation(
    simulation: Simulation,
    path: str | Path,
    tiled: bool = True,
    dumps: slice = _ALL,
    channels: slice = _ALL,
    cross_hands: bool = True,
) -> None:
    """Write a simulated, unpolarised observation as a Measurement Set.

    The set appears only when whole.

    Args:
        simulation: the observation.
        path: of the new Measurement Set.
        tiled: whether to store cells in tiles of whole rows, or in casacore's StandardStMan.
        dumps: the stretch of time to write.
        channels: the sub-band to write, of each spectral window.
        cross_hands: whether to write the cross hands, which are 0 and take half of the space.
    """
    correlations = _CIRCULAR if simulation.preset.circular else _CORRELATIONS
    correlations = {code: (p, q) for code, (p, q) in correlations.items() if cross_hands or p == q}
    ends = np.cumsum([len(window.frequencies) for window in simulation.windows])
    columns = [each[channels] for each in np.split(np.arange(ends[-1]), ends[:-1])]
    width, several = sum(map(len, columns)), len(columns) > 1
    rows = len(range(simulation.tracks.dumps)[dumps]) * simulation.tracks.rows_per_dump
    with (
        atomic_output(path, replace=False) as draft,
        closing(_create_main_table(draft, (width, len(correlations)), tiled, several)) as main,
    ):
        needed = rows * width * len(correlations) * _BYTES_PER_CORRELATION
        free = shutil.disk_usage(draft).free
        if needed > free:
            raise BadInputError(
                f"{path} would take {needed / 1e9:,.1f} GB and {free / 1e9:,.1f} GB are free: "
                "simulate fewer dumps, or write to a larger disk."
            )
        for dump, window, own in (
            (dump, *each) for dump in simulation.dumps(dumps) for each in enumerate(columns)
        ):
            start = main.nrows()
            _append_rows(
                main,
                TIME=dump.time,
                TIME_CENTROID=dump.time,
                ANTENNA1=dump.antenna1,
                ANTENNA2=dump.antenna2,
                UVW=dump.uvw,
                INTERVAL=np.full(len(dump.time), simulation.interval),
                EXPOSURE=np.full(len(dump.time), simulation.interval),
                STATE_ID=np.full(len(dump.time), -1, np.int32),
                DATA_DESC_ID=np.full(len(dump.time), window, np.int32),
                SCAN_NUMBER=np.full(len(dump.time), dump.scan, np.int32),
            )
            weights = np.broadcast_to(dump.weights, dump.visibilities.shape)
            _put_samples(main, start, dump.visibilities[:, own], weights[:, own], len(correlations))
        _fill_subtables(main, simulation, channels, correlations)


def _create_main_table(path: Path, shape: tuple[int, int], tiled: bool, varies: bool) -> Table:
    cells = {"ndim": 2} if varies else {"shape": shape}
    columns = [
        makearrcoldesc(name, 0, **cells, valuetype=kind) for name, kind in _CELL_COLUMNS.items()
    ]
    columns += [
        makearrcoldesc(name, 0.0, shape=shape[1:], options=1, valuetype="float")
        for name in ("WEIGHT", "SIGMA")
    ]
    managers = {
        f"*{number}": tiled_manager(f"Tiled{name}", shape) | {"COLUMNS": [name]}
        for number, name in enumerate(_CELL_COLUMNS, start=1)
    }
    return default_ms(str(path), maketabdesc(columns), managers if tiled else {})


def _append_rows(table: Table, **columns: object) -> None:
    start, count = table.nrows(), len(next(iter(columns.values())))  # type: ignore[arg-type]
    table.addrows(count)
    for name, values in columns.items():
        table.putcol(name, np.asarray(values), start, count)


def _put_samples(
    main: Table, start: int, visibilities: np.ndarray, weights: np.ndarray, correlations: int
) -> None:
    step = max(1, _PIECE_SAMPLES // visibilities.shape[1])
    for first in range(0, len(visibilities), step):
        rows = slice(first, first + step)
        spectrum = np.repeat(weights[rows, :, None], correlations, axis=2)
        data = np.zeros(spectrum.shape, np.complex64)
        data[..., 0] = data[..., -1] = visibilities[rows]
        weight = np.repeat(weights[rows].max(axis=1)[:, None], correlations, axis=1)
        for name, values in {
            "DATA": data,
            "FLAG": spectrum == 0,
            "WEIGHT_SPECTRUM": spectrum,
            "WEIGHT": weight,
            "SIGMA": np.where(weight > 0, weight, 1) ** -0.5,
        }.items():
            main.putcol(name, values, start + first, len(values))


def _fill_subtables(
    main: Table, simulation: Simulation, channels: slice, correlations: dict[int, tuple[int, int]]
) -> None:
    """Fill a new Measurement Set's subtables with the simulation's antennas, field and channels."""
    pointing, preset = simulation.pointing, simulation.preset
    antennas = len(simulation.antenna_positions)
    times = [main.getcell("TIME", row) for row in (0, main.nrows() - 1)]
    direction = [[[pointing.right_ascension, pointing.declination]]]
    count, feeds = len(simulation.windows), ["R", "L"] if preset.circular else ["X", "Y"]
    subtables: dict[str, dict[str, object]] = {
        "ANTENNA": {
            "NAME": simulation.contents.antennas,
            "STATION": [f"P{antenna:04}" for antenna in range(antennas)],
            "TYPE": ["GROUND-BASED"] * antennas,
            "MOUNT": ["ALT-AZ"] * antennas,
            "POSITION": simulation.antenna_positions,
            "DISH_DIAMETER": [preset.dish or _DISH_METRES] * antennas,
        },
        "FEED": {
            "ANTENNA_ID": range(antennas),
            "SPECTRAL_WINDOW_ID": [-1] * antennas,
            "BEAM_ID": [-1] * antennas,
            "NUM_RECEPTORS": [2] * antennas,
            "POLARIZATION_TYPE": [feeds] * antennas,
            "RECEPTOR_ANGLE": [[0, np.pi / 2]] * antennas,
            "POL_RESPONSE": [np.eye(2, dtype=np.complex64)] * antennas,
            "BEAM_OFFSET": np.zeros((antennas, 2, 2)),
        },
        "DATA_DESCRIPTION": {"SPECTRAL_WINDOW_ID": range(count), "POLARIZATION_ID": [0] * count},
        "POLARIZATION": {
            "NUM_CORR": [len(correlations)],
            "CORR_TYPE": [list(correlations)],
            "CORR_PRODUCT": [list(correlations.values())],
        },
        "FIELD": {
            "NAME": [simulation.contents.field],
            "TIME": times[:1],
            "PHASE_DIR": direction,
            "DELAY_DIR": direction,
            "REFERENCE_DIR": direction,
        },
        "OBSERVATION": {"TELESCOPE_NAME": [pointing.telescope], "TIME_RANGE": [times]},
    }
    for name, columns in subtables.items():
        with open_subtable(main, name, write=True) as subtable:
            _append_rows(subtable, **columns)
    with open_subtable(main, "SPECTRAL_WINDOW", write=True) as subtable:
        for window in simulation.windows:
            _append_window(subtable, window, channels)


def _append_window(table: Table, window: Window, channels: slice) -> None:
    frequencies, widths = np.array(window.frequencies[channels]), np.array(window.widths[channels])
    _append_rows(
        table,
        NUM_CHAN=[len(frequencies)],
        CHAN_FREQ=[frequencies],
        CHAN_WIDTH=[widths if frequencies[0] <= frequencies[-1] else -widths],
        EFFECTIVE_BW=[widths],
        RESOLUTION=[widths],
        REF_FREQUENCY=[frequencies.mean()],
        TOTAL_BANDWIDTH=[widths.sum()],
        MEAS_FREQ_REF=[_TOPOCENTRIC],
    )
