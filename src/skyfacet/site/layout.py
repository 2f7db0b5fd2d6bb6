"""How a site's servers must be spread over machines and racks, and what the site then survives."""

import math
from collections import Counter
from typing import TYPE_CHECKING

import msgspec

from skyfacet.node.settings import check_rack_name

if TYPE_CHECKING:
    from skyfacet.site.description import Site

MIN_VOTERS = 3
"""With fewer members or monitors, one rolled-back disk can undo what they have acknowledged."""

FULL_VOTERS = 5
"""With this many, three that are running can prove the disk of a fourth while the fifth is away."""

MAX_MACHINES_WITHOUT_RACKS = 20


def checked(site: "Site") -> "Site":
    """Return a site as its file gives it, with its store told of the racks.

    Raises:
        ValueError: if one disk or one rack could cost data. It says what to change.
    """
    storage = {*site.members, *(site.ceph.hosts() if site.ceph else ())}
    machines = storage | set(site.apis)
    if site.ceph and site.ceph.racks:
        raise ValueError("List the racks under [racks], and not under [ceph]")
    if site.racks:
        _check_names(site.racks, storage)
    elif len(machines) > MAX_MACHINES_WITHOUT_RACKS:
        raise ValueError(
            f"A site of over {MAX_MACHINES_WITHOUT_RACKS} machines must list each rack's machines "
            "under [racks]. If it has only one rack, list them all in that"
        )
    if len(site.racks) == 2:
        raise ValueError(
            "One of two racks always has half of the members: use more racks, or list every "
            "machine in one rack, whose loss the site will not survive"
        )
    racks = site.racks if len(site.racks) > 1 else {}
    if len(machines) > 1:
        _check_voters("members", site.members, racks)
    if not site.ceph:
        return site
    _check_voters("monitors", site.ceph.monitors, racks)
    rack_of = {host: rack for rack, inside in racks.items() for host in inside}
    ceph = msgspec.structs.replace(site.ceph, racks=rack_of)
    if ceph.places < ceph.width:
        raise ValueError(
            f"Spread the osds over at least {ceph.width + 1} racks for that redundancy, or list "
            "every machine in one rack, whose loss the site will not survive"
        )
    return msgspec.structs.replace(site, ceph=ceph)


def lack_of_voters(site: "Site") -> str:
    """Return a sentence if the site has room for more voters, or to spread them more widely.

    A new site must act on it. An existing one works as it always has, and can grow.
    """
    machines = site.ceph.hosts() if site.ceph else {*site.members, *site.apis}
    if len(machines) < FULL_VOTERS:
        return ""
    roles = {"members": site.members} | ({"monitors": site.ceph.monitors} if site.ceph else {})
    if few := [role for role, hosts in roles.items() if len(hosts) < FULL_VOTERS]:
        return (
            f"Name five {' and five '.join(few)}, as docs/storage.md says, or the site stops "
            "when one of them restarts while another is away."
        )
    racks = sum(not machines.isdisjoint(inside) for inside in site.racks.values())
    for role, hosts in roles.items():
        for rack, inside in site.racks.items():
            share = math.ceil(len(hosts) / racks)
            if len(set(hosts) & set(inside)) > share:
                return (
                    f"Put at most {share} of the {role} in the rack {rack}, so that the site can "
                    "spare more of the others while that rack is away."
                )
    return ""


def survival(site: "Site", is_healthy: bool) -> str:
    """Return a sentence that says what the site survives."""
    if len(site.members) < MIN_VOTERS:
        return "The site does not survive the loss of its one machine."
    subject = "The site survives" if is_healthy else "Once it is healthy, the site will survive"
    loss = "any one rack" if len(site.racks) > 1 else "any one machine, but not of a rack"
    return f"{subject} the loss of {loss}{'' if site.ceph else ', if its store does'}."


def _check_voters(role: str, hosts: list[str], racks: dict[str, list[str]]) -> None:
    if len(set(hosts)) < len(hosts):
        raise ValueError(f"Name each of the {role} only once")
    if len(hosts) < MIN_VOTERS:
        raise ValueError(
            f"Name at least three {role}, since the site has several machines. An existing site "
            "keeps its data when it gains them"
        )
    for rack, inside in racks.items():
        if 2 * len(set(hosts) & set(inside)) >= len(hosts):
            raise ValueError(f"Put fewer than half of the {role} in the rack {rack}")


def _check_names(racks: dict[str, list[str]], storage: set[str]) -> None:
    for rack, inside in racks.items():
        check_rack_name(rack)
        if not inside:
            raise ValueError(f"List the machines of the rack {rack}, or leave it out")
    listed = Counter(host for inside in racks.values() for host in inside)
    for host in sorted(storage | listed.keys()):
        if listed[host] != 1:
            raise ValueError(f"List {host} once under [racks], not {listed[host]} times")
