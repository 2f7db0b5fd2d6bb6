"""The cores, memory and connections of each kind of process of one node, as lines of JSON.

Run it on the node's machine, beside a benchmark. `skyfacet nodes` gives the supervisor's id.
"""

import json
import re
import time
from collections import defaultdict
from contextlib import suppress

import psutil
import typer

ROLES = "Gridder|FacetWorker|coordinator|gcs_server|raylet/raylet|skyfacet.service"


def readings(supervisor: psutil.Process) -> dict[tuple[str, int], tuple[float, int, int]]:
    """CPU seconds, resident bytes and open TCP connections, by role and process id."""
    found = {}
    for process in (supervisor, *supervisor.children(recursive=True)):
        with suppress(psutil.Error):
            match = re.search(ROLES, " ".join(process.cmdline()))
            if match or process is supervisor:
                role = re.split("[./]", match[0])[-1] if match else "supervisor"
                sockets = process.net_connections("tcp")
                connections = sum(each.status == psutil.CONN_ESTABLISHED for each in sockets)
                seconds, memory = sum(process.cpu_times()[:2]), process.memory_info().rss
                found[role, process.pid] = seconds, memory, connections
    return found


def main(pid: int, every: float = 5.0) -> None:
    """Each figure is that of the role's greatest process. Ends with the supervisor, PID."""
    supervisor = psutil.Process(pid)
    before, then = readings(supervisor), time.time()
    with suppress(psutil.NoSuchProcess):
        while True:
            time.sleep(every)
            after, now = readings(supervisor), time.time()
            roles = defaultdict(list)
            for key in after.keys() & before.keys():
                seconds, memory, connections = after[key]
                cores = round((seconds - before[key][0]) / (now - then), 3)
                roles[key[0]].append((cores, memory >> 20, connections))
            names = "cores", "mebibytes", "connections"
            greatest = {
                role: dict(zip(names, map(max, zip(*rows, strict=True)), strict=True))
                for role, rows in sorted(roles.items())
            }
            print(json.dumps({"time": round(now, 1), **greatest}), flush=True)
            before, then = after, now


if __name__ == "__main__":
    typer.run(main)
