"""The runner's methods and verdicts, on synthetic measurements."""

import argparse
import math
import os
import re
import unittest
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from unittest import mock

from runner import area
from runner.benchmark import Benchmark
from runner.builds import Build
from runner.configuration import Configuration, Program
from runner.incidents import Outage
from runner.main import parse_build, parse_selection
from runner.report import Metrics, Row, Table
from runner.scenarios.failover import find_slo_recovery
from runner.scenarios.loss import check_promise, split_rates
from runner.scenarios.recovery import score_history
from runner.scenarios.soak import Trend
from runner.shapes import FLEET
from runner.slo import Slo

CONDITIONS: Metrics = {"seconds": 1, "busy_poll": True}
WITHIN_SLO: Metrics = {"p99_us": 1000, "p999_us": 3000, "failure_fraction": 0, "retransmit_fraction": 0.02}


def measure_area(get_share: Callable[[float], float]) -> float:
    curves = area.measure_curves(["crpc"], lambda _, index: get_share(area.get_rate(index, area.RATE_STEP)))
    return area.compute_area(curves["crpc"], area.RATE_STEP)


def make_table(values: dict[str, list[float]], metric: str = "calls_per_second") -> Table:
    rows = {
        label: Row(label, [{metric: value, **CONDITIONS} for value in runs]) for label, runs in values.items()
    }
    return Table("", [metric], rows)


def list_verdicts(table: Table) -> list[bool | None]:
    return [target.is_met for target in table.targets]


class SoakTest(unittest.TestCase):
    @staticmethod
    def is_growing(get_value: Callable[[float], float]) -> bool:
        samples = [(index / 100, get_value(index / 100)) for index in range(100)]
        return Trend.from_samples("", samples, slack=8).is_growing()

    def test_steady_or_late_growth_is_reported(self) -> None:
        self.assertTrue(self.is_growing(lambda share: 60 + 40 * share))
        self.assertTrue(self.is_growing(lambda share: 60 if share < 0.8 else 90))

    def test_warm_up_and_a_short_peak_are_no_growth(self) -> None:
        self.assertFalse(self.is_growing(lambda share: min(60, 240 * share)))
        self.assertFalse(self.is_growing(lambda share: 270 if 0.9 < share < 0.93 else 60))


class AreaTest(unittest.TestCase):
    def test_area_of_a_step_is_its_rate(self) -> None:
        for capacity in (0, 600_000, 2_400_000):
            self.assertEqual(measure_area(lambda rate: rate < capacity), capacity)

    def test_one_failed_trial_costs_one_step(self) -> None:
        self.assertEqual(measure_area(lambda rate: rate < 1_000_000 and rate != 300_000), 800_000)

    def test_failures_at_the_lowest_rates_do_not_end_the_curve(self) -> None:
        self.assertEqual(measure_area(lambda rate: 400_000 < rate < 1_200_000), 800_000)

    def test_rows_alternate_at_each_rate(self) -> None:
        trials = []

        def measure_share(label: str, index: int) -> float:
            trials.append(f"{label}{index}")
            return 0.5 if (label, index) == ("b", 3) else 0

        area.measure_curves("ab", measure_share)
        self.assertEqual(" ".join(trials), "a0 b0 a1 b1 a2 b2 a3 b3 a4 b4 b5")

    def test_empty_windows_and_limits_of_the_whole_run_count(self) -> None:
        window: Metrics = {**WITHIN_SLO, "measured_ok": 1}
        timeline = [window, window, {**window, "p999_us": 3001.0}, {**window, "measured_ok": 0.0}]
        run: Metrics = {**WITHIN_SLO, "p99_us": 9000}
        self.assertEqual(Slo().compute_window_fraction(run, timeline), 0.5)
        self.assertEqual(Slo().compute_window_fraction({**run, "bulk_p99_us": math.inf}, timeline), 0)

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
            self.assertFalse(Slo().is_held({**WITHIN_SLO, f"neighbor_{name}": value}), name)


class SelectionTest(unittest.TestCase):
    def test_builds_alternate_and_only_selected_rows_are_judged(self) -> None:
        rates = []

        def measure(configuration: Configuration) -> Metrics:
            rates.append(1 if configuration.program is Program.TCP else 10 if configuration.build else 25)
            return {"calls_per_second": rates[-1], **CONDITIONS}

        benchmark = Benchmark(mock.Mock(), 2, False, [], [Build("old", Path())], re.compile("crpc|tcp"))
        configurations = {"crpc": FLEET, "other": FLEET, "tcp": replace(FLEET, program=Program.TCP)}
        table = Table("", ["calls_per_second"], benchmark.measure_rows(configurations, measure))
        self.assertEqual(rates, [25, 10, 1] * 2)
        for label in ("crpc", "other"):
            table.check_no_regression(label)
        self.assertEqual(list_verdicts(table), [True])
        self.assertIn("2 x 1 s (under 10 s: for comparisons only), busy polling", table.format_text())

    def test_wildcards_select_cases(self) -> None:
        self.assertEqual(parse_selection("latency/*k"), [("latency", "4k"), ("latency", "64k")])
        with self.assertRaisesRegex(argparse.ArgumentTypeError, "'8k' matches none of: 1x1"):
            parse_selection("latency/8k")

    def test_this_build_switches_loss_within_a_run(self) -> None:
        self.assertTrue(parse_build(os.environ["CRPC_BIN_DIRECTORY"]).has_periodic_loss)


class VerdictTest(unittest.TestCase):
    def test_ratio_of_a_cost_is_an_upper_limit(self) -> None:
        table = make_table({"crpc": [14], "echo": [10]}, "p50_us")
        for limit in (1.5, 1.3):
            table.check_ratio("crpc", "echo", limit)
        self.assertEqual(list_verdicts(table), [True, False])

    def test_regression_is_judged_in_the_direction_of_the_metric(self) -> None:
        for metric, value, expected in (
            ("calls_per_second", 96, True),
            ("calls_per_second", 94, False),
            ("p50_us", 104, True),
            ("p50_us", 106, False),
        ):
            table = make_table({"crpc": [value], "crpc @old": [100]}, metric)
            table.rows["crpc @old"].compared_label = "crpc"
            table.check_no_regression("crpc")
            self.assertEqual(list_verdicts(table), [expected])

    def test_reported_comparison_has_no_verdict(self) -> None:
        table = make_table({"crpc": [1], "tcp": [2]})
        table.check_ratio("crpc", "tcp", 1)
        with table.report_only():
            table.check_ratio("crpc", "tcp", 2)
        self.assertEqual(list_verdicts(table), [False, None])
        self.assertIn("info   crpc / tcp: calls/s >= 2x (measured 0.5x)", table.format_text())

    def test_only_failures_from_100_ms_after_an_incident_count(self) -> None:
        calls = [(1, "ok"), (9.99, "timeout"), (11.05, "timeout"), (11.25, "timeout"), (11.5, "ok")]
        rows = [
            {"status": status, "issued_ns": f"{time * 1e9:.0f}", "finished_ns": f"{time * 1e9 + 1e8:.0f}"}
            for time, status in calls
        ]
        self.assertEqual(
            score_history(rows, Outage(1, start_time=10, end_time=11)),
            {"excess_failure_fraction": 0.5, "earlier_failure_fraction": 0, "last_failure_us": 250_000},
        )

    def test_rates_are_split_at_the_periods_of_the_steady_clock(self) -> None:
        # The run starts 100 ms into period 1, which has loss.
        rates = [80] * 15 + [100] * 25 + [80] * 25
        timeline = [
            {"start_seconds": index / 100, "calls_per_second": rate} for index, rate in enumerate(rates)
        ]
        self.assertEqual(split_rates({"start_ns": 350e6, "timeline": timeline}), (100, 80))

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
        for worst_rate, expected in ((0.8, True), (0.79, False)):
            table = make_table({"crpc": [0.99, worst_rate, 0.99]}, "lossy_rate_fraction")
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
