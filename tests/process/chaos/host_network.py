"""Hosts in private network namespaces on one bridge, with silent partitions. It needs no privileges."""

import os
import subprocess
import threading
from collections import defaultdict

from nodes import ClusterError, wait_until

# The host that has the bridge.
HUB = "hub"
ENVIRONMENT = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
FILTER_TABLE = "nft 'table ip faults { chain input { type filter hook input priority 0; }; }'"


def find_skip_reason() -> str | None:
    script = f"ip link add type veth; ip link add type bridge; {FILTER_TABLE}"
    result = subprocess.run(["unshare", "-Urn", "sh", "-ec", script], env=ENVIRONMENT, capture_output=True,
                            text=True)
    return f"user namespaces with veth and nftables are unavailable: {result.stderr}" if result.returncode \
        else None


class HostNetwork:
    def __init__(self, has_segmentation_offload: bool) -> None:
        self._segmentation_state = "on" if has_segmentation_offload else "off"
        # Each process keeps one namespace alive, until its standard input is closed.
        self._holders: dict[str, subprocess.Popen[bytes]] = {}
        # By destination host and then by cause: the nftables match of the packets to drop.
        self._drop_rules: defaultdict[str, dict[object, str]] = defaultdict(dict)
        self._lock = threading.Lock()
        self._start_holder(HUB, ["unshare", "-Urn"])
        # Only a promiscuous bridge shows chaos-tap what it forwards.
        self._run_script(HUB, "ip link add name eth0 type bridge; ip link set eth0 promisc on")
        self._configure_host(HUB)

    def add_host(self, host: str) -> None:
        pid = self._start_holder(host, [*self.get_command_prefix(HUB), "unshare", "-n"])
        self._run_script(HUB, f"ip link add name to{pid} type veth peer name eth0 netns {pid}; "
                              f"ip link set to{pid} master eth0 up")
        self._configure_host(host)

    def get_ip(self, host: str) -> str:
        return f"10.0.0.{list(self._holders).index(host) + 1}"

    def get_command_prefix(self, host: str) -> list[str]:
        """The command after this prefix runs on `host`, and keeps the process id."""
        return ["nsenter", "--target", str(self._holders[host].pid), "-U", "-n", "--preserve-credentials"]

    def set_drop(self, cause: object, source: str, destination: str, protocol: str, is_dropped: bool) -> None:
        """Packets are dropped while any cause drops them. The sender gets no error."""
        with self._lock:
            rules = self._drop_rules[destination]
            rules.pop(cause, None)
            if is_dropped:
                rules[cause] = f"ip saddr {self.get_ip(source)} ip protocol {protocol}"
            additions = "".join(f"; add rule ip faults input {match} drop" for match in rules.values())
            self._run_script(destination, f"nft 'flush chain ip faults input{additions}'")

    def close(self) -> None:
        for holder in self._holders.values():
            holder.communicate()

    def _start_holder(self, host: str, prefix: list[str]) -> int:
        holder = self._holders[host] = subprocess.Popen([*prefix, "cat"], stdin=subprocess.PIPE)
        wait_until(lambda: os.readlink(f"/proc/{holder.pid}/exe").endswith("/cat"), f"the host {host}")
        return holder.pid

    def _configure_host(self, host: str) -> None:
        self._run_script(host, f"ip link set lo up; ip address add {self.get_ip(host)}/24 dev eth0; "
                               f"ip link set eth0 up; {FILTER_TABLE}; "
                               f"ethtool -K eth0 tx-udp-segmentation {self._segmentation_state}")

    def _run_script(self, host: str, script: str) -> None:
        result = subprocess.run([*self.get_command_prefix(host), "sh", "-ec", script], env=ENVIRONMENT,
                                capture_output=True, text=True)
        if result.returncode != 0:
            raise ClusterError(f"`{script}` failed on {host}: {result.stderr}")
