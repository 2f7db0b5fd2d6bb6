"""Sub-bands and stretches of time from senders that run at once, imaged and predicted back."""

from concurrent.futures import ThreadPoolExecutor
from itertools import product

from astropy.io import fits
from casacore.tables import table

from skyfacet import reference
from skyfacet.formats.ms import write_simulation
from tests.cli.test_main_job import IMAGE, PIXEL, SIMULATION, expected_image
from tests.support.clusters import embedded_engine
from tests.support.commands import Shell

HALF = len(SIMULATION.frequencies) // 2
BANDS = {"low": slice(HALF), "high": slice(HALF, None)}
STRETCHES = {"early": slice(1), "late": slice(1, None)}


def test_files_from_two_senders_give_the_image_and_each_takes_its_prediction(tmp_path):
    for band, stretch in product(BANDS, STRETCHES):
        path = tmp_path / f"{band}-{stretch}.ms"
        write_simulation(SIMULATION, path, dumps=STRETCHES[stretch], channels=BANDS[band])
    shell = Shell(tmp_path / "home", tmp_path)
    commands = [
        "ingest high-late.ms low-early.ms --name obs --sender 0/2",
        "ingest low-late.ms high-early.ms --name obs --sender 1/2 --shard 0/2",
        "ingest low-late.ms high-early.ms --name obs --sender 1/2 --shard 1/2",
    ]
    with embedded_engine(tmp_path / "home", nodes=2, cores_per_node=1):
        with ThreadPoolExecutor() as threads:
            reports = list(threads.map(shell.run, commands))
        assert any(f"{SIMULATION.visibilities:,} visibilities" in each for each in reports)
        shell.run(f"invert obs {IMAGE} -o dirty.fits")
        image = fits.getdata(tmp_path / "dirty.fits")[0, 0]
        assert reference.error(image, expected_image()) <= 1e-6
        [run] = (line.split()[0] for line in shell.run("runs").splitlines() if "invert" in line)
        shell.run(f"predict obs --model {run} --to-ms low-*.ms --to-ms high-late.ms")
        with table(str(tmp_path / "high-early.ms"), ack=False) as main:
            assert "MODEL_DATA" not in main.colnames()
        shell.run(f"predict obs --model {run} --to-ms high-early.ms")
    for band, stretch in product(BANDS, STRETCHES):
        with table(str(tmp_path / f"{band}-{stretch}.ms"), ack=False) as main:
            uvw, column = main.getcol("UVW"), main.getcol("MODEL_DATA")
        expected = reference.predict(uvw, SIMULATION.frequencies[BANDS[band]], image, PIXEL)
        assert reference.error(column[..., 0], expected) <= 1e-6
