"""Shows that chaos-checker accepts a correct record, and that each check fails on an altered copy."""

import json
import os
import shutil
import struct
import subprocess
import tempfile
import unittest
from dataclasses import astuple, dataclass, replace
from pathlib import Path
from typing import Any

from fault_scenarios import SCENARIOS
from run_faults import list_count_failures

MILLISECOND = 1_000_000
CLIENT_ID = 7
BASE_ID = CLIENT_ID << 40
HEADER = ("call_id,status,execution,issued_ns,finished_ns,server_index,response_crc,account,operation,amount,"
          "outcome,balance\n")


@dataclass
class Row:
    number: int
    status: str
    execution: str
    issued_ms: int = 0
    finished_ms: int = 0
    response_crc: int = 0
    delta: int = 0
    balance: int = 0

    def format_line(self) -> str:
        operation = "debit" if self.delta < 0 else "credit" if self.delta else "lookup"
        result = f"applied,{self.balance}" if self.status == "ok" else ","
        return (f"{BASE_ID + self.number},{self.status},{self.execution},{self.issued_ms * MILLISECOND},"
                f"{self.finished_ms * MILLISECOND},0,{self.response_crc},0,{operation},{abs(self.delta)},"
                f"{result}\n")


@dataclass
class Event:
    """The fields of WireEvent."""
    number: int
    account: int = 0
    response_crc: int = 0
    balance: int = 0
    incarnation_index: int = 0
    delta: int = 0
    is_response: bool = False


def run_checker(*arguments: str | Path) -> dict[str, Any]:
    checker_path = Path(os.environ["CRPC_BINARY_DIRECTORY"]) / "chaos-checker"
    result = subprocess.run([checker_path, *arguments], capture_output=True, text=True)
    if not result.stdout:
        raise ValueError(result.stderr)
    findings = dict(json.loads(result.stdout))
    assert result.returncode == bool(findings["violations"])
    return findings


class RecordTestCase(unittest.TestCase):
    """One client with a 100 ms timeout updates one account of a server that restarts at 500 ms."""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.history = [
            Row(1, "ok", "executed", 10, 11, 111),
            Row(2, "server_draining", "not_executed", 20, 21),
            Row(3, "timeout", "unknown", 30, 131),
            Row(4, "timeout", "unknown", 40, 141),
            Row(5, "server_restarted", "unknown", 450, 510),
            Row(6, "ok", "executed", 600, 601, 666),
            Row(7, "ok", "executed", 610, 611, 777),
        ]
        self.resolutions = [Row(3, "ok", "executed", response_crc=333), Row(4, "cancelled", "not_executed"),
                            Row(5, "server_restarted", "unknown")]
        self.requests = [Event(1, delta=5), Event(2, delta=9), Event(3, delta=-2), Event(4, delta=9),
                         Event(5, delta=-40), Event(6, incarnation_index=1), Event(7, incarnation_index=1)]
        self.responses = {1: Event(1, 0, 111, 10_005, 0, 5, True), 3: Event(3, 0, 333, 10_003, 0, -2, True),
                          6: Event(6, 0, 666, 10_000, 1, 0, True), 7: Event(7, 0, 777, 10_000, 1, 0, True)}
        self.execution_logs = [[1, 3, 5], [6, 7]]
        self.delays_ms = [(990, 1000, 0)]
        self.totals: dict[str, object] = {"issued": 7, "wrong_responses": 0, "bulk_issued": 3, "bulk_ok": 2,
                                          "bulk_errors": {"timeout": 1}, "balance_digest": 11}
        self.is_client_killed = False
        self.relay_violations: dict[str, int] = {}

    def list_events(self) -> list[Event]:
        return [event for request in self.requests
                for event in (request, self.responses.get(request.number)) if event]

    def write_record(self) -> None:
        server = {
            "events": "events", "incarnation_first_seen_ns": [1, 505 * MILLISECOND],
            "incarnations": [{"execution_log": f"log{index}", "start_ns": index * 500 * MILLISECOND}
                             for index in range(2)],
            "findings": {"violations": self.relay_violations, "examples": {}, "counts": {}, "maxima": {}}}
        texts = {
            "manifest.json": json.dumps({"clients": ["."], "servers": [server]}),
            "client.json": json.dumps({"client_id": CLIENT_ID, "thread_count": 1, "servers": ["a:1", "b:1"],
                                       "timeout_ns": 100 * MILLISECOND}),
            "totals.json": "" if self.is_client_killed else json.dumps(self.totals),
            "history.csv": HEADER + "".join(map(Row.format_line, self.history)),
            "resolutions.csv": HEADER + "".join(map(Row.format_line, self.resolutions)),
            "delays.csv": "start_ns,end_ns,delay_ns\n" + "".join(
                ",".join(str(value * MILLISECOND) for value in row) + "\n" for row in self.delays_ms)}
        for name, text in texts.items():
            (self.directory / name).write_text(text)
        events = self.list_events()
        (self.directory / "events").write_bytes(b"".join(
            struct.pack("<QIIiHb?", BASE_ID + event.number, *astuple(event)[1:]) for event in events))
        for index, numbers in enumerate(self.execution_logs):
            (self.directory / f"log{index}").write_bytes(
                b"".join(struct.pack("<QQ", BASE_ID + number, 0) for number in numbers))

    def check_record(self) -> dict[str, Any]:
        return run_checker("check", self.directory)

    def assert_violations(self, *expected_names: str) -> None:
        self.write_record()
        self.assertCountEqual(self.check_record()["violations"], expected_names)


class ExecutionTest(RecordTestCase):
    def test_accepts_correct_record(self) -> None:
        self.assert_violations()

    def test_reports_second_run(self) -> None:
        self.execution_logs[0].append(5)
        self.assert_violations("ran_twice")

    def test_reports_run_in_later_incarnation(self) -> None:
        for later_log in ([5, 6, 7], [6, 7, 5]):
            self.execution_logs = [[1, 3], later_log]
            self.assert_violations("ran_in_later_incarnation")

    def test_reports_run_in_later_incarnation_when_earlier_log_is_empty(self) -> None:
        self.is_client_killed = True
        self.history, self.resolutions, self.execution_logs = [], [], [[], [5]]
        self.assert_violations("ran_in_later_incarnation")

    def test_reports_call_moved_to_new_connection(self) -> None:
        self.requests.append(Event(5, incarnation_index=1))
        self.assert_violations("sent_as_two_calls")

    def test_reports_run_without_request(self) -> None:
        self.execution_logs[0].append(8 + (1 << 40))
        self.assert_violations("ran_without_request", "never_issued")

    def test_reports_ok_without_run(self) -> None:
        self.execution_logs[0].remove(1)
        self.assert_violations("executed_but_never_ran")

    def test_reports_run_of_not_executed_call(self) -> None:
        self.execution_logs[0].append(2)
        self.assert_violations("not_executed_but_ran")

    def test_reports_false_resolutions(self) -> None:
        for first_log in ([1, 5], [1, 3, 5, 4]):
            self.execution_logs[0] = first_log
            self.assert_violations("false_resolution")

    def test_reports_resolution_of_known_or_resolved_call(self) -> None:
        for number in (2, 4):
            self.resolutions[3:] = [Row(number, "cancelled", "not_executed")]
            self.assert_violations("unexpected_resolution")

    def test_reports_missing_resolution(self) -> None:
        self.resolutions.pop()
        self.assert_violations("missing_resolution")

    def test_includes_relay_violations(self) -> None:
        self.relay_violations = {"credits_exceeded": 1}
        self.assert_violations("credits_exceeded")


class CompletionTest(RecordTestCase):
    def test_reports_second_completion(self) -> None:
        self.history.append(self.history[0])
        self.assert_violations("finished_twice")

    def test_reports_missing_last_completion(self) -> None:
        self.history.pop()
        self.assert_violations("completion_count", "sent_without_completion")

    def test_reports_missing_bulk_completion(self) -> None:
        self.totals["bulk_ok"] = 1
        self.assert_violations("completion_count")

    def test_killed_client_may_lose_recent_rows_only(self) -> None:
        self.is_client_killed = True
        del self.history[5]
        self.assert_violations()
        del self.history[0]
        self.assert_violations("never_finished")

    def test_reports_bytes_of_another_call(self) -> None:
        self.history[0].response_crc = 666
        self.assert_violations("wrong_bytes")

    def test_reports_wrong_bytes_in_resolution(self) -> None:
        self.resolutions[0].response_crc = 111
        self.assert_violations("wrong_bytes")

    def test_reports_rejected_response(self) -> None:
        self.history[0].status = "wrong_response"
        self.assert_violations("wrong_response")

    def test_reports_rejected_bulk_response(self) -> None:
        self.totals["wrong_responses"] = 1
        self.assert_violations("wrong_response")

    def test_reports_ok_with_unknown_execution(self) -> None:
        self.history[0].execution = "unknown"
        self.assert_violations("inconsistent_result", "missing_resolution")

    def test_names_line_of_malformed_row(self) -> None:
        self.history[1].execution = "maybe"
        with self.assertRaisesRegex(ValueError, "history.csv:3: found 'maybe'"):
            self.assert_violations()


class DeadlineTest(RecordTestCase):
    """Call 3 is issued at 30 ms, is due at 130 ms and finishes at 200 ms."""

    def setUp(self) -> None:
        super().setUp()
        self.history[2].finished_ms = 200

    def test_reports_late_completion(self) -> None:
        self.assert_violations("missed_deadline")

    def test_accepts_pause_over_deadline(self) -> None:
        self.delays_ms.append((100, 195, 95))
        self.assert_violations()

    def test_ignores_pause_before_deadline(self) -> None:
        self.delays_ms.append((45, 135, 90))
        self.assert_violations("missed_deadline")

    def test_subtracts_measured_delay_only(self) -> None:
        self.delays_ms.append((130, 200, 49))
        self.assert_violations("missed_deadline")
        self.delays_ms.append((130, 200, 2))
        self.assert_violations()

    def test_counts_delay_within_pause_once(self) -> None:
        self.delays_ms += [(100, 170, 70), (140, 165, 25), (130, 150, 9), (150, 170, 9)]
        self.assert_violations("missed_deadline")
        self.delays_ms.append((160, 190, 11))
        self.assert_violations()

    def test_accepts_pause_during_submission(self) -> None:
        self.delays_ms.append((30, 100, 70))
        self.assert_violations("missed_deadline")
        self.history[3].issued_ms = 100
        self.assert_violations()


class OneIncarnationTestCase(RecordTestCase):
    """The server does not restart, so calls 6 and 7 see the earlier updates."""

    def setUp(self) -> None:
        super().setUp()
        self.execution_logs = [[1, 3, 5, 6, 7], []]
        for event in (*self.requests, *self.responses.values()):
            event.incarnation_index = 0


class BalanceTest(OneIncarnationTestCase):
    def set_later_balances(self, first_balance: int, second_balance: int) -> None:
        self.responses[6].balance, self.responses[7].balance = first_balance, second_balance

    def test_accepts_applied_unconfirmed_update(self) -> None:
        self.set_later_balances(9_963, 9_963)
        self.assert_violations()

    def test_reports_lost_or_repeated_update(self) -> None:
        for balance in (10_005, 10_001, 9_923):
            self.set_later_balances(balance, balance)
            self.assert_violations("wrong_balance")


class OverlapTest(OneIncarnationTestCase):
    """Calls 6 and 7 overlap, so only the linearizability check compares their balances."""

    def setUp(self) -> None:
        super().setUp()
        self.requests[4].delta = 0

    def list_events(self) -> list[Event]:
        *events, first_response, second_request, second_response = super().list_events()
        return [*events, second_request, first_response, second_response]

    def set_results(self, *results: tuple[int, int]) -> None:
        """Each result is a delta and the balance after it."""
        for number, (delta, balance) in zip((6, 7), results):
            self.responses[number].delta, self.responses[number].balance = delta, balance

    def test_accepts_either_order(self) -> None:
        for results in [(1, 10_004), (2, 10_006)], [(1, 10_006), (2, 10_005)], [(0, 10_005), (2, 10_005)]:
            self.set_results(*results)
            self.assert_violations()

    def test_reports_lost_repeated_and_stale_results(self) -> None:
        for results in [(1, 10_004), (2, 10_005)], [(1, 10_004), (2, 10_008)], [(0, 10_005), (0, 10_003)]:
            self.set_results(*results)
            self.assert_violations("wrong_balance")

    def test_unconfirmed_update_explains_one_step(self) -> None:
        self.requests[4].delta = -40
        self.set_results((1, 9_964), (2, 9_966))
        self.assert_violations()
        self.set_results((1, 9_964), (2, 9_965))
        self.assert_violations("wrong_balance")


class ShardTest(RecordTestCase):
    """Call 3 is resolved as executed, and call 4 as not executed. Calls 6 and 7 are lookups."""

    def setUp(self) -> None:
        super().setUp()
        self.history[0].delta, self.history[0].balance = 5, 10_005
        self.history[2].delta, self.history[3].delta = -2, 9
        self.history[5].balance = self.history[6].balance = 10_003
        self.resolutions = [Row(3, "ok", "executed", 0, 200, delta=-2, balance=10_003),
                            Row(4, "cancelled", "not_executed"), Row(5, "cancelled", "not_executed")]
        self.digests = [11, 11, 11]
        self.client_names = ["."]
        self.wire_findings: dict[str, Any] = {"violations": {}, "examples": {}, "counts": {}, "maxima": {}}

    def check_record(self) -> dict[str, Any]:
        manifest = {"clients": self.client_names, "shards": [{"balance_digests": self.digests}],
                    "wire_findings": self.wire_findings}
        (self.directory / "manifest.json").write_text(json.dumps(manifest))
        return run_checker("check-shards", self.directory)

    def test_accepts_correct_record(self) -> None:
        self.assert_violations()

    def test_reports_lost_repeated_and_denied_update(self) -> None:
        for balance in (10_005, 10_001, 10_012):
            self.history[5].balance = self.history[6].balance = balance
            self.assert_violations("wrong_balance")

    def test_reports_stale_lookup(self) -> None:
        self.history[6].balance = 10_005
        self.assert_violations("wrong_balance")

    def test_orders_clients_by_their_clock_probes(self) -> None:
        """A second client reads the initial balance at 5 s of its own clock."""
        self.write_record()
        self.client_names.append("remote")
        remote = self.directory / "remote"
        remote.mkdir()
        for name in ("client.json", "delays.csv"):
            shutil.copy(self.directory / name, remote)
        (remote / "totals.json").touch()
        (remote / "resolutions.csv").write_text(HEADER)
        lookup = Row(1, "ok", "executed", 5000, 5001, balance=10_000)
        (remote / "history.csv").write_text(HEADER + lookup.format_line())
        # The first credit is confirmed at 11 ms of the reference clock.
        cases: dict[tuple[int, ...], list[str]] = {
            (4998, 3, 4999): [], (4998, 20, 4999): ["wrong_balance"], (4980, 20, 5010): []}
        for probe_ms, expected_names in cases.items():
            row = ",".join(str(value * MILLISECOND) for value in probe_ms)
            (remote / "clock.csv").write_text(f"sent_ns,reference_ns,received_ns\n{row}\n")
            self.assert_violations(*expected_names)

    def test_reports_finding_of_the_wire_audit(self) -> None:
        self.wire_findings["violations"] = {"early_watermark": 1}
        self.assert_violations("early_watermark")

    def test_reports_different_replica(self) -> None:
        self.digests[2] += 1
        self.assert_violations("replicas_differ")

    def test_reports_update_that_no_response_shows(self) -> None:
        self.digests = [12, 12, 12]
        self.assert_violations("wrong_digest")


class FleetTest(RecordTestCase):
    max_bytes = 50_000
    second_server_log = "empty"
    merged_servers = "ab"

    def check_record(self) -> dict[str, Any]:
        client, exclusions = self.directory / "client.cbor", self.directory / "exclusions.cbor"
        (self.directory / "empty").touch()
        run_checker("summarize-client", self.directory, "--output", client, f"--max-bytes={self.max_bytes}")
        self.assertLessEqual(client.stat().st_size, self.max_bytes)
        run_checker("collect-exclusions", "--clients", client, "--output", exclusions)
        for name, logs in (("a", ["log0", "log1"]), ("b", [self.second_server_log])):
            run_checker("summarize-server", *(self.directory / log for log in logs), "--address", f"{name}:1",
                        "--exclusions", exclusions, "--output", self.directory / name)
        return run_checker("merge", "--clients", client,
                           "--servers", *(self.directory / name for name in self.merged_servers))

    def test_unknown_call_may_run_at_most_once(self) -> None:
        self.assert_violations()
        self.execution_logs[0].remove(5)
        self.assert_violations()
        self.execution_logs = [[1, 3, 5], [5, 6, 7]]
        self.assert_violations("ran_twice")

    def test_reports_different_set_of_runs(self) -> None:
        for first_log in ([3, 5], [1, 5], [1, 2, 3, 5], [1, 3, 4, 5], [2, 3, 5], [1, 3, 5, 8]):
            self.execution_logs[0] = first_log
            self.assert_violations("execution_mismatch")

    def test_reports_unknown_call_on_another_server(self) -> None:
        self.execution_logs.append([5])
        self.second_server_log = "log2"
        self.assert_violations("execution_mismatch")

    def test_killed_client_excludes_lost_rows_only(self) -> None:
        self.is_client_killed = True
        del self.history[6], self.history[4]
        self.assert_violations()
        self.execution_logs[0].append(2)
        self.assert_violations("execution_mismatch")

    def test_reports_late_completion(self) -> None:
        self.history[2].finished_ms = 200
        self.assert_violations("missed_deadline")

    def test_reports_missing_server_summary(self) -> None:
        self.merged_servers = "b"
        self.assert_violations("missing_summary")

    def test_omits_server_only_when_unknown_ids_exceed_size_limit(self) -> None:
        self.history += [Row(number, "timeout", "unknown", 700, 800) for number in range(8, 10_001)]
        self.is_client_killed = True
        for self.max_bytes, expected_count in ((50_000, 0), (2_000, 1)):
            self.assert_violations()
            self.assertEqual(self.check_record()["counts"]["pairs_unverified"], expected_count)


class ApiRecordTest(unittest.TestCase):
    """Process 0 serves shard 0 until 500 ms, process 1 from then on, and process 2 is the client."""

    # The members of ApiCall, with the values of a successful call. Times are in milliseconds.
    TIMES = {"submit_time": 10, "deadline": 110, "finish_time": 20, "return_time": 11, "transmit_delay": 0}
    FIELDS = {"process_index": 2, "session_id": 1, "run_process_index": 0, "workload_index": 0,
              "shard_index": 0, "method": 1, "is_pinned": 0, "status": 0, "execution": 0, "finish_count": 1,
              "resolved_execution": 0, "resolution_count": 0, "has_wrong_bytes": 0, "run_count": 1,
              "run_server_index": 0, "exceeds_slots": 0, "is_resolved_early": 0, "is_out_of_order": 0,
              "resolved_status": 0, "is_untracked": 0, "resolution_timeout_ms": 0}
    TIMED_OUT = {"status": 1, "execution": 2, "finish_time": 111, "resolution_count": 1}
    FORWARD, ABORT, STREAM = 5, 9, 10

    def check_calls(self, *changes: dict[str, int], is_killed: bool = False) -> dict[str, Any]:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        calls = [self.TIMES | self.FIELDS | change for change in changes]
        (directory / "calls").write_bytes(struct.pack("<Q56x", len(calls)) + b"".join(
            struct.pack("<5q3H18B", *(call[name] * MILLISECOND for name in self.TIMES),
                        *(call[name] for name in self.FIELDS)) for call in calls))
        (directory / "delays").write_text(f"start_ns,end_ns,delay_ns\n{200 * MILLISECOND},"
                                          f"{1000 * MILLISECOND},{100 * MILLISECOND}\n")
        processes = [{"start_ns": start * MILLISECOND, "stop_ns": 900 * MILLISECOND, "is_killed": is_killed,
                      "delays": "delays", "tolerance_ns": 50 * MILLISECOND} for start in (0, 500, 0)]
        (directory / "manifest.json").write_text(json.dumps({"relays": [], "processes": processes}))
        return run_checker("check-api", directory)

    def test_accepts_correct_calls(self) -> None:
        findings = self.check_calls(
            {}, self.TIMED_OUT, self.TIMED_OUT | {"resolved_execution": 1, "run_count": 0},
            {"method": self.FORWARD, "run_server_index": 2}, {"deadline": 190, "finish_time": 330},
            {"method": self.STREAM, "status": 11, "execution": 2},
            self.TIMED_OUT | {"is_untracked": 1, "resolution_count": 0},
            self.TIMED_OUT | {"deadline": 310, "resolution_timeout_ms": 200},
            {"status": 1, "execution": 1, "run_count": 0})
        self.assertEqual((findings["violations"], findings["counts"]["calls"]), ({}, 9))

    def test_reports_each_violation(self) -> None:
        late_run = {"submit_time": 490, "deadline": 590, "finish_time": 510, "run_process_index": 1}
        cases: list[tuple[str, dict[str, int]]] = [
            ("ran_twice", {"run_count": 2}),
            ("ran_on_other_service", {"run_server_index": 2}),
            ("ran_on_other_service", {"method": self.FORWARD}),
            ("ran_in_later_incarnation", {"run_process_index": 1}),
            ("ran_in_later_incarnation", late_run | {"return_time": 491, "transmit_delay": 1}),
            ("pinned_session_moved", late_run | {"is_pinned": 1}),
            ("wrong_bytes", {"has_wrong_bytes": 1}),
            ("slots_exceeded", {"exceeds_slots": 1}),
            ("stream_out_of_order", {"method": self.STREAM, "is_out_of_order": 1}),
            ("executed_but_never_ran", {"run_count": 0}),
            ("executed_but_never_ran", self.TIMED_OUT | {"run_count": 0}),
            ("not_executed_but_ran", {"status": 3, "execution": 1}),
            ("not_executed_but_ran", {"method": self.STREAM, "status": 11, "execution": 1}),
            ("not_executed_but_ran", self.TIMED_OUT | {"resolved_execution": 1}),
            ("finished_twice", {"finish_count": 2}),
            ("never_finished", {"finish_count": 0, "deadline": 2000}),
            ("missed_deadline", {"finish_time": 165}),
            ("missed_deadline", {"finish_time": 365}),
            ("timed_out_early", self.TIMED_OUT | {"finish_time": 109}),
            ("timed_out_early", {"status": 1}),
            ("response_discarded", self.TIMED_OUT | {"resolved_status": 1}),
            ("unexpected_resolution", self.TIMED_OUT | {"is_untracked": 1}),
            ("missing_resolution", self.TIMED_OUT | {"resolution_count": 0}),
            ("unexpected_resolution", {"resolution_count": 1}),
            ("unexpected_resolution", self.TIMED_OUT | {"is_resolved_early": 1}),
            ("undocumented_result", {"status": 21}),
            ("undocumented_result", {"status": 12, "execution": 1, "run_count": 0}),
            ("undocumented_result", {"method": self.ABORT, "status": 10})]
        for expected_name, change in cases:
            with self.subTest(change):
                self.assertEqual(self.check_calls({"is_pinned": 1}, change)["violations"], {expected_name: 1})

    def test_killed_client_may_leave_only_calls_that_are_not_overdue(self) -> None:
        for deadline, expected_violations in (890, {}), (110, {"missed_deadline": 1}):
            findings = self.check_calls({"finish_count": 0, "deadline": deadline}, is_killed=True)
            self.assertEqual(findings["violations"], expected_violations)

    def test_scenario_rejects_unknown_outcomes_other_statuses_and_unexercised_checks(self) -> None:
        scenario = replace(SCENARIOS["drain"], required_counts="deadlines_reached")
        cases = {"outcomes_unknown is 1; expected 0": self.TIMED_OUT | {"status": 12},
                 "status_timeout is 1; expected 0": self.TIMED_OUT | {"execution": 0, "resolution_count": 0},
                 "stream_status_timeout is 1; expected 0":
                     {"method": self.STREAM, "status": 1, "execution": 1, "run_count": 0, "finish_time": 111},
                 "deadlines_reached is 0; expected at least 1": self.FIELDS}
        for expected_failure, change in cases.items():
            counts = self.check_calls({}, change)["counts"]
            self.assertEqual(list_count_failures(scenario, counts, min_calls=2), [expected_failure])


if __name__ == "__main__":
    unittest.main()
