"""Runs examples/payments as separate processes under loss and restarts.

Usage: payments_test.py EXAMPLE CRPC
"""

import json
import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

OVERDRAFT_LIMIT = 1000
FAULTS = ["--faults", "loss=0.05,duplicate=0.02,reorder=0.02"]
JOURNALS = Path(__file__).resolve().parent / "journals"
# The process id makes the loopback address unique, so a restarted server can bind its port again.
HOST = f"127.{64 + (os.getpid() >> 16)}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
GATEWAYS = [f"{HOST}:17400", f"{HOST}:17401"]
SHARDS = [[f"{HOST}:{17410 + 10 * shard + index}" for index in range(3)] for shard in range(2)]
SEEDS = ",".join(SHARDS[0] + SHARDS[1])


def format_traceparent(transfer_id: int) -> str:
    return f"00-{transfer_id:032x}-00f067aa0ba902b7-01"


def format_server_arguments(address: str) -> list[str]:
    if address in GATEWAYS:
        # The second gateway knows only one shard, and learns the others from it.
        seeds = SEEDS if address == GATEWAYS[0] else ",".join(SHARDS[0])
        return ["gateway", address, "--key-file", "frontend.key", "--shard-key-file", "gateway.key",
                "--cluster", seeds]
    return ["shard", address, "--key-file", "shard.keys", "--store", "file:store",
            "--data-directory", f"{address}.data"]


class Deployment(unittest.TestCase):
    """Two shards without an initial state, two gateways and a frontend."""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name in ["frontend", "gateway", "shard", "operator", "analytics"]:
            self.run_command(sys.argv[2], "keygen", f"{name}.key", "--name", name)
        names = ["shard", "gateway", "operator", "analytics"]
        (self.directory / "shard.keys").touch(0o600)
        (self.directory / "shard.keys").write_text("".join(self.read_file(f"{name}.key") for name in names))
        self.create_cluster("file:store")
        self.servers: dict[str, subprocess.Popen[str]] = {}
        for address in SHARDS[0] + SHARDS[1]:
            self.start_server(address)
        self.wait_until_healthy()
        for address in GATEWAYS:
            self.start_server(address)
        self.frontend = self.start_process(["frontend", ",".join(GATEWAYS), "--key-file", "frontend.key"],
                                           subprocess.PIPE)
        self.random = random.Random(1)
        self.transfers: dict[int, tuple[int, int, int]] = {}
        self.results: dict[int, str] = {}
        self.expected_balances: Counter[int] = Counter()

    def read_file(self, name: str) -> str:
        return (self.directory / name).read_text()

    def run_command(self, *command: str) -> str:
        return subprocess.check_output(command, cwd=self.directory, text=True)

    def run_example(self, *arguments: str, input_text: str = "") -> "subprocess.CompletedProcess[str]":
        return subprocess.run([sys.argv[1], *arguments], cwd=self.directory, input=input_text, text=True,
                              capture_output=True, timeout=120)

    def create_cluster(self, store: str) -> None:
        self.run_command(sys.argv[2], "cluster", "create", "--store", store, "--service", "payments",
                         "--shard", ",".join(SHARDS[0]), "--shard", ",".join(SHARDS[1]))

    def run_operation(self, *arguments: str, store: str = "file:store") -> Any:
        command = [sys.argv[2], *arguments, "--store", store, "--service", "payments", "--json",
                   "--key-file", "operator.key"]
        return json.loads(subprocess.run(command, cwd=self.directory, capture_output=True).stdout)

    def wait_until(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + 60
        while not condition():
            if time.monotonic() > deadline:
                self.fail(f"the condition did not hold: {self.run_operation('cluster', 'status')}")
            time.sleep(0.01)

    def wait_until_healthy(self) -> None:
        self.wait_until(lambda: all(shard["is_healthy"]
                                    for shard in self.run_operation("cluster", "status")["shards"]))

    def find_primary(self, shard_index: int) -> str:
        primaries: list[str] = []

        def add_primary() -> str:
            primaries.append(self.run_operation("cluster", "status")["shards"][shard_index]["primary"])
            return primaries[-1]

        self.wait_until(add_primary)
        return primaries[-1]

    def start_process(self, arguments: list[str], output_descriptor: int) -> "subprocess.Popen[str]":
        process = subprocess.Popen([sys.argv[1], *arguments, *FAULTS], cwd=self.directory, text=True,
                                   stdin=subprocess.PIPE, stdout=output_descriptor)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def start_server(self, address: str) -> None:
        with open(self.directory / f"{address}.audit", "a") as audit_log:
            self.servers[address] = self.start_process(format_server_arguments(address), audit_log.fileno())
        key_file = "frontend.key" if address in GATEWAYS else "analytics.key"
        command = [sys.argv[2], "ping", address, "--key-file", key_file]
        self.wait_until(
            lambda: subprocess.run(command, cwd=self.directory, capture_output=True).returncode == 0)

    def stop_server(self, address: str, signal_number: int = signal.SIGKILL) -> None:
        self.servers[address].send_signal(signal_number)
        exit_code = self.servers[address].wait()
        self.assertEqual(exit_code, -signal.SIGKILL if signal_number == signal.SIGKILL else 0)

    def restart_server(self, address: str, signal_number: int = signal.SIGKILL) -> None:
        self.stop_server(address, signal_number)
        self.start_server(address)

    def read_totals(self) -> str:
        return self.run_command(sys.argv[1], "analytics", SEEDS, "--key-file", "analytics.key")


class ImportTest(Deployment):
    def run_import(self, *names: str) -> "subprocess.CompletedProcess[str]":
        return self.run_example("import", SEEDS, "--key-file", "operator.key", "--assume-current",
                                "--receipt-directory", str(JOURNALS / "second_release/receipts"),
                                "--journals", *(str(JOURNALS / "second_release" / name) for name in names))

    def test_imported_state_survives_the_loss_of_all_processes(self) -> None:
        refusal = self.run_import("former_primary0", "shard1", "shard2")
        self.assertEqual(refusal.returncode, 1)
        self.assertIn("nothing was imported", refusal.stderr)
        refusal = self.run_example("analytics", SEEDS, "--key-file", "analytics.key")
        self.assertIn("no initial state", refusal.stderr)
        self.assertEqual(self.run_import("shard0", "shard1", "shard2").returncode, 0)
        refusal = self.run_example("initialize", SEEDS, "--key-file", "operator.key")
        self.assertIn("another initial state", refusal.stderr)
        for address in self.servers:
            self.stop_server(address)
        for address in SHARDS[0] + SHARDS[1] + GATEWAYS:
            self.start_server(address)
        self.wait_until(lambda: self.read_totals() == "shard 0: -311\nshard 1: 311\n")


class PaymentsTest(Deployment):
    def setUp(self) -> None:
        super().setUp()
        self.run_command(sys.argv[1], "initialize", SEEDS, "--key-file", "operator.key")

    def submit_transfer(self, source: int, destination: int, amount: int) -> None:
        transfer_id = len(self.transfers) + 1
        self.transfers[transfer_id] = (source, destination, amount)
        print(transfer_id, source, destination, amount, format_traceparent(transfer_id),
              file=self.frontend.stdin, flush=True)

    def check_next_result(self) -> str:
        """Compares the frontend's next result with a model of the balances, and returns it."""
        assert self.frontend.stdout is not None
        transfer_id, execution, result = self.frontend.stdout.readline().split()
        source, destination, amount = self.transfers[int(transfer_id)]
        has_funds = self.expected_balances[source] - amount >= -OVERDRAFT_LIMIT
        self.assertEqual((execution, result), ("executed", "ok" if has_funds else "INSUFFICIENT_FUNDS"))
        if result == "ok":
            self.expected_balances[source] -= amount
            self.expected_balances[destination] += amount
        self.results[int(transfer_id)] = result
        return result

    def confirm_transfer(self, amount: int = 100) -> None:
        self.submit_transfer(0, 1, amount)
        self.assertEqual(self.check_next_result(), "ok")

    def check_shards(self) -> None:
        totals = [sum(balance for account, balance in self.expected_balances.items() if account % 2 == index)
                  for index in range(2)]
        self.assertEqual(self.read_totals(), f"shard 0: {totals[0]}\nshard 1: {totals[1]}\n")
        report = self.run_command(sys.argv[2], "call", GATEWAYS[1], "payments.Gateway/GetTotal", "--json",
                                  "--service", "payments/gateway", "--key-file", "frontend.key",
                                  "--timeout-ms", "60000")
        self.assertEqual(json.loads(report)["response_hex"], "")  # The encoding of a total of zero.

    def check_overdraft_is_declined(self) -> None:
        self.submit_transfer(0, 1, 700)
        self.assertEqual(self.check_next_result(), "INSUFFICIENT_FUNDS")
        self.check_shards()

    def read_audit_log(self, addresses: list[str]) -> str:
        return "".join(self.read_file(f"{address}.audit") for address in addresses)

    def check_audit_logs(self) -> None:
        """Requires each successful transfer in the logs of both shards, and its result in a gateway's."""
        gateway_records = set(self.read_audit_log(GATEWAYS).splitlines())
        shard_records = [set(self.read_audit_log(addresses).splitlines()) for addresses in SHARDS]
        for transfer_id, (source, destination, amount) in self.transfers.items():
            if self.results[transfer_id] == "ok":
                self.assertIn(f"{format_traceparent(transfer_id)} frontend ok", gateway_records)
                self.assertIn(f"debited {transfer_id} {source} {destination} {amount}", gateway_records)
                for records in (shard_records[source % 2], shard_records[destination % 2]):
                    self.assertIn(f"{format_traceparent(transfer_id)} gateway received", records)

    def test_balances_match_the_results_across_restarts(self) -> None:
        for round_index in range(4):
            for _ in range(100):
                self.submit_transfer(self.random.randrange(8), self.random.randrange(8),
                                     self.random.randint(1, 900))
            for index in range(100):
                if index in (10, 50):
                    address = self.find_primary(round_index) if round_index < 2 else GATEWAYS[round_index - 2]
                    self.restart_server(address, signal.SIGKILL if index == 10 else signal.SIGTERM)
                self.check_next_result()
        self.assertLessEqual({"ok", "INSUFFICIENT_FUNDS"}, set(list(self.results.values())[-50:]))
        self.check_shards()
        self.check_audit_logs()

        arguments = [self.find_primary(0), "--json", "--key-file", "analytics.key", "--timeout-ms", "60000"]
        subprocess.run([sys.argv[2], "call", arguments[0], "payments.Shard/DebitAccount", *arguments[1:],
                        "--service", "payments/0-of-2"], cwd=self.directory, capture_output=True)
        metrics = json.loads(self.run_command(sys.argv[2], "stats", *arguments))["metrics"]
        for suffix in ['DebitAccount",status="permission_denied"}', 'identity="gateway"}']:
            count = sum(value for name, value in metrics.items() if name.endswith(suffix))
            self.assertGreaterEqual(count, 1, suffix)

    def test_audit_log_follows_a_transfer_to_both_shards(self) -> None:
        self.confirm_transfer()
        for addresses, caller in [(GATEWAYS, "frontend"), (SHARDS[0], "gateway"), (SHARDS[1], "gateway")]:
            self.wait_until(lambda: f"{format_traceparent(1)} {caller} ok" in self.read_audit_log(addresses))

    def test_transfer_completes_after_a_crash_between_its_legs(self) -> None:
        for victims in [SHARDS[1], GATEWAYS]:
            for address in SHARDS[1]:
                self.servers[address].send_signal(signal.SIGSTOP)
            self.submit_transfer(0, 1, 100)
            debit_record = f"{format_traceparent(len(self.transfers))} gateway ok"
            self.wait_until(lambda: debit_record in self.read_audit_log(SHARDS[0]))
            for address in victims:
                self.restart_server(address)
            for address in SHARDS[1]:
                self.servers[address].send_signal(signal.SIGCONT)
            self.assertEqual(self.check_next_result(), "ok")
        self.check_shards()
        self.check_audit_logs()

    def test_replica_on_a_backup_of_the_primary_loses_no_transfer(self) -> None:
        self.confirm_transfer(250)
        former_primary = self.find_primary(0)
        self.stop_server(former_primary)
        primary = self.find_primary(0)
        self.servers[primary].send_signal(signal.SIGSTOP)
        os.waitpid(self.servers[primary].pid, os.WUNTRACED)
        shutil.rmtree(self.directory / f"{former_primary}.data")
        shutil.copytree(self.directory / f"{primary}.data", self.directory / f"{former_primary}.data")
        self.servers[primary].send_signal(signal.SIGCONT)
        self.confirm_transfer(700)
        self.start_server(former_primary)
        self.check_overdraft_is_declined()
        self.wait_until_healthy()
        self.stop_server(self.find_primary(0))
        self.check_overdraft_is_declined()

    def test_shard_serves_after_a_failback_to_an_erased_replica(self) -> None:
        self.confirm_transfer(250)
        former_primary = self.find_primary(0)
        self.stop_server(former_primary)
        self.confirm_transfer(700)
        shutil.rmtree(self.directory / f"{former_primary}.data")
        self.start_server(former_primary)
        self.wait_until_healthy()
        self.wait_until(lambda: self.run_operation("shard", "transfer", "--shard", "0",
                                                   "--to", former_primary)["status"] == "ok")
        self.check_overdraft_is_declined()

    def test_recovery_through_the_store_of_another_deployment_blocks_no_takeover(self) -> None:
        self.confirm_transfer(950)
        self.create_cluster("file:other")
        result = self.run_operation("shard", "recover", "--shard", "0", store="file:other")
        self.assertEqual(result["status"], "failed")
        self.stop_server(self.find_primary(0))
        self.check_overdraft_is_declined()

    def test_gateway_that_lists_one_shard_repeats_no_debit(self) -> None:
        for gateway in GATEWAYS:
            process = self.run_example("frontend", gateway, "--key-file", "frontend.key",
                                       input_text="1 1 0 100 00")
            self.assertEqual(process.stdout, "1 executed ok\n")
        self.assertEqual(self.read_totals(), "shard 0: 100\nshard 1: -100\n")

    def test_replica_does_not_join_on_the_directory_of_another_shard(self) -> None:
        self.confirm_transfer(950)
        for address in [SHARDS[0][1], SHARDS[1][1]]:
            self.stop_server(address)
        shutil.rmtree(self.directory / f"{SHARDS[0][1]}.data")
        (self.directory / f"{SHARDS[1][1]}.data").rename(self.directory / f"{SHARDS[0][1]}.data")
        self.start_server(SHARDS[0][1])
        self.wait_until(lambda: "is of shard 1" in str(self.run_operation("cluster", "status")["shards"][0]))
        self.check_overdraft_is_declined()

    def test_shard_serves_with_closed_or_broken_output(self) -> None:
        read_descriptor, broken_pipe = os.pipe()
        os.close(read_descriptor)
        self.addCleanup(os.close, broken_pipe)
        for redirection in ["<&- >&- 2>&-", ""]:
            for address in SHARDS[1]:
                self.stop_server(address)
                command = ["sh", "-c", f'exec "$@" {redirection}', "sh", sys.argv[1],
                           *format_server_arguments(address)]
                self.servers[address] = self.enterContext(subprocess.Popen(
                    command, cwd=self.directory, text=True, stdout=broken_pipe, stderr=broken_pipe))
                self.addCleanup(self.servers[address].kill)
            self.confirm_transfer()
            self.wait_until_healthy()
        self.check_shards()

        command = [sys.argv[1], "frontend", GATEWAYS[0], "--key-file", "frontend.key"]
        process = subprocess.run(command, cwd=self.directory, input="1 0 1 100 00", text=True,
                                 stdout=broken_pipe, stderr=subprocess.PIPE)
        self.assertEqual(process.returncode, 1)
        self.assertIn("cannot write to standard output", process.stderr)

    def test_credit_that_does_not_fit_on_the_disks_completes_after_a_restart(self) -> None:
        self.confirm_transfer()
        for address in SHARDS[1]:
            resource.prlimit(self.servers[address].pid, resource.RLIMIT_FSIZE, (0, 0))
        self.submit_transfer(0, 1, 100)
        self.wait_until(lambda: "File too large" in str(self.run_operation("cluster", "status")["shards"][1]))
        for address in SHARDS[1]:
            self.restart_server(address)
        self.assertEqual(self.check_next_result(), "ok")
        self.check_shards()

    def test_frontend_rejects_malformed_numbers(self) -> None:
        for line in ["1 0 1 2.50", "1 -1 1 250 00", "1 0 1 4294967546 00", "1 0 1 1 000 00"]:
            process = self.run_example("frontend", GATEWAYS[0], "--key-file", "frontend.key", input_text=line)
            self.assertEqual((process.returncode, process.stdout), (1, ""), line)
            self.assertIn("expected", process.stderr)
        self.check_shards()


if __name__ == "__main__":
    unittest.main(argv=[sys.argv[0], *sys.argv[3:]])
