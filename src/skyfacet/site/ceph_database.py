"""Reading the database of a stopped monitor or OSD, through `ceph-kvstore-tool`."""

from collections.abc import Iterator, Sequence
from subprocess import DEVNULL, PIPE, CalledProcessError, Popen


def values(
    tool: Sequence[str], prefix: str, endings: str | tuple[str, ...] = ""
) -> Iterator[tuple[str, bytes]]:
    """Yield each key that has one of the endings, and its value.

    The tool prints a value as `hexdump -C` does.
    """
    command, heading = [*tool, "dump", prefix], f"{prefix}\t"
    key, value = "", bytearray()
    with Popen(command, stdout=PIPE, stderr=DEVNULL, text=True) as dump:
        for line in dump.stdout or ():
            if line.startswith(heading):
                if key:
                    yield key, bytes(value)
                key, value = line.removeprefix(heading).rstrip("\n"), bytearray()
                key = key if key.endswith(endings) else ""
            elif key and (line := line.rstrip("\n")) not in ("", "*"):
                offset = int(line[:8], 16)
                value += value[-16:] * ((offset - len(value)) // 16)  # the rows that * stands for
                value += bytes.fromhex(line[8:].partition("|")[0])
                if len(line) == 8 and len(value) != offset:
                    raise ValueError(f"the dump of {key} is not as long as it says")
    if dump.returncode:
        raise CalledProcessError(dump.returncode, command)
    if key:
        yield key, bytes(value)
