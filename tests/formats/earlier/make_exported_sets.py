"""Make 111f88ec.tar.xz: sets that that commit exported to. Run it in a checkout of that commit.

    PYTHONPATH=. python make_exported_sets.py 111f88ec.tar.xz

GNU tar keeps the files' times to the nanosecond, which the exports recorded.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from casacore.tables import taql

from skyfacet.formats.ms import write_corrected_column, write_model_column
from tests.formats.test_ms_corrected import MIXED, correction
from tests.formats.test_ms_model import predictions
from tests.support.measurement_sets import PLAIN, Setup, build, edit


def export(path, level, **choices):
    write_corrected_column(path, correction(path, level, **choices))


def make(folder):
    def weighted(name, fields=1):
        setups = [Setup(PLAIN.frequencies, spectrum=1)]
        return build(folder / f"{name}.ms", setups, fields=fields, blemished=False)

    export(weighted("once"), 2)

    path = build(folder / "mixed.ms", MIXED, fields=3)
    for field, level in (0, 2), (1, 3), (0, 5):
        export(path, level, field=field)
        write_model_column(path, predictions(path, level, field))

    with edit(path := build(folder / "no-spectrum.ms")) as main:
        main.removecols("WEIGHT_SPECTRUM")
    for level in (2, 3):
        export(path, level)

    export(path := weighted("two-columns"), 2)
    export(path, 3, column="OTHER")

    export(path := weighted("reweighted"), 2)
    taql(f"update '{path}' set WEIGHT_SPECTRUM = 7").close()
    export(path, 3)

    with edit(path := weighted("from-corrected")) as main:
        own = main.getcoldesc("DATA") | {"dataManagerGroup": "Corrected"}
        main.addcols({"CORRECTED_DATA": own})
        main.putcol("CORRECTED_DATA", 2 * main.getcol("DATA"))
    export(path, 2, column="OTHER", source="CORRECTED_DATA")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(Path(scratch))
        pack = ["tar", "--format=posix", "--owner=0", "--group=0", "-cJf", sys.argv[1]]
        subprocess.run([*pack, "-C", scratch, "."], check=True)
