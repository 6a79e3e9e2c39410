"""Reads the records of run_machine.py, and computes the figures of an interval from them."""

import bisect
import gzip
import json
from collections import Counter
from operator import itemgetter
from pathlib import Path
from typing import Any, Iterable, Sequence

from layout import ROLES
from machine import MachineSample, ServerSample
from scenarios import Phase

Record = dict[str, Any]
NEVER = float("inf")


def get_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(quantile * len(ordered)))] if ordered else NEVER


def interpolate_column(samples: Sequence[Sequence[Any]], column: int, seconds: float) -> float:
    """The first column of `samples` is the time. Beyond their ends the value is constant."""
    index = bisect.bisect(samples, seconds, key=itemgetter(0))
    before, after = samples[max(index - 1, 0)], samples[min(index, len(samples) - 1)]
    weight = (seconds - before[0]) / (after[0] - before[0]) if after[0] > before[0] else 0
    return float(before[column] + weight * (after[column] - before[column]))


def measure_machine(record: Record, start: float, end: float) -> dict[str, float]:
    """Returns shares of the machine's CPU time, and packet rates."""
    samples = record["samples"]
    change = MachineSample._make(
        interpolate_column(samples, column, end) - interpolate_column(samples, column, start)
        for column in range(len(MachineSample._fields)))
    seconds = max(change.seconds, 1e-9)
    ticks = {"user": change.user_ticks, "system": change.system_ticks, "recorder": change.recorder_ticks,
             "disk": change.disk_wait_ticks, "stolen": change.stolen_ticks, "idle": change.idle_ticks}
    shares = {name: count / (100 * record["cpu_count"] * seconds) for name, count in ticks.items()}
    return {**shares, "other": 1 - sum(shares.values()), "received": change.received_packets / seconds,
            "sent": change.sent_packets / seconds}


def count_handler_runs(process: Record, start: float, end: float) -> float:
    samples = process["samples"]
    return interpolate_column(samples, 1, end) - interpolate_column(samples, 1, start) if samples else 0


class FleetRecords:
    def __init__(self, paths: list[Path]) -> None:
        records = sorted((json.loads(gzip.decompress(path.read_bytes())) for path in paths),
                         key=itemgetter("index"))
        self.machines = {role: [record for record in records if record["role"] == role] for role in ROLES}
        self.scenario = records[0]["scenario"]
        self.phases = [Phase(*fields) for fields in max((record["phases"] for record in records), key=len)]
        self.late_count = sum(record["lateness"] > 0 for record in records)
        self.shards: dict[int, list[Record]] = {}
        for record in self.machines["server"]:
            for name, process in record["processes"].items():
                process["samples"] = [ServerSample(*fields) for fields in process["samples"]]
                if name.startswith("shard "):
                    process["machine"] = record
                    self.shards.setdefault(int(name.split()[1]), []).append(process)

    def list_results(self, phase: Phase) -> list[Record]:
        processes = (record["processes"].get(phase.name) for record in self.machines["client"])
        return [process["result"] for process in processes if process and process["result"]]

    def list_takeovers(self, start: float, end: float) -> list[int]:
        """Returns by how much each shard's epoch rose."""
        def get_epoch(replicas: list[Record], seconds: float) -> int:
            return max((sample.epoch for replica in replicas for sample in replica["samples"]
                        if sample.seconds <= seconds), default=0)

        return [max(get_epoch(replicas, end), 1) - max(get_epoch(replicas, start), 1)
                for replicas in self.shards.values()]

    def list_ready_times(self, start: float, end: float) -> list[float]:
        """Returns when each shard's replicas that started in the interval had all become ready."""
        def find_ready_time(replica: Record) -> float:
            return next((sample.seconds for sample in replica["samples"] if sample.is_ready), NEVER)

        return [max((find_ready_time(replica) for replica in replicas if start <= replica["start"] < end),
                    default=NEVER) - start for replicas in self.shards.values()]

    def find_finish_time(self, replicas: list[Record], start: float, end: float) -> float:
        """Returns when the shard had run 99% of the calls that it ran in the interval."""
        def count_runs(seconds: float) -> float:
            return sum(count_handler_runs(replica, start, seconds) for replica in replicas)

        total = count_runs(end)
        steps = range(int(20 * (end - start)) + 1)
        return bisect.bisect_left(steps, 0.99 * total, key=lambda step: count_runs(start + step / 20)) / 20

    def sum_metrics(self, phase: Phase) -> Counter[str]:
        """Returns the growth of each metric over the replicas that ran throughout the phase."""
        totals: Counter[str] = Counter()
        for record in self.machines["server"]:
            first, last = (record["metrics"].get(f"{phase.name} {edge}", {}) for edge in ("start", "end"))
            for address in first.keys() & last.keys():
                changes = {name: value - first[address].get(name, 0) for name, value in last[address].items()}
                if min(changes.values(), default=0) >= 0:
                    totals.update(changes)
        return totals
