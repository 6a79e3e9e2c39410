"""The benchmark peers answer every call correctly. Nothing here depends on speed."""

import json
import os
import secrets
import shutil
import socket
import subprocess
import tempfile
import unittest
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from runner.etcd import EtcdCluster
from runner.redis import RedisCluster

BIN_DIRECTORY = Path(os.environ["CRPC_BIN_DIRECTORY"])
ECHO, TCP, GRPC = (BIN_DIRECTORY / f"bench-{name}" for name in ("udp-echo", "tcp-ledger", "grpc-ledger"))
REDIS, ETCD = (BIN_DIRECTORY / f"bench-{name}-ledger" for name in ("redis", "etcd"))
BULK_FLAGS = "--bulk-request-bytes 65536-4194304 --bulk-response-bytes 65536-4194304"
TIMEOUT_SECONDS = 120


class PeersTest(unittest.TestCase):
    def start_program(self, program: Path, flags: str) -> "subprocess.Popen[str]":
        process = subprocess.Popen([program, *flags.split()], stdout=subprocess.PIPE, text=True)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def read_result(self, process: "subprocess.Popen[str]", expected_status: int = 0) -> Any:
        output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
        self.assertEqual(process.returncode, expected_status)
        return json.loads(output)

    def run_peer(self, program: Path, load_flags: str, serve_flags: str = "") -> Any:
        """Returns the result of a load in which every call succeeded and changed the balances once."""
        server = self.start_program(program, f"serve --listen 127.0.0.1:0 --accounts 1000 {serve_flags}")
        assert server.stdout
        address = server.stdout.readline().split()[-1]
        result = self.read_result(
            self.start_program(
                program,
                f"load --servers {address} --accounts 1000 --seconds 0.2 --timeout-ms 60000 {load_flags}",
            )
        )
        self.assertGreater(result["issued"], 0)
        self.assertEqual(result["ok"], result["issued"])
        self.assertEqual(result["bulk_issued"] > 0, "--bulk" in load_flags)
        self.assertEqual(result["bulk_ok"], result["bulk_issued"])
        server.terminate()
        if program == ECHO:
            server.communicate(timeout=TIMEOUT_SECONDS)
            self.assertEqual(server.returncode, 0)
        else:
            self.assertNotEqual(result["balance_digest"], 0)
            self.assertEqual(self.read_result(server)["balance_digest"], result["balance_digest"])
        return result

    def test_echo_returns_datagrams_of_many_sockets(self) -> None:
        self.assertEqual(self.run_peer(ECHO, "--endpoints 20 --depth 2")["calls_per_datagram"], 1)

    def test_echo_returns_gso_batches(self) -> None:
        self.run_peer(ECHO, "--depth 1 --bulk-request-bytes 2000-60000")

    def test_sealed_echo_returns_messages_of_several_batches(self) -> None:
        self.run_peer(ECHO, "--depth 1 --bulk-request-bytes 60000-70000 --sealed", "--sealed --busy-poll")

    def create_key_flag(self) -> str:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        path = Path(directory.name) / "cluster.key"
        path.touch(0o600)
        path.write_text(secrets.token_hex(32))
        return f"--key-file {path}"

    def test_tls_serves_pipelines_and_chunks(self) -> None:
        key_flag = self.create_key_flag()
        self.run_peer(TCP, f"--endpoints 21 --threads 2 --depth 100 {key_flag}", f"--threads 2 {key_flag}")
        self.run_peer(TCP, f"--depth 50 {BULK_FLAGS} --bulk-depth 3 --chunk-bytes 5001 {key_flag}", key_flag)

    def test_tls_refuses_another_key_and_plaintext(self) -> None:
        server = self.start_program(TCP, f"serve --listen 127.0.0.1:0 {self.create_key_flag()}")
        assert server.stdout
        address = server.stdout.readline().split()[-1]
        for flag in (self.create_key_flag(), ""):
            load = self.start_program(TCP, f"load --servers {address} --depth 1 {flag}")
            self.assertEqual((load.communicate(timeout=TIMEOUT_SECONDS)[0], load.returncode), ("", 1))
        server.terminate()
        self.read_result(server)

    def test_tcp_serves_pipelines_on_several_threads(self) -> None:
        self.run_peer(TCP, "--endpoints 21 --threads 2 --depth 100", "--threads 2")

    def test_tcp_interleaves_calls_with_chunks(self) -> None:
        self.run_peer(
            TCP, f"--depth 50 {BULK_FLAGS} --bulk-depth 3 --chunk-bytes 5001", "--chunk-bytes 700001"
        )

    def test_tcp_batches_an_open_loop_beside_a_paced_stream(self) -> None:
        result = self.run_peer(
            TCP,
            f"--endpoints 3 --rate 50000 --write-interval-us 700 {BULK_FLAGS} "
            "--bulk-rate 50000000 --bulk-separate-sessions",
        )
        self.assertAlmostEqual(result["issued"], 10_000, delta=500)
        self.assertGreater(result["calls_per_datagram"], 2)

    def test_tcp_issues_whole_waves(self) -> None:
        result = self.run_peer(TCP, "--endpoints 5 --wave-calls 3 --wave-interval-ms 50")
        self.assertEqual((result["issued"], len(result["wave_durations_us"])), (4 * 5 * 3, 4))

    def test_load_fails_on_a_corrupt_response(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            listener.settimeout(TIMEOUT_SECONDS)
            load = self.start_program(
                TCP,
                f"load --servers 127.0.0.1:{listener.getsockname()[1]} --seconds 0.01 --timeout-ms 60000 "
                "--wave-calls 1 --request-bytes 64 --response-bytes 64",
            )
            with listener.accept()[0] as connection:
                frame = bytearray(connection.recv(4 + 64, socket.MSG_WAITALL))
                frame[-1] ^= 1
                connection.sendall(frame)
                result = self.read_result(load, expected_status=1)
        self.assertEqual((result["ok"], result["wrong_responses"]), (0, 1))

    @unittest.skipUnless(GRPC.exists(), "bench-grpc-ledger is not built")
    def test_grpc_serves_small_and_bulk_calls(self) -> None:
        self.run_peer(GRPC, f"--endpoints 2 --depth 300 {BULK_FLAGS}", "--threads 2")

    def run_replicated_peer(self, program: Path, cluster_type: type[RedisCluster | EtcdCluster]) -> None:
        """The ports are fixed, so the members get random loopback addresses."""
        prefix = f"127.{secrets.randbelow(100) + 100}.{secrets.randbelow(256)}"
        with tempfile.TemporaryDirectory() as directory, ExitStack() as processes:
            cluster = cluster_type(Path(directory), [f"{prefix}.{index}" for index in (1, 2, 3)], 5000)
            cluster.start_members(processes, [sorted(os.sched_getaffinity(0))] * 3)
            flags = "--accounts 100 --seconds 0.2 --timeout-ms 60000 --endpoints 2 --depth 50"
            result = self.read_result(
                self.start_program(program, f"load --servers {cluster.format_addresses()} {flags}")
            )
        self.assertGreaterEqual(result["ok"], 100)
        self.assertEqual((result["ok"], result["wrong_accounts"]), (result["issued"], 0))

    @unittest.skipUnless(REDIS.exists() and shutil.which("redis-server"), "Redis or its client is missing")
    def test_redis_confirms_and_keeps_every_update(self) -> None:
        self.run_replicated_peer(REDIS, RedisCluster)

    @unittest.skipUnless(ETCD.exists(), "bench-etcd-ledger is not built")
    def test_etcd_confirms_and_keeps_every_update(self) -> None:
        self.run_replicated_peer(ETCD, EtcdCluster)


if __name__ == "__main__":
    unittest.main()
