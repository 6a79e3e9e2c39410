"""The runner's rate search and its verdicts, on synthetic measurements."""

import math
import unittest
from dataclasses import replace

from runner.configuration import Program
from runner.report import Metrics, Row, Table
from runner.scenarios.failover import find_slo_recovery
from runner.scenarios.loss import check_promise
from runner.shapes import FLEET
from runner.slo import COARSE_STEP, FINE_STEP, SEARCH_RESOLUTION, Slo, find_highest_rate

WITHIN_SLO = {"p99_us": 1000, "p999_us": 3000, "failure_fraction": 0, "retransmit_fraction": 0.02}


def search_window(lowest_rate: float, highest_rate: float, start_rate: float, step: float) -> float:
    def run_trial(rate: float) -> Metrics:
        return WITHIN_SLO if lowest_rate <= rate <= highest_rate else {**WITHIN_SLO, "p99_us": math.inf}

    return find_highest_rate(run_trial, Slo(), start_rate, 1000, step)["slo_rate"]


def make_table(rates: dict[str, list[float]]) -> Table:
    return Table(
        "",
        ["calls_per_second"],
        {label: Row(label, [{"calls_per_second": rate} for rate in runs]) for label, runs in rates.items()},
    )


def list_verdicts(table: Table) -> list[bool]:
    return [target.is_met for target in table.targets]


class SearchTest(unittest.TestCase):
    def test_converges_from_above_and_below(self) -> None:
        for start_rate in (2e3, 4.9e5, 5.1e5, 3e7):
            for step in (FINE_STEP, COARSE_STEP):
                self.assertTrue(5e5 / SEARCH_RESOLUTION <= search_window(0, 5e5, start_rate, step) <= 5e5)

    def test_finds_a_rate_above_failing_ones(self) -> None:
        self.assertGreater(search_window(3e5, 5e5, 3e6, COARSE_STEP), 5e5 / SEARCH_RESOLUTION)

    def test_returns_zero_if_no_rate_holds(self) -> None:
        self.assertEqual(search_window(0, 0, 3e6, COARSE_STEP), 0)

    def test_each_limit_breaks_the_slo(self) -> None:
        violations = {
            "p99_us": 1001,
            "p999_us": 3001,
            "failure_fraction": 2e-5,
            "retransmit_fraction": 0.16,
            "bulk_p99_us": 200_000,
        }
        for name, value in violations.items():
            self.assertFalse(Slo().is_held({**WITHIN_SLO, name: value}), name)


class VerdictTest(unittest.TestCase):
    def test_comparison_uses_the_best_peer(self) -> None:
        table = make_table({"crpc": [30], "tcp": [10], "tcp batch": [20]})
        for minimum in (1.5, 2):
            table.check_against_best("crpc", "tcp", minimum)
        self.assertEqual(list_verdicts(table), [True, False])

    def test_zero_against_zero_is_missed(self) -> None:
        table = make_table({"crpc": [0], "tcp": [0]})
        table.check_ratio("crpc", "tcp", 1)
        self.assertIn("MISSED", table.format_text())

    def test_loss_promise_applies_to_every_run(self) -> None:
        for worst_rate, expected in ((80, True), (79, False)):
            table = make_table({"crpc 0%": [100, 100, 100], "crpc 1%": [99, worst_rate, 99]})
            check_promise(table, "crpc")
            self.assertEqual(list_verdicts(table), [expected])

    def test_slo_recovery_needs_consecutive_good_intervals(self) -> None:
        latencies = [500, 0, 500, 9000, 500, 500, 500, 500, 500]
        timeline: list[Metrics] = [
            {"start_seconds": index, "p99_us": latency, "measured_failed": 0}
            for index, latency in enumerate(latencies)
        ]
        self.assertEqual(find_slo_recovery(timeline, 1), 3)
        self.assertEqual(find_slo_recovery(timeline[:-1], 1), math.inf)

    def test_loss_is_applied_exactly_once(self) -> None:
        self.assertEqual((FLEET.format_faults(), FLEET.get_link().loss), ("loss=0.01", 0))
        for variant in (replace(FLEET, uses_wire_packets=True), replace(FLEET, program=Program.TCP)):
            self.assertEqual((variant.format_faults(), variant.get_link().loss), (None, 0.01))


if __name__ == "__main__":
    unittest.main()
