"""The fault campaigns' cluster without their hooks, and 40 users of uneven demand."""

import random
from pathlib import Path

import psutil

from skyfacet.client import Client
from tests.faults import sandbox
from tests.faults.clusters import NetworkCluster

USERS = [f"user{number}" for number in range(40)]


def draw_users(dice: random.Random, count: int) -> list[str]:
    """Draw users by Zipf's law: the first is 40 times as likely as the last."""
    return dice.choices(USERS, [1 / rank for rank in range(1, len(USERS) + 1)], k=count)


class PlainCluster(NetworkCluster):
    """Each node and etcd member has a network namespace, so call `sandbox.enter` first."""

    def _environment(self, store: str, catalog: str) -> dict[str, str]:
        one_thread = dict.fromkeys(["OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"], "1")
        return one_thread | {"SKYFACET_HOME": str(self.root / "home")}

    def __exit__(self, *_: object) -> None:
        super().__exit__()
        for mounted in filter(Path.is_mount, (self.mount_point, self.store_disk)):
            sandbox.run("umount", "--lazy", mounted)

    def connect(self, token: str = "") -> Client:
        urls = random.sample(self.locate().urls, len(self.names))
        return Client(",".join(urls), token or self.locate().token, patience=120)

    def of_role(self, role: str) -> list[psutil.Process]:
        if role == "etcd":
            return [process for member in self.etcd for process in member.processes()]
        return [process for _, process in self.processes(role)]
