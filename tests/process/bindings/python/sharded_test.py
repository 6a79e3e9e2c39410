"""Sharded sessions, against the replicas of ../test_replica.cc."""

import asyncio
import os
import secrets
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import crpc
from server import LONG_TIMEOUT, wait_until

INCREMENT = 1
GET_ROLE = 2
SHARD_COUNT = 2


def make_listen_addresses(count: int) -> list[str]:
    """Returns ports of a random loopback IP. They are not ephemeral, so no client takes them."""
    ip = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}.{1 + secrets.randbelow(254)}"
    return [f"{ip}:{7400 + index}" for index in range(count)]


class Cluster:
    def __init__(self, directory: Path) -> None:
        key_file = directory / "cluster.key"
        key_file.touch(mode=0o600)
        key_file.write_text(secrets.token_hex(32))
        self.client = crpc.Client(crpc.Credentials.load_file(key_file))
        self.addresses = make_listen_addresses(3 * SHARD_COUNT)
        program = str(Path(os.environ["CRPC_TEST_SERVER"]).with_name("bindings_test_replica"))
        store = f"file:{directory / 'store'}"
        subprocess.run([program, "create", store, *self.addresses], check=True)
        self.processes = {
            address: subprocess.Popen([program, "serve", store, address, key_file], stdin=subprocess.PIPE)
            for address in self.addresses}

    def signal_primary(self, shard_index: int, signal_number: int) -> None:
        def try_signal(address: str) -> bool:
            session = self.client.open_session(address, service_name=crpc.UNNAMED)
            if session.call_blocking(GET_ROLE, b"", timeout=LONG_TIMEOUT).response != b"primary":
                return False
            self.processes[address].send_signal(signal_number)
            return True

        wait_until(lambda: any(map(try_signal, self.addresses[3 * shard_index:3 * shard_index + 3])))

    def open_session(self) -> crpc.ShardedSession:
        return self.client.open_sharded_session(self.addresses[:3], "counter", open_timeout=LONG_TIMEOUT)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path)
    yield cluster
    cluster.client.close()
    for process in cluster.processes.values():
        process.kill()
        process.communicate()


def test_each_shard_is_reached_from_the_seeds_of_one(cluster: Cluster) -> None:
    with cluster.open_session() as counters:
        assert counters.shard_count == SHARD_COUNT
        for index in range(SHARD_COUNT):
            result = counters.get_shard(index).call_blocking(INCREMENT, b"", timeout=LONG_TIMEOUT)
            assert result.response == b"%d 1" % index
    assert counters.get_shard(0).call_blocking(INCREMENT, b"").status == crpc.Status.CLOSED


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_every_call_has_one_effect_across_a_takeover(cluster: Cluster, signal_number: int) -> None:
    shard = cluster.open_session().get_shard(1)
    counts: list[int] = []
    final_count: int | None = None

    async def increment_repeatedly() -> None:
        while final_count is None or len(counts) < final_count:
            counts.append(int((await shard.call(INCREMENT, b"", timeout=LONG_TIMEOUT)).response.split()[1]))

    async def fail_primary() -> None:
        nonlocal final_count
        await asyncio.to_thread(wait_until, lambda: len(counts) > 200)
        await asyncio.to_thread(cluster.signal_primary, 1, signal_number)
        final_count = len(counts) + 500

    async def run_tasks() -> None:
        await asyncio.gather(fail_primary(), *(increment_repeatedly() for _ in range(50)))

    asyncio.run(run_tasks())
    assert sorted(counts) == list(range(1, len(counts) + 1))


def test_wrong_service_is_reported(cluster: Cluster) -> None:
    with pytest.raises(crpc.Error, match="belongs to the service 'counter'"):
        cluster.client.open_sharded_session(cluster.addresses[0], "balances", open_timeout=LONG_TIMEOUT)


def test_live_seed_is_reached_behind_seeds_that_are_down(cluster: Cluster) -> None:
    seeds = make_listen_addresses(100) + cluster.addresses[:1]
    session = cluster.client.open_sharded_session(seeds, "counter", open_timeout=LONG_TIMEOUT)
    assert session.shard_count == SHARD_COUNT


def test_close_ends_an_opening() -> None:
    with ThreadPoolExecutor(1) as executor, crpc.Client(crpc.Credentials.make_insecure()) as client:
        future = executor.submit(client.open_sharded_session, make_listen_addresses(1), "counter",
                                 open_timeout=2 * LONG_TIMEOUT)
        wait_until(lambda: client.get_statistics()["calls_submitted"] > 0)
        client.close()
        with pytest.raises(crpc.Error, match="the Client is closed"):
            future.result(LONG_TIMEOUT)


def test_key_selects_the_same_shard_as_in_cpp() -> None:
    with crpc.Client(crpc.Credentials.make_insecure()) as client:
        session = client.open_sharded_session(make_listen_addresses(1), "counter", shard_count=400)
        assert session.get_shard_for_key(12345) is session.get_shard(273)
        keys: list[str | bytes | bytearray] = ["alice", b"alice", bytearray(b"alice")]
        for key in keys:
            assert session.get_shard_for_key(key) is session.get_shard(172)
        with pytest.raises(ValueError, match="key is -1"):
            session.get_shard_for_key(-1)
        with pytest.raises(TypeError, match="key must be"):
            session.get_shard_for_key(1.5)  # type: ignore[arg-type]
        for index in (-1, 400):
            with pytest.raises(IndexError, match=f"shard_index is {index}, but must be from 0 to 399"):
                session.get_shard(index)


def test_opening_without_a_live_seed_times_out_or_is_interrupted() -> None:
    seeds = make_listen_addresses(2)
    with crpc.Client(crpc.Credentials.make_insecure()) as client:
        with pytest.raises(crpc.Error, match=f"no seed has stated the shards of service counter.*{seeds[1]}"):
            client.open_sharded_session(seeds, "counter", open_timeout=0.2)
        signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job inherits SIG_IGN.
        start_time = time.monotonic()
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.05, signal.raise_signal, [signal.SIGINT]).start()
            client.open_sharded_session(seeds, "counter", open_timeout=2 * LONG_TIMEOUT)
        assert time.monotonic() - start_time < LONG_TIMEOUT
