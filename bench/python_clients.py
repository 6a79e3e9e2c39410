"""Compares the Python package with grpcio. Both call a C++ ledger server and verify every response.

Run it with an interpreter that can import crpc and grpc.
"""

import argparse
import asyncio
import itertools
import json
import os
import random
import re
import secrets
import statistics
import struct
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from runner.processes import BenchmarkError, Process

SERVER_PROGRAMS = {"crpc": "crpc-ledger", "grpcio": "bench-grpc-ledger"}
# The calling style, and the number of threads or tasks.
CASES = ["blocking:1", "blocking:8", "asyncio:1", "asyncio:32"]
ACCOUNT_METHOD = 1
GRPC_ACCOUNT_METHOD = "/Ledger/Account"
GRPC_OPTIONS = [("grpc.minimal_stack", 1), ("grpc.enable_retries", 0), ("grpc.enable_http_proxy", 0)]
ACCOUNT_COUNT = 100_000
REQUEST_COUNT = 100_000
WARMUP_SECONDS = 0.5
# The header of apps/ledger/workload/message.h: three words and their checksum.
MESSAGE = struct.Struct("<4Q")


def compute_checksum(first: int, second: int, third: int) -> int:
    total = first * 0x9E3779B97F4A7C15 + second * 0xBF58476D1CE4E5B9 + third * 0x94D049BB133111EB
    return (total + MESSAGE.size) % 2**64


def generate_requests() -> list[bytes]:
    """Returns debits, lookups and credits of accounts that are drawn from a Zipf distribution."""
    weights = [1 / rank for rank in range(1, ACCOUNT_COUNT + 1)]
    requests = []
    for call_id, account in enumerate(random.choices(range(ACCOUNT_COUNT), weights, k=REQUEST_COUNT), 1):
        words = call_id, account | random.randint(1, 100) << 32 | random.randrange(3) << 48, MESSAGE.size
        requests.append(MESSAGE.pack(*words, compute_checksum(*words)))
    return requests


class Recorder:
    """Supplies requests and records the calls that finish after the warm-up."""

    def __init__(self, seconds: float) -> None:
        self.requests = itertools.cycle(generate_requests())
        self._calls: list[tuple[bytes, bytes, float, float]] = []
        self._seconds = seconds
        self._start_cpu_time = time.process_time()
        self._end_time = time.perf_counter() + WARMUP_SECONDS + seconds

    def record_call(self, request: bytes, start_time: float, response: bytes) -> bool:
        """Returns whether the run continues."""
        end_time = time.perf_counter()
        self._calls.append((request, response, start_time, end_time))
        return end_time < self._end_time

    def summarize_calls(self) -> dict[str, float]:
        cpu_seconds = time.process_time() - self._start_cpu_time
        for request, response, _, _ in self._calls:
            *words, checksum = MESSAGE.unpack(response)
            # The first 12 bytes are the call id and the account.
            if response[:12] != request[:12] or checksum != compute_checksum(*words):
                raise BenchmarkError(f"request {request.hex()} got the wrong response {response.hex()}")
        latencies = [end_time - start_time for _, _, start_time, end_time in self._calls
                     if self._end_time - self._seconds <= end_time < self._end_time]
        percentiles = statistics.quantiles(latencies, n=100)
        return {"calls_per_second": len(latencies) / self._seconds, "p50_us": 1e6 * percentiles[49],
                "p99_us": 1e6 * percentiles[98], "cpu_us": 1e6 * cpu_seconds / len(self._calls)}


def run_threads(call: Callable[[bytes], bytes], recorder: Recorder, thread_count: int) -> None:
    def issue_calls(_: int) -> None:
        for request in recorder.requests:
            if not recorder.record_call(request, time.perf_counter(), call(request)):
                return

    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(issue_calls, range(thread_count)))


async def run_tasks(call: Callable[[bytes], Awaitable[bytes]], recorder: Recorder, task_count: int) -> None:
    async def issue_calls() -> None:
        for request in recorder.requests:
            if not recorder.record_call(request, time.perf_counter(), await call(request)):
                return

    await asyncio.gather(*(issue_calls() for _ in range(task_count)))


def run_crpc_client(address: str, key_file: str, style: str, concurrency: int, recorder: Recorder) -> None:
    import crpc

    client = crpc.Client(crpc.Credentials.load_file(key_file))
    session = client.open_session(address, service_name=crpc.UNNAMED)

    async def call_server(request: bytes) -> bytes:
        return (await session.call(ACCOUNT_METHOD, request)).response

    if style == "blocking":
        run_threads(lambda request: session.call_blocking(ACCOUNT_METHOD, request).response, recorder,
                    concurrency)
    else:
        asyncio.run(run_tasks(call_server, recorder, concurrency))


def run_grpcio_client(address: str, style: str, concurrency: int, recorder: Recorder) -> None:
    import grpc  # type: ignore[import]

    async def run_on_channel() -> None:
        async with grpc.aio.insecure_channel(address, GRPC_OPTIONS) as channel:
            await run_tasks(channel.unary_unary(GRPC_ACCOUNT_METHOD), recorder, concurrency)

    if style == "blocking":
        with grpc.insecure_channel(address, GRPC_OPTIONS) as channel:
            run_threads(channel.unary_unary(GRPC_ACCOUNT_METHOD), recorder, concurrency)
    else:
        asyncio.run(run_on_channel())


def run_client(system: str, case: str, address: str, key_file: str, *, seconds: float) -> None:
    style, concurrency = case.split(":")
    recorder = Recorder(seconds)
    if system == "crpc":
        run_crpc_client(address, key_file, style, int(concurrency), recorder)
    else:
        run_grpcio_client(address, style, int(concurrency), recorder)
    print(json.dumps(recorder.summarize_calls()))


def run_trial(system: str, case: str, key_file: str, arguments: argparse.Namespace) -> dict[str, float]:
    """Starts a busy-polling server on the first CPU and a client process on the others."""
    server_cpu, *client_cpus = sorted(os.sched_getaffinity(0))
    if not client_cpus:
        raise BenchmarkError("the benchmark needs at least 2 CPUs")
    server_command = [str(arguments.build_directory / "bin" / SERVER_PROGRAMS[system]), "serve", "--listen",
                      "127.0.0.1:0", "--busy-poll", *(["--key-file", key_file] if system == "crpc" else [])]
    with Process(server_command, [server_cpu]) as server:
        server.wait_for_output("listening")
        address = re.findall(r"127\.0\.0\.1:\d+", server.read_output())[0]
        with Process([sys.executable, __file__, "--seconds", str(arguments.seconds),
                      "--client", system, case, address, key_file], client_cpus) as client:
            if client.wait_for_exit(2 * arguments.seconds + 60) != 0:
                raise client.make_error("failed")
            return dict(json.loads(client.read_output().splitlines()[-1]))


def compare_systems(case: str, key_file: str, arguments: argparse.Namespace) -> None:
    runs = [{system: run_trial(system, case, key_file, arguments) for system in SERVER_PROGRAMS}
            for _ in range(arguments.runs)]

    def get_median(system: str, name: str) -> float:
        return statistics.median(run[system][name] for run in runs)

    for system in SERVER_PROGRAMS:
        rate = get_median(system, "calls_per_second")
        worst_rate = min(run[system]["calls_per_second"] for run in runs)
        ratio = rate / get_median("grpcio", "calls_per_second")
        times = " | ".join(f"{get_median(system, name):,.0f}" for name in ("p50_us", "p99_us", "cpu_us"))
        print(f"| {case} | {system} | {rate:,.0f} | {worst_rate:,.0f} | {ratio:.1f} | {times} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", choices=CASES, action="append", help="default: every case")
    parser.add_argument("--seconds", type=float, default=10, help="duration of one run")
    parser.add_argument("--runs", type=int, default=3, help="runs of each system, which alternate")
    parser.add_argument("--build-directory", type=Path, default=Path(__file__).parent / "../build/release")
    parser.add_argument("--client", nargs=4, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.client:
        run_client(*arguments.client, seconds=arguments.seconds)
        return
    print("| Case | Client | Calls/s | Worst run | Ratio | p50, us | p99, us | Client CPU per call, us |")
    print("|---" * 8 + "|")
    with tempfile.NamedTemporaryFile("w") as key_file:
        print(secrets.token_hex(32), file=key_file, flush=True)
        for case in arguments.case or CASES:
            compare_systems(case, key_file.name, arguments)


if __name__ == "__main__":
    try:
        main()
    except BenchmarkError as error:
        sys.exit(f"error: {error}")
