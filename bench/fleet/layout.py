"""The machines of a fleet, their zones, and the addresses of the replicas."""

from dataclasses import dataclass
from pathlib import Path

ROLES = ("store", "server", "client")
ZONE_COUNT = 3
FIRST_PORT = 7400


@dataclass(frozen=True)
class Layout:
    """The hosts of each role are ordered by zone, in three equal parts."""

    hosts: dict[str, list[str]]

    def find_host(self, address: str) -> tuple[str, int]:
        """Returns the role of `address` and its index in that role."""
        for role, addresses in self.hosts.items():
            if address in addresses:
                return role, addresses.index(address)
        raise ValueError(f"the hosts file does not list the address {address}")

    def get_zone(self, role: str, index: int) -> int:
        return index * ZONE_COUNT // len(self.hosts[role])

    def list_replicas(self, shard_index: int) -> list[str]:
        """Returns one address in each zone, the first primary's first.

        Every server gets as many primaries as the others, and two backups for each. The offset keeps shards
        from sharing all three servers.
        """
        servers = self.hosts["server"]
        if len(servers) % ZONE_COUNT != 0:
            raise ValueError(f"the server count is {len(servers)}; expected a multiple of {ZONE_COUNT}")
        zone_size = len(servers) // ZONE_COUNT
        port_group, server_index = divmod(shard_index, len(servers))
        zone, position = divmod(server_index, zone_size)
        return [f"{servers[(zone + slot) % ZONE_COUNT * zone_size + (position + slot) % zone_size]}:"
                f"{FIRST_PORT + ZONE_COUNT * port_group + slot}" for slot in range(ZONE_COUNT)]


def read_layout(path: Path) -> Layout:
    hosts: dict[str, list[str]] = {role: [] for role in ROLES}
    for line in path.read_text().splitlines():
        role, _, address = line.partition(" ")
        if role not in hosts or not address:
            raise ValueError(f"{path} has the line '{line}'; expected one of {ROLES} and an address")
        hosts[role].append(address)
    return Layout(hosts)
