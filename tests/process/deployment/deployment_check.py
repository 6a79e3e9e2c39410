"""Runs the shell commands of docs/deployment.md in a private network, and checks the alert rules."""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
SKIP_EXIT_CODE = 77
TIMEOUT_SECONDS = 400
# Every process of the PID namespace ends with its first one.
NAMESPACE_COMMAND = ["unshare", "--user", "--map-root-user", "--net", "--pid", "--mount-proc",
                     "--kill-child"]


def has_namespaces() -> bool:
    if subprocess.run([*NAMESPACE_COMMAND, "true"]).returncode == 0:
        return True
    print("SKIPPED: user namespaces are unavailable")
    return False


def run_page(page_name: str, directory: str, last_command: str) -> None:
    """Runs the shell blocks of a page of docs/, and then last_command."""
    blocks = re.findall(r"^```sh\n(.*?)^```", (ROOT / "docs" / page_name).read_text(), re.M | re.S)
    script = f"ip link set lo up\n{''.join(blocks)}{last_command}"
    environment = {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    try:
        subprocess.run([*NAMESPACE_COMMAND, "bash", "-ec", script], cwd=directory, env=environment,
                       check=True, timeout=TIMEOUT_SECONDS)
    except subprocess.SubprocessError:
        for path in sorted(Path(directory).glob("127.*.log")):
            print(f"{path.name} ends with:\n{path.read_text()[-2000:]}")
        raise


def main() -> int:
    rules_path = ROOT / "deploy/alerts.yml"
    subprocess.run(["promtool", "check", "rules", rules_path], check=True)
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)
    if not has_namespaces():
        return SKIP_EXIT_CODE

    with tempfile.TemporaryDirectory() as directory:
        run_page("deployment.md", directory, "curl -sf http://127.0.1.1:7400/metrics >metrics.txt")
        metrics = Path(directory, "metrics.txt").read_text()
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    used_names, exported_names = (re.findall(r"crpc_\w+", text) for text in (rules_path.read_text(), metrics))
    missing_names = set(used_names) - set(exported_names)
    if missing_names:
        print(f"the alert rules use metrics that a replica does not export: {sorted(missing_names)}")
    return 1 if missing_names else 0


if __name__ == "__main__":
    sys.exit(main())
