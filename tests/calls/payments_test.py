"""Runs examples/payments as separate processes under loss and restarts.

Usage: payments_test.py EXAMPLE CRPC LEDGER
"""

import json
import os
import random
import resource
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from collections import Counter
from pathlib import Path

OVERDRAFT_LIMIT = 1000
FAULTS = ["--faults", "loss=0.05,duplicate=0.02,reorder=0.02"]
# The process id makes the loopback address unique, so a restarted server can bind its port again.
HOST = f"127.{64 + (os.getpid() >> 16)}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
ADDRESSES = {"gateway": f"{HOST}:17400", "shard0": f"{HOST}:17401", "shard1": f"{HOST}:17402",
             "standby0": f"{HOST}:17403"}
SHARD_FLAGS = {
    "shard0": ["--index", "0", "--replicate-to", ADDRESSES["standby0"]],
    "standby0": ["--index", "0", "--standby-of", ADDRESSES["shard0"]],
    "shard1": ["--index", "1"],
}


def format_traceparent(transfer_id: int) -> str:
    return f"00-{transfer_id:032x}-00f067aa0ba902b7-01"


def format_shard_arguments(name: str, *flags: str) -> list[str]:
    return ["shard", ADDRESSES[name], "--key-file", "shard.keys", "--journal", f"{name}.journal", *flags]


class PaymentsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name in ["frontend", "gateway", "shard", "operator", "analytics"]:
            self.run_command(sys.argv[2], "keygen", f"{name}.key", "--name", name)
        key_files = {"shard": ["shard", "gateway", "operator", "analytics"],
                     "gateway": ["frontend", "operator"]}
        for server, names in key_files.items():
            keys = "".join(self.read_file(f"{name}.key") for name in names)
            (self.directory / f"{server}.keys").write_text(keys)
        self.servers: dict[str, subprocess.Popen[str]] = {}
        for name in ADDRESSES:
            self.start_server(name)
        self.frontend = self.start_process(["frontend", ADDRESSES["gateway"], "--key-file", "frontend.key"],
                                           subprocess.PIPE)
        self.random = random.Random(1)
        self.transfers: dict[int, tuple[int, int, int]] = {}
        self.results: dict[int, str] = {}
        self.expected_balances: Counter[int] = Counter()

    def read_file(self, name: str) -> str:
        return (self.directory / name).read_text()

    def run_command(self, *command: str) -> str:
        return subprocess.check_output(command, cwd=self.directory, text=True)

    def run_tool(self, command: str, server: str, *arguments: str) -> str:
        key_file = "frontend.key" if server == "gateway" else "analytics.key"
        return self.run_command(sys.argv[2], command, ADDRESSES[server], *arguments, "--key-file", key_file,
                                "--json", "--timeout-ms", "60000")

    def get_metrics(self, server: str) -> dict[str, float]:
        return dict(json.loads(self.run_tool("stats", server))["metrics"])

    def start_process(self, arguments: list[str], output_descriptor: int) -> "subprocess.Popen[str]":
        process = subprocess.Popen([sys.argv[1], *arguments, *FAULTS], cwd=self.directory, text=True,
                                   stdin=subprocess.PIPE, stdout=output_descriptor)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def start_server(self, name: str) -> None:
        if name == "gateway":
            arguments = ["gateway", ADDRESSES[name], "--key-file", "gateway.keys",
                         "--shard-key-file", "gateway.key",
                         "--shards", ADDRESSES["shard0"], ADDRESSES["shard1"]]
        else:
            arguments = format_shard_arguments(name, *SHARD_FLAGS[name])
        with open(self.directory / f"{name}.audit", "a") as audit_log:
            self.servers[name] = self.start_process(arguments, audit_log.fileno())
        self.run_tool("ping", name)

    def restart_server(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        self.servers[name].send_signal(signal_number)
        self.assertEqual(self.servers[name].wait(), -signal.SIGKILL if signal_number == signal.SIGKILL else 0)
        self.start_server(name)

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

    def check_shards(self, first_shard: str = "shard0") -> None:
        for index, shard in enumerate([first_shard, "shard1"]):
            total = sum(balance for account, balance in self.expected_balances.items()
                        if account % 2 == index)
            output = self.run_command(sys.argv[1], "analytics", ADDRESSES[shard],
                                      "--key-file", "analytics.key")
            self.assertEqual(output, f"total: {total}\ndebit: permission_denied, not_executed\n")
            audit_records = {record for name, flags in SHARD_FLAGS.items() if flags[1] == str(index)
                             for record in self.read_file(f"{name}.audit").splitlines()}
            for transfer_id, (source, destination, _) in self.transfers.items():
                if self.results[transfer_id] == "ok" and index in (source % 2, destination % 2):
                    self.assertIn(f"{format_traceparent(transfer_id)} gateway ok", audit_records)
        report = json.loads(self.run_tool("call", "gateway", "payments.Gateway/GetTotal", "--any-service"))
        self.assertEqual(report["response_hex"], "")  # The encoding of a total of zero.

    def test_balances_match_the_results_across_restarts(self) -> None:
        for server in ADDRESSES:
            for _ in range(100):
                self.submit_transfer(self.random.randrange(8), self.random.randrange(8),
                                     self.random.randint(1, 900))
            for index in range(100):
                if index == 10:
                    self.restart_server(server)
                if index == 50:
                    self.restart_server(server, signal.SIGTERM)
                self.check_next_result()
        self.assertLessEqual({"ok", "INSUFFICIENT_FUNDS"}, set(list(self.results.values())[-50:]))
        self.check_shards()

        metrics = self.get_metrics("shard0")
        for suffix in ['DebitAccount",status="permission_denied"}', 'identity="gateway"}']:
            count = sum(value for name, value in metrics.items() if name.endswith(suffix))
            self.assertGreaterEqual(count, 1, suffix)

    def test_transfer_completes_after_a_crash_between_its_legs(self) -> None:
        self.submit_transfer(0, 1, 100)  # The first start needs every shard.
        self.assertEqual(self.check_next_result(), "ok")
        for server in ["shard1", "gateway"]:
            self.servers["shard1"].send_signal(signal.SIGSTOP)
            self.submit_transfer(0, 1, 100)
            deadline = time.monotonic() + 60
            while format_traceparent(len(self.transfers)) not in self.read_file("shard0.audit"):
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.01)
            self.restart_server(server)
            self.servers["shard1"].send_signal(signal.SIGCONT)
            self.assertEqual(self.check_next_result(), "ok")
        self.check_shards()

    def test_promoted_standby_continues_after_its_primary_is_killed(self) -> None:
        for index in range(100):
            self.submit_transfer(index % 8, self.random.randrange(8), self.random.randint(1, 900))
        for index in range(100):
            if index == 10:
                self.servers["shard0"].kill()
                self.run_command(sys.argv[1], "promote", ADDRESSES["standby0"], "--index", "0",
                                 "--gateway", ADDRESSES["gateway"], "--key-file", "operator.key")
            self.check_next_result()
        self.check_shards("standby0")

    def run_promotion(self) -> "subprocess.CompletedProcess[str]":
        command = [sys.argv[1], "promote", ADDRESSES["standby0"], "--index", "0",
                   "--gateway", ADDRESSES["gateway"], "--key-file", "operator.key"]
        return subprocess.run(command, cwd=self.directory, text=True, capture_output=True)

    def confirm_transfer(self) -> None:
        self.submit_transfer(0, 1, 100)
        self.assertEqual(self.check_next_result(), "ok")

    def stop_server(self, name: str) -> None:
        self.servers[name].kill()
        self.servers[name].wait()

    def test_standby_that_was_paused_while_its_primary_continued_is_not_promoted(self) -> None:
        self.confirm_transfer()
        self.servers["standby0"].send_signal(signal.SIGSTOP)
        self.stop_server("shard0")
        self.servers["shard0"] = self.start_process(format_shard_arguments("shard0", "--index", "0"),
                                                    subprocess.DEVNULL)
        self.confirm_transfer()
        self.stop_server("shard0")
        self.servers["standby0"].send_signal(signal.SIGCONT)
        promotion = self.run_promotion()
        self.assertEqual(promotion.returncode, 1)
        self.assertIn("its primary has continued without it", promotion.stderr)

    def test_restarted_gateway_detects_an_old_journal(self) -> None:
        self.confirm_transfer()
        backup = self.read_file("shard1.journal")
        self.confirm_transfer()
        self.stop_server("shard1")
        (self.directory / "shard1.journal").write_text(backup)
        self.restart_server("gateway")
        self.start_server("shard1")
        command = [sys.argv[1], "analytics", ADDRESSES["shard1"], "--key-file", "analytics.key"]
        deadline = time.monotonic() + 60
        error_output = ""
        while "lacks confirmed entries" not in error_output:
            self.assertLess(time.monotonic(), deadline)
            process = subprocess.run(command, cwd=self.directory, text=True, capture_output=True)
            self.assertEqual(process.stdout, "")
            error_output = process.stderr

    def test_standby_without_promotion_tokens_gets_no_promotion_request(self) -> None:
        self.confirm_transfer()
        self.stop_server("standby0")
        # Like a standby of the first release, this server has no GetPromotionToken.
        command = [sys.argv[3], "serve", "--listen", ADDRESSES["standby0"], "--key-file", "shard.keys",
                   "--service", "payments/shard-0", "--accounts", "10"]
        self.servers["standby0"] = subprocess.Popen(command, cwd=self.directory, text=True,
                                                    stdout=subprocess.DEVNULL)
        self.addCleanup(self.stop_server, "standby0")
        self.run_tool("ping", "standby0")
        promotion = self.run_promotion()
        self.assertEqual(promotion.returncode, 1)
        self.assertIn("nothing is promoted, because the standby cannot check", promotion.stderr)

    def test_primary_continues_alone_after_a_refused_promotion(self) -> None:
        self.confirm_transfer()
        self.stop_server("shard0")
        self.restart_server("standby0")
        self.assertIn("has not caught up", self.run_promotion().stderr)
        self.stop_server("standby0")
        self.servers["shard0"] = self.start_process(format_shard_arguments("shard0", "--index", "0"),
                                                    subprocess.DEVNULL)
        self.confirm_transfer()

    def test_shard_does_not_start_on_the_journal_of_another_process(self) -> None:
        self.confirm_transfer()
        for name in ADDRESSES:
            self.stop_server(name)
        for name, owner, index, message in [("shard1", "shard1", "0", "belongs to shard 1"),
                                            ("shard1", "shard0", "1", "belongs to shard 0"),
                                            ("standby0", "standby0", "0", "written by a standby"),
                                            ("standby0", "shard0", "0", "written by the primary at")]:
            content = self.read_file(f"{owner}.journal")
            command = [sys.argv[1], "shard", ADDRESSES[name], "--key-file", "shard.keys", "--index", index,
                       "--journal", f"{owner}.journal"]
            process = subprocess.run(command, cwd=self.directory, text=True, capture_output=True, timeout=60)
            self.assertEqual(process.returncode, 1)
            self.assertIn(message, process.stderr)
            self.assertEqual(self.read_file(f"{owner}.journal"), content)

        self.start_process(format_shard_arguments("standby0", "--index", "0", "--force-primary"),
                           subprocess.DEVNULL)
        self.start_process(["gateway", ADDRESSES["gateway"], "--key-file", "gateway.keys", "--shard-key-file",
                            "gateway.key", "--shards", ADDRESSES["standby0"], ADDRESSES["shard1"]],
                           subprocess.DEVNULL)
        self.run_tool("ping", "gateway")
        self.run_tool("ping", "standby0")
        output = self.run_command(sys.argv[1], "analytics", ADDRESSES["standby0"],
                                  "--key-file", "analytics.key")
        self.assertIn("total: -100\n", output)

    def test_journal_names_the_host_of_a_wildcard_address(self) -> None:
        self.start_process(["shard", "0.0.0.0:0", "--key-file", "shard.keys", "--index", "0", "--journal",
                            "wildcard.journal", "--replicate-to", f"{HOST}:17404"], subprocess.DEVNULL)
        (self.directory / "wildcard.journal").touch()
        deadline = time.monotonic() + 60
        while not self.read_file("wildcard.journal").endswith("\n"):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)
        self.assertIn(f' address: "{os.uname().nodename}:', self.read_file("wildcard.journal"))

    def test_shard_serves_with_closed_or_broken_output(self) -> None:
        read_descriptor, broken_pipe = os.pipe()
        os.close(read_descriptor)
        self.addCleanup(os.close, broken_pipe)
        for redirection in ["<&- >&- 2>&-", ""]:
            self.stop_server("shard1")
            command = ["sh", "-c", f'exec "$@" {redirection}', "sh", sys.argv[1],
                       *format_shard_arguments("shard1", *SHARD_FLAGS["shard1"])]
            self.servers["shard1"] = subprocess.Popen(command, cwd=self.directory, text=True,
                                                      stdout=broken_pipe, stderr=broken_pipe)
            self.addCleanup(self.stop_server, "shard1")
            self.confirm_transfer()
            if redirection:
                for descriptor in range(3):
                    self.assertEqual(os.readlink(f"/proc/{self.servers['shard1'].pid}/fd/{descriptor}"),
                                     "/proc/self")
            self.assertIsNone(self.servers["shard1"].poll())

        command = [sys.argv[1], "frontend", ADDRESSES["gateway"], "--key-file", "frontend.key"]
        process = subprocess.run(command, cwd=self.directory, input="1 0 1 100 00", text=True,
                                 stdout=broken_pipe, stderr=subprocess.PIPE)
        self.assertEqual(process.returncode, 1)
        self.assertIn("cannot write to standard output", process.stderr)

    def test_credit_that_does_not_fit_on_the_disk_completes_after_a_restart(self) -> None:
        self.confirm_transfer()
        self.stop_server("shard1")
        command = [sys.argv[1], *format_shard_arguments("shard1", *SHARD_FLAGS["shard1"])]
        # Python ignores SIGXFSZ, and the shard inherits that, so its write fails as on a full disk.
        shard = subprocess.Popen(command, cwd=self.directory, text=True, restore_signals=False,
                                 stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.enterContext(shard)
        self.addCleanup(shard.kill)
        self.servers["shard1"] = shard
        content = self.read_file("shard1.journal")
        resource.prlimit(shard.pid, resource.RLIMIT_FSIZE, (len(content) + 20, len(content) + 20))
        self.submit_transfer(0, 1, 100)
        assert shard.stdout is not None
        # On a slow machine an earlier attempt may expire.
        while (status := shard.stdout.readline().split()[-1]) != "handler_aborted":
            self.assertNotEqual(status, "ok")
        self.assertEqual(self.read_file("shard1.journal"), content)
        self.restart_server("shard1")
        self.assertEqual(self.check_next_result(), "ok")
        self.check_shards()

    def test_primary_logs_again_after_a_failed_write_to_its_log(self) -> None:
        self.confirm_transfer()
        self.stop_server("shard0")
        read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
        self.addCleanup(os.close, read_descriptor)
        self.addCleanup(os.close, write_descriptor)
        # A write to the full pipe fails until it is read, as one to a full disk does.
        capacity_bytes = os.write(write_descriptor, bytes(1 << 21))
        command = [sys.argv[1], *format_shard_arguments("shard0", *SHARD_FLAGS["shard0"])]
        self.servers["shard0"] = subprocess.Popen(command, cwd=self.directory, text=True,
                                                  stdout=subprocess.DEVNULL, stderr=write_descriptor)
        self.addCleanup(self.stop_server, "shard0")
        self.confirm_transfer()
        self.restart_server("standby0")
        self.confirm_transfer()
        os.read(read_descriptor, capacity_bytes)
        self.restart_server("standby0")
        self.confirm_transfer()
        self.assertIn(b"replication is interrupted", os.read(read_descriptor, capacity_bytes))

    def test_shard_reports_a_file_size_limit(self) -> None:
        self.stop_server("shard1")
        # Before main, ThreadSanitizer writes a file to TMPDIR if that directory exists.
        command = ["sh", "-c", 'ulimit -f 0 && TMPDIR=missing exec "$@"', "sh", sys.argv[1],
                   *format_shard_arguments("shard1", *SHARD_FLAGS["shard1"], "--force-primary")]
        process = subprocess.run(command, cwd=self.directory, text=True, capture_output=True, timeout=60)
        self.assertEqual(process.returncode, 1)
        self.assertIn("cannot write the journal", process.stderr)

    def test_frontend_rejects_malformed_numbers(self) -> None:
        for line in ["1 0 1 2.50", "1 -1 1 250 00", "1 0 1 4294967546 00", "1 0 1 1 000 00"]:
            command = [sys.argv[1], "frontend", ADDRESSES["gateway"], "--key-file", "frontend.key"]
            process = subprocess.run(command, cwd=self.directory, input=line, text=True, capture_output=True)
            self.assertEqual((process.returncode, process.stdout), (1, ""), line)
            self.assertIn("expected", process.stderr)
        self.check_shards()


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
