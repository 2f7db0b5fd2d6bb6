"""Having the runs of an earlier version planned again, each by a process of `service.replanning`.

Planning may take minutes and gigabytes, which the coordinator's own process cannot spare.
"""

import asyncio
import sys
from contextlib import suppress

from skyfacet.errors import UnavailableError
from skyfacet.system.tether import command_that_dies_with_parent

_AT_ONCE = 4


class Replanner:
    """Starts those processes, with the URLs of the backends and the coordinator's fence."""

    def __init__(self, catalog: str, store: str, fence: int) -> None:
        self._command = [sys.executable, "-P", "-m", "skyfacet.service.replanning"]
        self._command += [f"--catalog={catalog}", f"--store={store}", f"--fence={fence}"]
        self._turns = asyncio.Semaphore(_AT_ONCE)

    async def begin_again(self, run: str) -> None:
        """Return once the run has begun again or has ended, or else raise `UnavailableError`."""
        async with self._turns:
            command = command_that_dies_with_parent([*self._command, f"--run={run}"])
            process = await asyncio.create_subprocess_exec(*command)
            try:
                if await process.wait():
                    raise UnavailableError("It cannot be planned again yet.")
            finally:
                with suppress(ProcessLookupError):
                    process.kill()
