#!/usr/bin/env python3
"""Measures the path's limit with a closed loop of full datagrams to `bench-udp-echo serve`.

Unlike `bench-udp-echo load` it blocks, so it leaves a shared core to the kernel and to a tunnel.
"""

import argparse
import json
import socket
import struct
import time

DATAGRAM_BYTES = 1472
UDP_SEGMENT = 103
HEADER = struct.Struct("=Id")
# A request is taken as lost, and sent again, after this long.
TIMEOUT_SECONDS = 1


def run_loop(servers: list[tuple[str, int]], arguments: argparse.Namespace) -> dict[str, float]:
    endpoint = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
    endpoint.setsockopt(socket.SOL_UDP, UDP_SEGMENT, DATAGRAM_BYTES)
    endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 0, 100_000))
    send_times = [0.0] * (arguments.depth * len(servers) or 1)
    # Only the last datagram of a batch has a header that matches its slot.
    prefix = bytes(DATAGRAM_BYTES * (arguments.batch_datagrams - 1))
    padding = bytes(DATAGRAM_BYTES - HEADER.size)
    latencies: list[float] = []
    datagram_count = 0

    def send_request(slot: int, now: float) -> None:
        send_times[slot] = now
        server = servers[(slot if arguments.depth else len(latencies)) % len(servers)]
        endpoint.sendto(prefix + HEADER.pack(slot, now) + padding, server)

    start = arguments.start_at + arguments.warmup_seconds
    time.sleep(max(0, arguments.start_at - time.time()))
    check_time = 0.0
    while (now := time.time()) < start + arguments.seconds:
        if now >= check_time:
            check_time = now + 0.1
            for slot in [slot for slot, sent in enumerate(send_times) if now > sent + TIMEOUT_SECONDS]:
                send_request(slot, now)
        try:
            slot, sent = HEADER.unpack_from(endpoint.recv(DATAGRAM_BYTES))
        except BlockingIOError:
            continue
        now = time.time()
        datagram_count += now >= start
        if send_times[slot] == sent:
            if now >= start:
                latencies.append(now - sent)
            send_request(slot, now)
    latencies = sorted(latencies) or [TIMEOUT_SECONDS]
    return {"datagrams_per_second": datagram_count / arguments.seconds,
            "p50_us": 1e6 * latencies[len(latencies) // 2],
            "p99_us": 1e6 * latencies[len(latencies) * 99 // 100]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", required=True, help="IP:PORT,...")
    parser.add_argument("--start-at", type=float, default=time.time(), help="Unix time")
    parser.add_argument("--warmup-seconds", type=float, default=2)
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--depth", type=int, default=1,
                        help="outstanding requests per server; 0 sends one at a time to each server in turn")
    parser.add_argument("--batch-datagrams", type=int, default=1, help="datagrams per request, sent with GSO")
    arguments = parser.parse_args()
    addresses = (server.rpartition(":") for server in arguments.servers.split(","))
    print(json.dumps(run_loop([(host, int(port)) for host, _, port in addresses], arguments)))


if __name__ == "__main__":
    main()
