"""Incidents that start and end during a trial."""

import os
import signal
import socket
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from .network import get_server_ip
from .trial import SERVER_PORT, Trial


@dataclass
class Outage:
    """An interval of time.monotonic() that lies inside the real outage, so recovery is not understated."""

    seconds: float
    start_time: float = 0
    end_time: float = 0

    def wait_for_end(self) -> None:
        self.start_time = time.monotonic()
        time.sleep(self.seconds)
        self.end_time = time.monotonic()


# Returns when the outage of the first server has ended.
Incident = Callable[[Trial, Outage], None]


def kill_server(trial: Trial, outage: Outage) -> None:
    trial.servers[0].send_signal(signal.SIGKILL)
    outage.wait_for_end()
    outage.end_time = trial.start_server(0).wait_for_output("listening")


def pause_server(trial: Trial, outage: Outage) -> None:
    trial.servers[0].pause()
    outage.wait_for_end()
    trial.servers[0].send_signal(signal.SIGCONT)


def partition_server(trial: Trial, outage: Outage) -> None:
    with trial.environment.network.partition_server(0):
        outage.wait_for_end()


def slow_link(bits_per_second: float, trial: Trial, outage: Outage) -> None:
    with trial.environment.network.limit_bottleneck(bits_per_second):
        outage.wait_for_end()


class DelayRelay:
    """Forwards between one client and the first server, and delays the client's datagrams.

    It busy-polls on `cpu` inside the `with` block, and forwards about 100,000 datagrams per second at most.
    """

    IP = "127.2.0.1"

    def __init__(self, cpu: int) -> None:
        self.delay_seconds = 0.0
        self._is_running = True
        self._thread = threading.Thread(target=self._forward_datagrams, args=(cpu,))
        self._socket = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self._socket.bind((self.IP, SERVER_PORT))

    def __enter__(self) -> "DelayRelay":
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_running = False
        self._thread.join()
        self._socket.close()

    def lengthen_path(self, seconds: float, _: Trial, outage: Outage) -> None:
        self.delay_seconds = seconds
        outage.wait_for_end()
        self.delay_seconds = 0

    def _forward_datagrams(self, cpu: int) -> None:
        os.sched_setaffinity(0, [cpu])
        server_address = client_address = (get_server_ip(0), SERVER_PORT)
        delayed: deque[tuple[float, bytes]] = deque()
        while self._is_running:
            while delayed and delayed[0][0] <= time.monotonic():
                self._socket.sendto(delayed.popleft()[1], server_address)
            try:
                datagram, source = self._socket.recvfrom(2048)
            except BlockingIOError:
                continue
            if source == server_address:
                self._socket.sendto(datagram, client_address)
            else:
                client_address = source
                delayed.append((time.monotonic() + self.delay_seconds, datagram))
