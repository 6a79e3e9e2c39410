#!/usr/bin/env python3
"""Writes the manifest.json that `chaos-checker check` needs for the records of separate machines."""

import argparse
import json
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path,
                        help="holds the files of each recorded_server.py and the directory of each client")
    directory = parser.parse_args().directory
    clients = sorted(path.parent.name for path in directory.glob("*/client.json"))
    servers = [json.loads(path.read_text()) for path in sorted(directory.glob("*.server.json"))]
    if not clients or not servers:
        parser.error(f"'{directory}' has {len(clients)} clients and {len(servers)} servers; expected both")
    (directory / "manifest.json").write_text(json.dumps({"clients": clients, "servers": servers}))


if __name__ == "__main__":
    main()
