"""Runs the shell commands of docs/upgrades.md in a private network."""

import sys
import tempfile

from deployment_check import SKIP_EXIT_CODE, has_namespaces, run_page


def main() -> int:
    if not has_namespaces():
        return SKIP_EXIT_CODE
    with tempfile.TemporaryDirectory() as directory:
        # The last rollback proves nothing unless it has read a snapshot.
        pattern = "^crpc_replica_snapshot_bytes_read_total [1-9]"
        run_page("upgrades.md", directory, f"curl -sf http://127.0.1.1:7400/metrics | grep '{pattern}'")
    return 0


if __name__ == "__main__":
    sys.exit(main())
