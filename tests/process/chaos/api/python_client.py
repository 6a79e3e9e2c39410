"""The Python client of an API cluster. It records its calls as chaos-client does."""

import argparse
import asyncio
import mmap
import random
import signal
import struct
import threading
import time
from collections.abc import Sequence
from pathlib import Path

import crpc

# These follow common/api_record.h.
REGION_BITS = 27
RECORD_BYTES = 64
METHODS = range(1, 10)
METHODS_WITHOUT_TASKS = [1, 3, 6, 7, 8, 9]
HEADER = struct.Struct("<Q4IQ")

SHORT_TIMEOUTS = [0.0005, 0.005, 0.2, 1, 1]
SLOT_COUNT = 32
RESOLUTION_TIMEOUT = 0.2
STATUSES = list(crpc.Status)
EXECUTIONS = [crpc.Execution.EXECUTED, crpc.Execution.NOT_EXECUTED, crpc.Execution.UNKNOWN]


def generate_payload(seed: int, size: int) -> bytes:
    words = [((seed + 1) * 0x9e3779b97f4a7c15 + offset) % 2**64 for offset in range(0, size, 8)]
    return struct.pack(f"<{len(words)}Q", *words)[:size]


class RecordedCall:
    def __init__(self, record: memoryview, call_id: int, methods: Sequence[int]) -> None:
        self._record = record
        self.metadata = {"id": str(call_id)} if call_id % 101 == 0 else {}
        self.method = random.choice(methods)
        request_bytes, response_bytes = random.randrange(HEADER.size, 1600), random.randrange(1600)
        # A redirected session has as many slots again.
        self.request = (HEADER.pack(call_id, request_bytes, response_bytes, 0, 2 * SLOT_COUNT, 0)
                        + generate_payload(~call_id, request_bytes)[HEADER.size:])
        self._expected = generate_payload(call_id, response_bytes)
        self.submit_time = time.monotonic_ns()

    def record_submission(self, process_index: int, shard_index: int, deadline: float,
                          resolution_timeout: float) -> None:
        struct.pack_into("<3H3B", self._record, 40, process_index, shard_index, 0, shard_index, shard_index,
                         self.method)
        self._record[8:16] = struct.pack("<q", int((deadline + resolution_timeout) * 1e9))
        self._record[63] = round(resolution_timeout * 1000)
        self._record[:8] = struct.pack("<q", self.submit_time)

    def record_completion(self, result: crpc.CallResult[bytes]) -> None:
        struct.pack_into("<q", self._record, 16, time.monotonic_ns())
        self._record[50] = STATUSES.index(result.status)
        self._record_result(result, 51)

    def record_resolution(self, result: crpc.CallResult[bytes]) -> None:
        self._record[61] = STATUSES.index(result.status)
        self._record_result(result, 53)

    def _record_result(self, result: crpc.CallResult[bytes], execution_offset: int) -> None:
        self._record[execution_offset] = EXECUTIONS.index(result.execution)
        self._record[execution_offset + 1] += 1
        if result.status == crpc.Status.OK and result.response != self._expected:
            self._record[55] = 1


class RecordingClient:
    """Calls shard 0 through a retrying session, and shard 1 through a plain one."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        with open(arguments.directory / "calls", "r+b") as file:
            self._records = memoryview(mmap.mmap(file.fileno(), 0))
        self._region_id = arguments.node_index << REGION_BITS
        self._progress = self._get_record(self._region_id).cast("q")
        self._success_times = [0, 0]
        self._lock = threading.Lock()
        self._key_path = arguments.directory / "cluster.key"
        self._client = crpc.Client(crpc.Credentials.load_file(self._key_path), faults=arguments.faults)
        self._is_stopped = False
        self._addresses = [arguments.addresses[:2], arguments.addresses[2:]]
        self._names = [crpc.MutableServerName(addresses) for addresses in self._addresses]
        self._sessions = [self._client.open_session(name, slot_count=SLOT_COUNT,
                                                    service_name=f"shard/{index}")
                          for index, name in enumerate(self._names)]
        self._sessions[0] = crpc.make_retrying_session(self._sessions[0],
                                                       resolution_timeout=RESOLUTION_TIMEOUT)

    async def run_workloads(self) -> None:
        for number in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:
            asyncio.get_running_loop().add_signal_handler(number, self._handle_signal, number)
        indexes = range(len(self._sessions))
        await asyncio.gather(*(self._issue_awaited_calls(index) for index in indexes for _ in range(4)),
                             *(asyncio.to_thread(self._issue_blocking_calls, index) for index in indexes),
                             *map(self._update_addresses, indexes))

    def _get_record(self, call_id: int) -> memoryview:
        return self._records[call_id * RECORD_BYTES:][:RECORD_BYTES]

    def _handle_signal(self, number: signal.Signals) -> None:
        if number == signal.SIGHUP:
            self._client.set_credentials(crpc.Credentials.load_file(self._key_path))
        else:
            self._is_stopped = True

    async def _update_addresses(self, shard_index: int) -> None:
        is_reversed = False
        while not self._is_stopped:
            if (self._arguments.directory / f"reversed-{shard_index}").exists() != is_reversed:
                is_reversed = not is_reversed
                self._addresses[shard_index].reverse()
                self._names[shard_index].set_addresses(self._addresses[shard_index])
            await asyncio.sleep(0.01)

    def _start_call(self, shard_index: int) -> tuple[RecordedCall, crpc.Call[bytes]]:
        with self._lock:
            self._progress[0] += 1
            call_id = self._region_id + self._progress[0]
        abandons_calls = (self._arguments.directory / "abandons_calls").exists()
        avoids_tasks = (self._arguments.directory / "inline_only").exists()
        record = RecordedCall(self._get_record(call_id), call_id,
                              METHODS_WITHOUT_TASKS if avoids_tasks else METHODS)
        deadline = time.monotonic() + (random.choice(SHORT_TIMEOUTS) if abandons_calls else 10)
        record.record_submission(self._arguments.process_index, shard_index, deadline,
                                 RESOLUTION_TIMEOUT if shard_index == 0 else 0)
        call = self._sessions[shard_index].start_call(record.method, record.request, deadline=deadline,
                                                      metadata=record.metadata,
                                                      wait_for_ready=not abandons_calls)
        if abandons_calls and random.random() < 0.02:
            call.cancel()
        return record, call

    def _finish_call(self, shard_index: int, record: RecordedCall, result: crpc.CallResult[bytes]) -> None:
        record.record_completion(result)
        if result.status == crpc.Status.OK:
            self._success_times[shard_index] = record.submit_time
            self._progress[1] = min(self._success_times)

    def _issue_blocking_calls(self, shard_index: int) -> None:
        while not self._is_stopped:
            record, call = self._start_call(shard_index)
            self._finish_call(shard_index, record, result := call.wait_for_result_blocking())
            if result.execution == crpc.Execution.UNKNOWN:
                record.record_resolution(result.resolve_outcome_blocking())
            time.sleep(0.02 if self._arguments.light else 0)

    async def _resolve_call(self, record: RecordedCall, result: crpc.CallResult[bytes]) -> None:
        record.record_resolution(await result.resolve_outcome())

    async def _issue_awaited_calls(self, shard_index: int) -> None:
        # A hung server thread delays resolutions, so the next call does not wait for them.
        resolutions = []
        while not self._is_stopped:
            record, call = self._start_call(shard_index)
            self._finish_call(shard_index, record, result := await call.wait_for_result())
            if result.execution == crpc.Execution.UNKNOWN:
                resolutions.append(asyncio.create_task(self._resolve_call(record, result)))
            await asyncio.sleep(0.02 if self._arguments.light else 0.001)
        await asyncio.gather(*resolutions)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--process-index", type=int, required=True)
    parser.add_argument("--node-index", type=int, required=True)
    parser.add_argument("--addresses", nargs=4, required=True)
    parser.add_argument("--faults", required=True)
    parser.add_argument("--light", action="store_true")
    asyncio.run(RecordingClient(parser.parse_args()).run_workloads())
