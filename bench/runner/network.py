"""A private network namespace whose loopback device has MTU 1,500, optional loss and a bottleneck."""

import ctypes
import ipaddress
import json
import logging
import os
import re
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal

from .processes import LIBC, BenchmarkError, run_command

CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
# Each server has its own address in this subnet. Clients send from 127.0.0.1.
SERVER_SUBNET = ipaddress.ip_network("127.1.0.0/16")
# tbf needs a bucket that covers the lateness of its timer, or it delivers less than its rate. It splits only
# the GSO batches that exceed the bucket, and queues or drops the others whole.
TIMER_LATENESS_SECONDS = 130e-6
MIN_BURST_BYTES = 16384


@dataclass(frozen=True)
class Bottleneck:
    direction: Literal["to_servers", "to_clients"] = "to_servers"
    bits_per_second: float = 1e9
    queue_bytes: int = 65536
    # If true, the traffic of the other servers, such as backups, bypasses the queue.
    is_for_first_server: bool = False

    @staticmethod
    def for_messages(direction: str, bits_per_second: float, queue_bytes: int) -> "Bottleneck":
        """Returns the bottleneck that each "request" or each "response" crosses."""
        is_request = direction == "request"
        return Bottleneck("to_servers" if is_request else "to_clients", bits_per_second, queue_bytes)

    def format_qdisc(self) -> str:
        rate = round(self.bits_per_second)
        return f"tbf rate {rate}bit burst {self.get_burst_bytes()} limit {self.queue_bytes}"

    def get_burst_bytes(self) -> int:
        late_bytes = round(self.bits_per_second / 8 * TIMER_LATENESS_SECONDS)
        return max(late_bytes, MIN_BURST_BYTES)


@dataclass(frozen=True)
class Link:
    """Kernel-side conditions of the loopback device."""

    loss: float = 0
    offload: bool = True
    bottleneck: Bottleneck | None = None
    tcp_rto_min_ms: int = 200
    tcp_congestion_control: str = "cubic"


def get_server_ip(server_index: int) -> str:
    return str(SERVER_SUBNET[server_index + 1])


class Network:
    """Moves this process into a new network namespace, so that no rule can reach a host interface."""

    def __init__(self) -> None:
        user_id, group_id = os.geteuid(), os.getegid()
        logging.debug("+ unshare --net%s", " --map-root-user" if user_id else "")
        if LIBC.unshare(CLONE_NEWNET | (CLONE_NEWUSER if user_id else 0)) != 0:
            raise BenchmarkError(
                f"cannot create a network namespace: {os.strerror(ctypes.get_errno())}. "
                "The runner needs root or unprivileged user namespaces"
            )
        if user_id:
            Path("/proc/self/setgroups").write_text("deny")
            Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
            Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        run_command("ip link set dev lo up mtu 1500")
        # Otherwise a TCP run starts from the RTT and window that the previous run left.
        run_command("sysctl -w net.ipv4.tcp_no_metrics_save=1 net.ipv4.tcp_slow_start_after_idle=0")
        self._link = Link()
        self._set_tcp_parameters(self._link)

    def configure_link(self, link: Link) -> None:
        if link.offload != self._link.offload:
            state = "on" if link.offload else "off"
            run_command(f"ethtool -K lo tso {state} gso {state} gro {state} tx-udp-segmentation {state}")
        if link.loss != self._link.loss:
            if self._link.loss:
                run_command("nft delete table ip loss")
            if link.loss:
                # TCP connects before the measured interval, and each lost SYN would delay that by 1 s.
                drop_rule = f"numgen random mod 1000000 lt {round(link.loss * 1e6)} drop"
                self._add_input_rules("loss", f"tcp flags syn accept; {drop_rule}")
        if link != self._link:
            self._set_tcp_parameters(link)
        if link.bottleneck != self._link.bottleneck:
            if self._link.bottleneck:
                run_command("tc qdisc delete dev lo ingress")
                run_command("ip link delete dev bottleneck")
            if link.bottleneck:
                self._add_bottleneck(link.bottleneck)
        self._link = link

    @contextmanager
    def partition_server(
        self, server_index: int, fields: Sequence[str] = ("saddr", "daddr")
    ) -> Iterator[None]:
        """Inside the `with` block, drops the packets that have one server's IP address in any of `fields`."""
        address = get_server_ip(server_index)
        self._add_input_rules("partition", "; ".join(f"ip {field} {address} drop" for field in fields))
        try:
            yield
        finally:
            run_command("nft delete table ip partition")

    @contextmanager
    def drop_tcp_packets(self, probability: float) -> Iterator[None]:
        """Inside the `with` block, drops TCP packets of every kind at random."""
        threshold = round(probability * 1e6)
        self._add_input_rules("tcp_loss", f"ip protocol tcp numgen random mod 1000000 lt {threshold} drop")
        try:
            yield
        finally:
            run_command("nft delete table ip tcp_loss")

    def count_server_datagrams(self, seconds: float) -> dict[str, int]:
        """Returns the UDP packets of the next `seconds`: "to_servers", "to_clients" and "between_servers".

        They include those that the link drops. Without offload, each packet is one datagram.
        """
        matches = {
            "to_servers": f"ip saddr != {SERVER_SUBNET} ip daddr {SERVER_SUBNET}",
            "to_clients": f"ip saddr {SERVER_SUBNET} ip daddr != {SERVER_SUBNET}",
            "between_servers": f"ip saddr {SERVER_SUBNET} ip daddr {SERVER_SUBNET}",
        }
        rules = "; ".join(f"ip protocol udp {match} counter" for match in matches.values())
        self._add_input_rules("count", rules, priority=-1)
        try:
            time.sleep(seconds)
            listing = run_command("nft list table ip count")
        finally:
            run_command("nft delete table ip count")
        return dict(zip(matches, map(int, re.findall(r"packets (\d+)", listing)), strict=True))

    @contextmanager
    def limit_bottleneck(self, bits_per_second: float) -> Iterator[None]:
        """Gives the existing bottleneck another rate inside the `with` block."""
        assert self._link.bottleneck
        limited = replace(self._link.bottleneck, bits_per_second=bits_per_second)
        run_command(f"tc qdisc change dev bottleneck root {limited.format_qdisc()}")
        try:
            yield
        finally:
            run_command(f"tc qdisc change dev bottleneck root {self._link.bottleneck.format_qdisc()}")

    def read_counters(self) -> dict[str, int]:
        """Returns cumulative counters, such as "Udp:RcvbufErrors" and "queue_drops"."""
        lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
        counters = {
            names[0] + name: int(value)
            for names, values in zip(lines[::2], lines[1::2])
            if names[0] in ("Tcp:", "Udp:")
            for name, value in zip(names[1:], values[1:])
        }
        if self._link.bottleneck:
            queue = json.loads(run_command("tc -statistics -json qdisc show dev bottleneck"))[0]
            redirect = json.loads(run_command("tc -statistics -json filter show dev lo parent ffff:"))[-1]
            arrival_count = redirect["options"]["actions"][0]["stats"]["packets"]
            # The queue's own drop counter counts a GSO batch once. Both packet counters count its datagrams.
            counters.update(queue_arrivals=arrival_count, queue_drops=arrival_count - queue["packets"])
        return counters

    def read_counter_increase(self, initial_counters: dict[str, int]) -> dict[str, int]:
        return {name: value - initial_counters[name] for name, value in self.read_counters().items()}

    def _set_tcp_parameters(self, link: Link) -> None:
        for prefix in ("127.0.0.0/8", "127.0.0.1"):
            run_command(
                f"ip route replace table local local {prefix} dev lo src 127.0.0.1 "
                f"congctl {link.tcp_congestion_control} rto_min {link.tcp_rto_min_ms}ms"
            )

    def _add_input_rules(self, table: str, rules: str, priority: int = 0) -> None:
        chain = f"chain input {{ type filter hook input priority {priority}; {rules}; }}"
        run_command(f"nft 'table ip {table} {{ {chain}; }}'")

    def _add_bottleneck(self, bottleneck: Bottleneck) -> None:
        # The queue is on the ingress path: like a switch, it gives the sender no error or back-pressure.
        field = "dst" if bottleneck.direction == "to_servers" else "src"
        addresses = get_server_ip(0) if bottleneck.is_for_first_server else SERVER_SUBNET
        run_command("ip link add name bottleneck up type ifb")
        run_command(f"tc qdisc add dev bottleneck root {bottleneck.format_qdisc()}")
        run_command("tc qdisc add dev lo ingress")
        run_command(
            f"tc filter add dev lo parent ffff: protocol ip u32 match ip {field} {addresses} "
            "action mirred egress redirect dev bottleneck"
        )
