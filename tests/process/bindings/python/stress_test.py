"""Closes and drops each kind of object while other threads use it."""

import asyncio
import gc
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

import crpc
from crpc import Execution, Status
from server import ECHO, LONG_TIMEOUT, Server, wait_until

DOWN_SEED = "127.0.0.1:1"
THREAD_COUNT = 6
FIRST_SEED = int(os.environ.get("CRPC_TEST_SEED", "0"))


def check_result(result: crpc.CallResult[bytes], request: bytes) -> None:
    assert result.status in (Status.OK, Status.CLOSED, Status.CANCELLED), result
    resolution = result.resolve_outcome_blocking()
    if resolution.status == Status.OK:
        assert (resolution.execution, resolution.response) == (Execution.EXECUTED, request)


async def cancel_one_of_two_calls(session: crpc.Session, request: bytes) -> crpc.CallResult[bytes]:
    tasks = [asyncio.create_task(session.call(ECHO, request, timeout=LONG_TIMEOUT)) for _ in range(2)]
    await asyncio.sleep(0)
    tasks[0].cancel()
    return await tasks[1]


class SharedObjects:
    def __init__(self, server: Server, has_interceptor: bool) -> None:
        self.server = server
        self.client = crpc.Client(server.credentials, thread_count=2, failure_timeout=LONG_TIMEOUT,
                                  interceptor=(lambda *_: lambda result: None) if has_interceptor else None)
        self.name = crpc.MutableServerName([server.address])
        self.session = self.client.open_session(self.name, service_name=crpc.UNNAMED)

    def run_operation(self, generator: random.Random) -> None:
        request = generator.randbytes(generator.randrange(5000))
        match generator.randrange(14):
            case 0:
                self.session.close()
            case 1:
                self.session = crpc.make_retrying_session(self.session)
            case 2 | 3 | 4:
                self.session = self.client.open_session(self.name, service_name=crpc.UNNAMED)
            case 5:
                self.name.set_addresses([self.server.address])
                self.name = crpc.MutableServerName([self.server.address])
            case 6:
                self.client.set_credentials(crpc.Credentials.load_file(self.server.key_file))
                self.client.format_prometheus()
            case 7:
                with pytest.raises(crpc.Error, match="no seed has stated|the Client is closed"):
                    self.client.open_sharded_session(DOWN_SEED, "counter", open_timeout=0.002)
            case 8:
                with self.client.open_sharded_session(DOWN_SEED, "counter", shard_count=3) as counter:
                    call = counter.get_shard_for_key(request).start_call(ECHO, b"", timeout=LONG_TIMEOUT)
                assert call.wait_for_result_blocking().status == Status.CLOSED
            case 9:
                self.session.start_call(ECHO, request)
            case 10:
                call = self.session.start_call(ECHO, request, timeout=LONG_TIMEOUT)
                call.cancel()
                check_result(call.wait_for_result_blocking(), request)
            case 11:
                check_result(asyncio.run(cancel_one_of_two_calls(self.session, request)), request)
            case _:
                check_result(self.session.call_blocking(ECHO, request, timeout=LONG_TIMEOUT), request)

    def run_operations(self, seed: int, thread_index: int) -> None:
        generator = random.Random(THREAD_COUNT * seed + thread_index)
        for count in range(50):
            try:
                self.run_operation(generator)
            except crpc.Error as error:
                assert "the Client is closed" in str(error)
            # The client of every third seed is only dropped.
            if seed % 3 != 0 and thread_index < 2 and count >= 20 and generator.randrange(10) == 0:
                self.client.close()


def count_descriptors() -> int:
    gc.collect()
    return len(os.listdir("/proc/self/fd"))


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 12))
def test_each_object_is_closed_and_dropped_under_load(server: Server, seed: int) -> None:
    initial_count = count_descriptors()
    objects = SharedObjects(server, has_interceptor=seed % 2 == 1)
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(objects.run_operations, [seed] * THREAD_COUNT, range(THREAD_COUNT)))
    del objects
    wait_until(lambda: count_descriptors() <= initial_count)
