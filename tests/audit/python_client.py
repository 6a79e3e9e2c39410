"""A Python client that records every call: python_client.py DIRECTORY PROCESS_INDEX FAULTS TIMEOUT..."""

import asyncio
import itertools
import mmap
import random
import signal
import struct
import sys
import time
from pathlib import Path

import crpc

# These follow record.h.
CALL_INDEX_BITS = 26
RECORD_BYTES = 64
CREDIT = 1
METHODS = range(2, 7)
LEDGER_INDEX = 2
ACCOUNT_COUNT = 1024

SLOT_COUNT = 32
RESOLUTION_TIMEOUT = 0.2
STATUSES = list(crpc.Status)
EXECUTIONS = [crpc.Execution.EXECUTED, crpc.Execution.NOT_EXECUTED, crpc.Execution.UNKNOWN]


def generate_payload(seed: int, size: int) -> bytes:
    words = [((seed + 1) * 0x9e3779b97f4a7c15 + offset) % 2**64 for offset in range(0, size, 8)]
    return struct.pack(f"<{len(words)}Q", *words)[:size]


class RecordedCall:
    def __init__(self, records: mmap.mmap, call_id: int, server_index: int, deadline: float) -> None:
        self._record = memoryview(records)[call_id * RECORD_BYTES:][:RECORD_BYTES]
        self.metadata = {"id": str(call_id)} if call_id % 101 == 0 else {}
        if server_index == LEDGER_INDEX:
            self.method = CREDIT
            fields = call_id % ACCOUNT_COUNT | 1 << 32 | 2 << 48
            checksum = call_id * 0x9e3779b97f4a7c15 + fields * 0xbf58476d1ce4e5b9 + 32 * 0x94d049bb133111eb
            self.request = struct.pack("<4Q", call_id, fields, 32, (checksum + 32) % 2**64)
            self._expected = struct.pack("<2Q", call_id, call_id % ACCOUNT_COUNT)
        else:
            self.method = random.choice(METHODS)
            request_bytes, response_bytes = random.randrange(24, 1600), random.randrange(1600)
            header = struct.pack("<Q4I", call_id, request_bytes, response_bytes, 0, SLOT_COUNT)
            self.request = header + generate_payload(~call_id, request_bytes)[len(header):]
            self._expected = generate_payload(call_id, response_bytes)
        struct.pack_into("<H3B", self._record, 44, server_index, server_index, server_index, self.method)
        struct.pack_into("<2q", self._record, 0, time.monotonic_ns(), int(deadline * 1e9))

    def record_completion(self, result: crpc.CallResult[bytes]) -> None:
        struct.pack_into("<q", self._record, 16, time.monotonic_ns())
        self._record[50] = STATUSES.index(result.status)
        self._record[51] = EXECUTIONS.index(result.execution)
        self._record[52] += 1
        self._verify_response(result)

    def record_resolution(self, result: crpc.CallResult[bytes]) -> None:
        self._record[53] = EXECUTIONS.index(result.execution)
        self._record[54] += 1
        self._verify_response(result)

    def _verify_response(self, result: crpc.CallResult[bytes]) -> None:
        if result.status != crpc.Status.OK:
            return
        response = result.response
        if self.method == CREDIT:
            self._record[40:44] = response[16:20]
            response = response[:16]
        if response != self._expected:
            self._record[55] = 1


class RecordingClient:
    def __init__(self, directory: Path, process_index: int, faults: str, timeouts: list[float]) -> None:
        with open(directory / "calls", "r+b") as file:
            self._records = mmap.mmap(file.fileno(), 0)
        self._key_path = directory / "key"
        self._client = crpc.Client(crpc.Credentials.load_file(self._key_path), faults=faults)
        self._call_ids = itertools.count(process_index << CALL_INDEX_BITS)
        self._timeouts = timeouts
        self._is_stopped = False
        self._sessions = [self._client.open_session(f"10.9.{index}.2:7400", slot_count=SLOT_COUNT)
                          for index in range(LEDGER_INDEX + 1)]
        self._sessions[0] = crpc.make_retrying_session(self._sessions[0],
                                                       resolution_timeout=RESOLUTION_TIMEOUT)

    async def run_workloads(self) -> None:
        for number in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:
            asyncio.get_running_loop().add_signal_handler(number, self._handle_signal, number)
        indexes = range(len(self._sessions))
        await asyncio.gather(*(self._issue_awaited_calls(index) for index in indexes for _ in range(4)),
                             *(asyncio.to_thread(self._issue_blocking_calls, index) for index in indexes))

    def _handle_signal(self, number: signal.Signals) -> None:
        if number == signal.SIGHUP:
            self._client.set_credentials(crpc.Credentials.load_file(self._key_path))
        else:
            self._is_stopped = True

    def _start_call(self, server_index: int) -> tuple[RecordedCall, crpc.Call[bytes]]:
        deadline = time.monotonic() + random.choice(self._timeouts)
        record = RecordedCall(self._records, next(self._call_ids), server_index,
                              deadline + (RESOLUTION_TIMEOUT if server_index == 0 else 0))
        call = self._sessions[server_index].start_call(record.method, record.request, deadline=deadline,
                                                       metadata=record.metadata)
        if len(self._timeouts) > 1 and random.random() < 0.02:
            call.cancel()
        return record, call

    def _issue_blocking_calls(self, server_index: int) -> None:
        while not self._is_stopped:
            record, call = self._start_call(server_index)
            record.record_completion(result := call.wait_for_result_blocking())
            if result.execution == crpc.Execution.UNKNOWN:
                record.record_resolution(result.resolve_outcome_blocking())

    async def _issue_awaited_calls(self, server_index: int) -> None:
        while not self._is_stopped:
            record, call = self._start_call(server_index)
            record.record_completion(result := await call.wait_for_result())
            if result.execution == crpc.Execution.UNKNOWN:
                record.record_resolution(await result.resolve_outcome())
            await asyncio.sleep(0.001)


if __name__ == "__main__":
    asyncio.run(RecordingClient(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3],
                                [float(timeout) for timeout in sys.argv[4:]]).run_workloads())
