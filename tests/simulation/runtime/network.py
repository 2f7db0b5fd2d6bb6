"""The simulated network: delays between machines, and cuts."""

from collections import Counter
from collections.abc import Callable

from tests.simulation.runtime.world import Machine, World

LATENCY = 1e-3
"""The mean seconds that a message takes between healthy machines."""

KEEPALIVE_SECONDS = 10.0
"""How long a connection outlasts a cut. A message is delivered late if the cut is shorter."""

_RETRANSMIT_SECONDS = 0.5


class Network:
    """A simulated network, which reorders messages by giving each a random delay of its own."""

    def __init__(self, world: World) -> None:
        self.world = world
        self._cuts = Counter[tuple[str, str]]()
        self._delays: dict[str, list[float]] = {}

    def connected(self, one: Machine, other: Machine) -> bool:
        return not self._cuts.get((one.name, other.name))

    def latency(self, one: Machine, other: Machine) -> float:
        """Return a random delay, in seconds, for one message between two machines."""
        delays = self._delays
        mean = LATENCY + sum(delays.get(one.name, ())) + sum(delays.get(other.name, ()))
        return 2 * mean * self.world.random.random()

    def cut(self, side: list[Machine], other_side: list[Machine], seconds: float) -> None:
        """Stop all traffic between two groups of machines for a while."""
        pairs = [(a.name, b.name) for a in side for b in other_side if a is not b]
        pairs += [(b, a) for a, b in pairs]
        self._cuts.update(pairs)
        self.world.after(seconds, self._cuts.subtract, pairs)

    def slow(self, machine: Machine, delay: float, seconds: float) -> None:
        """Add a mean of `delay` seconds to each of a machine's messages for a while."""
        delays = self._delays.setdefault(machine.name, [])
        delays.append(delay)
        self.world.after(seconds, delays.remove, delay)

    def send(
        self,
        source: Machine,
        destination: Machine,
        deliver: Callable[[], object],
        fail: Callable[[], object],
        waited: float = 0.0,
    ) -> None:
        """Call `deliver` when the message arrives, or `fail` when its connection times out."""
        if self.connected(source, destination):
            self.world.after(self.latency(source, destination), deliver)
        elif waited >= KEEPALIVE_SECONDS:
            fail()
        else:
            again = source, destination, deliver, fail, waited + _RETRANSMIT_SECONDS
            self.world.after(_RETRANSMIT_SECONDS, self.send, *again)
