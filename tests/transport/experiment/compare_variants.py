"""Runs each variant next to a run of the reference, and prints the medians of the paired differences.

Usage: compare_variants.py BINARY SHAPE FIRST_CPU PAIR_COUNT REFERENCE VARIANT...
"""
import subprocess
import sys
from statistics import median, quantiles

STARVED_RUN_NS = 30_000_000  # The server got no CPU time in the measured interval.
binary, shape, first_cpu, pair_count, reference, *variants = sys.argv[1:]


def run_variant(options: str) -> list[int]:
    output = subprocess.check_output([binary, shape, first_cpu, options], timeout=20)
    return [int(field) if field.isdigit() else STARVED_RUN_NS for field in output.split()]


pairs: dict[str, list[list[list[int]]]] = {variant: [] for variant in variants}
for pair_index in range(int(pair_count)):
    order = 1 if pair_index % 2 else -1
    for variant in variants:
        pairs[variant].append([run_variant(options) for options in [reference, variant][::order]][::order])
for variant, rows in pairs.items():
    totals = [new[0] for _, new in rows]
    low, middle, high = quantiles(new[0] - old[0] for old, new in rows)
    parts = [f"{median(new[index] - old[index] for old, new in rows):+,.0f}"
             for index in range(1, len(rows[0][0]))]
    print(f"| {variant} | {median(totals):,.0f} | {max(totals):,} | {middle:+,.0f} "
          f"({low:+,.0f} to {high:+,.0f}) | {' | '.join(parts)} |")
