"""How long the cluster at SKYFACET_URL goes without accepting chunks.

With --seconds, each node is sent small chunks, one at a time, while something else applies faults.
Every long wait is printed with the time when it began.

With --fill, observations are sent until the store is full. They are then deleted, and the time
until the next chunk is accepted is printed. Use it only on a cluster that nobody else needs.
"""

import argparse
import os
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from skyfacet.api.schemas import NewObservation, ObservationInfo
from skyfacet.client import Client
from skyfacet.simulate import Simulation

LONG_SECONDS = 3.0
FULL_SECONDS = 10.0
"""The store is taken to be full once no chunk has been accepted for so long."""


def begin(client: Client, simulation: Simulation) -> ObservationInfo:
    name = f"accepting-{secrets.token_hex(4)}"
    new = NewObservation(owner=client.owner, pointing=simulation.pointing, fingerprint=name)
    return client.open(name, new)


def watch(url: str, seconds: float) -> None:
    simulation = Simulation("standin", 1, antennas=12, channels=16, dumps=1)
    chunk, end = simulation.chunk(0), time.monotonic() + seconds
    with Client(url) as client:  # it is told of no other node
        observation = begin(client, simulation)
        for index in count():
            began, stamp = time.monotonic(), time.strftime("%H:%M:%S")
            client.put_chunk(observation, index, chunk)
            if (waited := time.monotonic() - began) > LONG_SECONDS:
                print(f"{stamp} {url} accepted nothing for {waited:.1f} s", flush=True)
            if began > end:
                break
            time.sleep(0.5)
        client.abandon(observation.name)


def fill() -> None:
    sealed, times = list[ObservationInfo](), [time.monotonic()]
    deleted = None

    def send(client: Client) -> None:
        while deleted is None:
            name = f"filling-{secrets.token_hex(4)}"
            options = {"dumps": 2}
            sealed.append(client.simulate("standin", name, options=options, progress=note))

    def note(*_: int) -> None:
        times.append(time.monotonic())

    with Client() as client, ThreadPoolExecutor(1) as pool:
        sending = pool.submit(send, client)
        while time.monotonic() < times[-1] + FULL_SECONDS and not sending.done():
            time.sleep(0.2)
        deleted, doomed = time.monotonic(), list(sealed)
        for observation in doomed:
            client.delete_observation(observation)
        sending.result()
        client.delete_observation(sealed[-1])
    waited = min(each for each in times if each > deleted) - deleted
    print(f"{len(doomed)} observations were deleted, and chunks were accepted {waited:.1f} s later")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    choice = parser.add_mutually_exclusive_group(required=True)
    choice.add_argument("--seconds", type=float)
    choice.add_argument("--fill", action="store_true")
    arguments = parser.parse_args()
    if arguments.fill:
        return fill()
    urls = os.environ["SKYFACET_URL"].split(",")
    with ThreadPoolExecutor(len(urls)) as pool:
        list(pool.map(watch, urls, [arguments.seconds] * len(urls)))
    return None


if __name__ == "__main__":
    main()
