"""Three etcd members in the runner's network namespace."""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .configuration import format_flags
from .processes import Process

MEMBER_IPS = [f"127.3.0.{index + 1}" for index in range(3)]
CLIENT_PORT = 2379
PEER_PORT = 2380


@contextmanager
def run_etcd(directory: Path, cpus: Sequence[int]) -> Iterator[str]:
    """Yields the store's location, once the members serve."""
    peers = ",".join(f"{ip}=http://{ip}:{PEER_PORT}" for ip in MEMBER_IPS)
    with ExitStack() as processes:
        members = []
        for ip in MEMBER_IPS:
            client_url, peer_url = f"http://{ip}:{CLIENT_PORT}", f"http://{ip}:{PEER_PORT}"
            flags = {
                "name": ip,
                "data_dir": str(directory / ip),
                "listen_client_urls": client_url,
                "advertise_client_urls": client_url,
                "listen_peer_urls": peer_url,
                "initial_advertise_peer_urls": peer_url,
                "initial_cluster": peers,
            }
            members.append(processes.enter_context(Process(["etcd", *format_flags(flags)], cpus)))
        for member in members:
            member.wait_for_output("ready to serve client requests")
        yield "etcd:" + ",".join(f"{ip}:{CLIENT_PORT}" for ip in MEMBER_IPS)
