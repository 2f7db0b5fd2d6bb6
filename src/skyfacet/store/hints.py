"""Advice to a store, which may ignore it. Those that can use it have a method of the same name."""

from collections.abc import Collection

from skyfacet.store import Store


def avoid_machines(store: Store, slow: Collection[str]) -> None:
    """Ask a store to keep this process's later writes off these machines, where it can choose."""
    if avoid := getattr(store, "avoid_machines", None):
        avoid(slow)
