"""Shows that the record of a run which misses its recovery is still checked."""

import contextlib
import io
import os
import signal
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from cluster import Cluster, Settings
from fault_scenarios import SCENARIOS, Scenario
from nodes import wait_until
from run_faults import run_scenario


class UnrecoverableCluster(Cluster):
    """Has no processes. Its record holds one violation, as reported by a relay."""

    CHECK_COMMAND = "check-api"
    LINK_COUNT = 1

    def start_processes(self) -> None:
        self.nodes["server"] = mock.Mock(process=None)

    def stop_node(self, name: str, signal_number: signal.Signals) -> None:
        pass

    def restart_node(self, name: str, signal_number: signal.Signals, seconds: float) -> None:
        pass

    def check_recovery(self) -> None:
        wait_until(lambda: False, "the recovery", timeout_seconds=0)

    def finish_record(self) -> dict[str, object]:
        (self._record_directory / "calls").write_bytes(bytes(64))
        findings = {"counts": {}, "maxima": {}, "violations": {"sequence_reused": 1},
                    "examples": {"sequence_reused": ["session 0"]}}
        return {"processes": [], "relays": [{"findings": findings}]}


class RunScenarioTest(unittest.TestCase):
    def test_missed_recovery_does_not_hide_a_violation(self) -> None:
        scenario = Scenario(UnrecoverableCluster, [("kill", "server")], "", "", "")
        with tempfile.TemporaryDirectory() as directory, mock.patch.dict(SCENARIOS, unrecoverable=scenario), \
                contextlib.redirect_stdout(io.StringIO()) as output:
            settings = Settings([], Path(os.environ["CRPC_BINARY_DIRECTORY"]), None, Path(directory), seed=1,
                                seconds=0, gap_seconds=0, sessions=1, min_calls=0, jobs=1, short=True)
            has_passed, _ = run_scenario(settings, "unrecoverable")
        self.assertFalse(has_passed)
        self.assertIn("FAILURE: timed out after 0 s waiting for the recovery", output.getvalue())
        self.assertIn("FAILURE: sequence_reused (1 times): session 0", output.getvalue())


if __name__ == "__main__":
    unittest.main()
