"""A directory of programs: this build, or another one to compare with."""

import subprocess
from dataclasses import dataclass
from functools import cache, cached_property
from pathlib import Path

LEDGER_PROGRAM = "crpc-ledger"


@dataclass(frozen=True)
class Build:
    name: str
    bin_directory: Path

    @cached_property
    def has_periodic_loss(self) -> bool:
        # The error for an unknown fault option lists the known ones.
        return "loss-period-us" in self._read_output("serve", "--listen", "127.0.0.1:0", "--faults", "x=1")

    @cache
    def has_load_flag(self, flag: str) -> bool:
        return flag in self._read_output("load", "--help")

    def _read_output(self, *arguments: str) -> str:
        command = [str(self.bin_directory / LEDGER_PROGRAM), *arguments]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
