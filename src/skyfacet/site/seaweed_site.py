"""The `[seaweed]` table of a site's file: which machine runs which of SeaweedFS's servers."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any
from urllib.parse import quote

import httpx
import msgspec

from skyfacet.errors import DamagedError, NotFoundError, UnavailableError
from skyfacet.network.certificates import Keys
from skyfacet.site import seaweed, seaweed_copies, seaweed_settings
from skyfacet.site.etcd import Member
from skyfacet.site.seaweed_copies import Volume
from skyfacet.store.s3 import S3Store

_LOST = (
    "No server has SeaweedFS's volumes {}, which hold objects: check that each disk is mounted, "
    'or see "Giving up lost volumes" in docs/storage.md.'
)


class SeaweedSite(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Implements `description.StoreSite`."""

    masters: list[str]
    volumes: list[str]
    gateways: list[str]
    bucket: str = "skyfacet"
    copies: int = 2
    volume_mb: int = 1024
    port: int = 5300

    def __post_init__(self) -> None:
        if not (self.masters and self.gateways):
            raise ValueError("Name at least one master and one gateway")
        if len(self.volumes) < self.copies:
            raise ValueError(f"Name at least {self.copies} volumes, one for each copy")

    def hosts(self) -> set[str]:
        return {*self.masters, *self.volumes, *self.gateways}

    def make_keys(self, keys: Keys) -> None:
        """The site's certificate and secrets are all that it needs."""

    def url(self, keys: Keys) -> str:
        endpoints = ",".join(map(self._endpoint, self.gateways))
        return f"s3://{self.bucket}?endpoint={endpoints}&ca={keys.ca}"

    def launchers(
        self, host: str, directory: Path, keys: Keys, members: Sequence[Member]
    ) -> dict[str, list[object]]:
        def weed(role: str, port: int, *options: str) -> list[object]:
            common = f"--masters={self._master_addresses}", f"--keys={keys.folder}"
            return [
                "skyfacet.site.seaweed",
                role,
                directory / role,
                f"{host}:{port}",
                *common,
                *options,
            ]

        found: dict[str, list[object]] = {}
        if host in self.masters:
            layout = f"--copies={self.copies}", f"--volume-mb={self.volume_mb}"
            servers = f"--volumes={','.join(self._volume_addresses)}"
            found["master"] = weed("master", self.port, servers, *layout)
        if host in self.volumes:
            found["volume"] = weed("volume", self.port + 1)
        if host in self.gateways:
            options = f"--s3-port={self.port + 3}", f"--etcd={self._member_for(host, members)}"
            found["gateway"] = weed("gateway", self.port + 2, *options)
        return found

    def _reset_settings(self, keys: Keys) -> None:
        filers = [f"{host}:{self.port + 2}" for host in self.gateways]
        masters = self._master_addresses
        try:
            with seaweed_copies.client(keys, 60) as http:
                seaweed_settings.remove_foreign_rules(http, filers[0])
                seaweed.prepare(self.bucket, filers, masters, keys.folder, self.copies)
                seaweed_settings.remove_identities(http, filers)
                seaweed_settings.reset_buckets(http, filers, masters, keys)
        except httpx.HTTPError as error:
            raise UnavailableError(f"SeaweedFS's settings cannot be reset: {error}") from None

    def prepare(self, keys: Keys) -> None:
        self._reset_settings(keys)
        for host in self.gateways:
            store = S3Store(self.bucket, "", [self._endpoint(host)], ca=keys.ca)
            try:
                with suppress(NotFoundError):
                    store.get("ready")  # which fails if only the bucket's names are left
                store.put("ready", b"yes")
            except (UnavailableError, DamagedError):
                # One that was asked for the bucket too early remembers that there was none.
                raise UnavailableError(
                    f"The bucket is made, but {host} cannot use it: restart `serve` there, or if "
                    "the store's disks were lost, give `bucket` a name that it has never had."
                ) from None

    def problems(self, keys: Keys) -> list[str]:
        """Ask each server itself, and then compare the copies as `repair` does."""
        try:
            with seaweed_copies.client(keys, 10) as http:
                if found := self._absent_servers(http):
                    return found
                volumes = seaweed_copies.survey(http, self._filer, self._volume_addresses)
        except (httpx.HTTPError, OSError) as error:
            return [f"SeaweedFS's copies cannot be checked: {error}"]
        if lost := self._lost(volumes):
            return [_LOST.format(lost)]
        if behind := sorted(
            number
            for number, volume in volumes.items()
            if volume.servers and len(volume.whole) < self.copies
        ):
            return [f"SeaweedFS's volumes {behind} lack a copy: run `skyfacet site repair`"]
        return []

    def repair(self, keys: Keys) -> None:
        try:
            volumes = seaweed.repair(self._filer, self._master_addresses, keys.folder, self.copies)
            with seaweed_copies.client(
                keys, 60
            ) as http:  # one that is away may have what none of these has
                seaweed_copies.holdings(http, self._volume_addresses)
        except RuntimeError as error:
            raise UnavailableError(str(error)) from None
        except httpx.HTTPError as error:
            raise UnavailableError(f"SeaweedFS's copies cannot be checked: {error}") from None
        if lost := self._lost(volumes):
            raise UnavailableError(_LOST.format(lost))

    def reconcile(self, keys: Keys) -> None:
        """The names went back in time with etcd, so some are of bytes that were deleted since.

        A gateway answers 500 for those, which looks like an outage that never ends. A name is
        dropped only if every copy's server says that it lacks the bytes. (`volume.fsck` also drops
        the names in a volume that is only offline.)
        """
        self._reset_settings(keys)  # they went back too, and may be a thief's
        filer = f"https://{self._filer}"
        lookup = f"https://{self.masters[0]}:{self.port}/dir/lookup"
        with seaweed_copies.client(keys, 60) as http:

            @cache
            def servers(volume: int) -> list[str]:
                found = http.get(lookup, params={"volumeId": volume}).json().get("locations", [])
                if len(found) < self.copies:
                    raise UnavailableError(f"Volume {volume} lacks a copy: repair again.")
                return [each["url"] for each in found]

            def is_gone(chunk: dict[str, Any]) -> bool:
                places = servers(chunk["fid"]["volume_id"])
                answers = (http.head(f"https://{place}/{chunk['file_id']}") for place in places)
                return all(answer.status_code == 404 for answer in answers)

            for entry in seaweed_copies.files(http, filer, f"/buckets/{self.bucket}"):
                if any(map(is_gone, entry.get("chunks", []))):
                    print(f"Dropping {entry['FullPath']}, which was deleted after the backup")
                    http.delete(filer + entry["FullPath"]).raise_for_status()

    def drop_lost_volumes(self, keys: Keys) -> None:
        """Drop the name of each object that has bytes in a volume that no server has.

        No bytes are deleted, so the names in a backup of etcd hold if the volume turns up again.
        """
        filer = f"https://{self._filer}"
        try:
            with seaweed_copies.client(keys, 60) as http:
                if absent := self._absent_servers(http):
                    raise UnavailableError(f"{absent[0]}, so nothing is given up.")
                held = seaweed_copies.holdings(http, self._volume_addresses)

                @cache
                def is_lost(volume: int) -> bool:
                    return volume not in held and (  # unless it was made just now
                        volume not in seaweed_copies.holdings(http, self._volume_addresses)
                    )

                for entry in seaweed_copies.files(http, filer, f"/buckets/{self.bucket}"):
                    if any(is_lost(each["fid"]["volume_id"]) for each in entry.get("chunks") or []):
                        print(f"Dropping {entry['FullPath']}, whose volume is lost")
                        name = filer + quote(entry["FullPath"])
                        http.delete(name, params={"skipChunkDeletion": "true"}).raise_for_status()
        except httpx.HTTPError as error:
            raise UnavailableError(f"SeaweedFS's lost volumes cannot be dropped: {error}") from None

    def _absent_servers(self, http: httpx.Client) -> list[str]:
        """A sentence for each server that is silent, or that the masters have not heard from."""
        pages = [("master", host, f"{self.port}/cluster/status") for host in self.masters]
        pages += [("volume server", host, f"{self.port + 1}/status") for host in self.volumes]
        pages += [("gateway", host, f"{self.port + 3}/status") for host in self.gateways]
        if silent := [
            f"SeaweedFS's {role} on {host} does not answer"
            for role, host, page in pages
            if not _answers(http, f"https://{host}:{page}")
        ]:
            return silent
        if waiting := [
            f"SeaweedFS's master on {host} is waiting for volume servers or for other masters"
            for host in self.masters
            if not _answers(http, f"https://{host}:{self.port}/dir/status")
        ]:
            return waiting
        known = http.get(f"https://{self.masters[0]}:{self.port}/dir/status").raise_for_status()
        return [
            f"SeaweedFS's volume server on {host} has not joined"
            for host in self.volumes
            if f'"{host}:{self.port + 1}"' not in known.text
        ]

    def _lost(self, volumes: Mapping[int, Volume]) -> list[int]:
        """Return the volumes that have lost every copy, of which only the objects' names tell."""
        ours = (number for number in volumes if self.bucket in volumes[number].buckets)
        return sorted(number for number in ours if not volumes[number].servers)

    @property
    def _filer(self) -> str:
        return f"{self.gateways[0]}:{self.port + 2}"

    @property
    def _volume_addresses(self) -> list[str]:
        return [f"{host}:{self.port + 1}" for host in self.volumes]

    @property
    def _master_addresses(self) -> str:
        return ",".join(f"{host}:{self.port}" for host in self.masters)

    def _endpoint(self, host: str) -> str:
        return f"https://{host}:{self.port + 3}"

    def _member_for(self, gateway: str, members: Sequence[Member]) -> str:
        """Only one. A gateway takes its members in turn, and keeps asking one that has gone silent.

        If each had all of them, the loss of any one machine would stall every gateway.
        """
        in_turn = members[self.gateways.index(gateway) % len(members)]
        return next((each for each in members if each.host == gateway), in_turn).client


def _answers(http: httpx.Client, url: str) -> bool:
    try:
        return http.get(url).is_success
    except httpx.HTTPError:
        return False
