"""The list of commands. It imports none of them, so that running one loads only what that needs."""

from typing import Literal, NamedTuple

_FOR_CLEANING = tuple(
    f"scipy.{each}" for each in ("special", "fft", "ndimage", "linalg", "optimize")
)


class Listed(NamedTuple):
    """A command: its function, and what it starts for itself at once if there is no service."""

    module: str
    function: str
    needs: Literal["api", "workers"] | None = "api"

    @property
    def name(self) -> str:
        return self.function.replace("_", "-")

    def libraries(self, arguments: list[str]) -> tuple[str, ...]:
        """Guess which slow imports its workers will need, in order. A wrong guess costs 0.1 s."""
        cleans = self.name == "selfcal" or any(each.startswith("--niter") for each in arguments)
        return _FOR_CLEANING if cleans else ("scipy.linalg",) * (self.name == "solve")


PANELS = {
    "Cluster": [
        Listed("cluster", "up", None),
        Listed("cluster", "node", None),
        Listed("runs", "nodes"),
        Listed("cluster", "page", None),
        Listed("drains", "drain"),
        Listed("drains", "undrain"),
        Listed("cluster", "scrub", None),
        Listed("cluster", "copy", None),
    ],
    "Observations": [
        Listed("observations", "simulate"),
        Listed("observations", "ingest"),
        Listed("observations", "observations"),
        Listed("selecting", "describe"),
        Listed("sizing", "suggest"),
        Listed("observations", "abandon"),
        Listed("dynspec", "dynspec", "workers"),
        Listed("jobs", "regroup", "workers"),
        Listed("restoring", "restore_ms", None),
    ],
    "Jobs": [
        Listed("plan", "plan", "workers"),
        Listed("jobs", "invert", "workers"),
        Listed("jobs", "predict", "workers"),
        Listed("jobs", "solve", "workers"),
        Listed("selfcal", "selfcal", "workers"),
        Listed("mosaic", "mosaic", "workers"),
        Listed("stimela", "cabs", None),
    ],
    "Runs": [
        Listed("runs", "runs"),
        Listed("runs", "status"),
        Listed("runs", "wait", "workers"),
        Listed("runs", "cancel"),
        Listed("runs", "verify"),
        Listed("runs", "export"),
        Listed("settings", "settings"),
    ],
    "The queue": [Listed("queue", each) for each in ("pause", "resume", "prioritise", "delete")],
    "Users": [Listed("users", "whoami")],
}
COMMANDS = {each.name: each for commands in PANELS.values() for each in commands}
