#!/usr/bin/env python3
"""Runs one machine's part of a fleet scenario. Start it on every machine with the same scenario and time."""

import argparse
import os
import time
from pathlib import Path

from layout import read_layout
from machine import Machine
from scenarios import ReplicatedScenario, Scenario


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=Path, required=True,
                        help="lines of 'store IP', 'server IP' and 'client IP', ordered by zone")
    parser.add_argument("--address", required=True, help="this machine's IP in --hosts")
    parser.add_argument("--interface", required=True, help="the network interface whose packets are counted")
    parser.add_argument("--start-at", type=float, required=True, help="Unix time")
    parser.add_argument("--program-directory", type=Path, required=True,
                        help="holds crpc-ledger, crpc, bench-udp-echo and etcd")
    parser.add_argument("--key-file", type=Path, required=True)
    parser.add_argument("--data-directory", type=Path, required=True, help="a new directory for each run")
    parser.add_argument("--record", type=Path, required=True, help="the output file, *.json.gz")
    scenarios = parser.add_subparsers(dest="scenario", required=True)

    def add_scenario(name: str, description: str, accounts: int) -> argparse.ArgumentParser:
        scenario = scenarios.add_parser(name, help=description,
                                        formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        scenario.add_argument("--accounts", type=int, default=accounts, help="per shard")
        scenario.add_argument("--loss", type=float, default=0.01, help="share of received datagrams")
        scenario.add_argument("--endpoints", type=int, default=1, help="sockets of each client")
        scenario.add_argument("--connect-seconds", type=float, default=5, help="time before each load")
        return scenario

    scenarios.add_parser("echo", help="the round trip and capacity of the path, without crpc")
    loss = add_scenario("loss", "saturated unreplicated servers, with and without loss", 1_000_000)
    loss.add_argument("--ledgers", nargs="+", default=["crpc-ledger"], help="programs to compare")
    loss.add_argument("--rounds", type=int, default=3, help="trials of each program and loss rate")
    replicated = add_scenario("replicated", "replicated shards under each --phase", 10_000_000)
    replicated.add_argument("--ledger", default="crpc-ledger", help="the program")
    replicated.add_argument("--phase", nargs=3, action="append", default=[],
                            metavar=("NAME", "SECONDS", "FLAGS"),
                            help="a load with these flags; in the phase 'zone', a zone fails and restarts")
    replicated.add_argument("--creation-seconds", type=float, default=10, help="time before the first phase")
    replicated.add_argument("--shards-per-server", type=int, default=1, help="primaries of each server")
    replicated.add_argument("--seed-shards", type=int, default=1, help="shards whose replicas are seeds")
    replicated.add_argument("--election-timeout-ms", type=int, help="of the replicas, if not the default")
    replicated.add_argument("--etcd-election-timeout-ms", type=int, default=1000, help="of etcd")
    replicated.add_argument("--chunk-rate", type=float, default=500_000, help="bytes/s of each shard")
    replicated.add_argument("--durable", action="store_true", help="give each replica a data directory")
    return parser


def main() -> None:
    parser = create_parser()
    arguments = parser.parse_args()
    lateness = max(0, time.time() - arguments.start_at)
    try:
        layout = read_layout(arguments.hosts)
        machine = Machine(arguments.start_at, arguments.interface)
        scenario_class = ReplicatedScenario if arguments.scenario == "replicated" else Scenario
        scenario = scenario_class(arguments, layout, machine)
    except (OSError, ValueError) as error:
        parser.error(str(error))
    try:
        getattr(scenario, f"run_{arguments.scenario}")()
    finally:
        machine.write_record(arguments.record, {
            "scenario": arguments.scenario, "role": scenario.role, "index": scenario.index,
            "cpu_count": os.cpu_count(), "lateness": lateness, "phases": scenario.phases})


if __name__ == "__main__":
    main()
