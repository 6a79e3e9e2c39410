#!/bin/bash
# Temporary. Runs the next line of the plan.
n=$(($(cat /tmp/step 2>/dev/null || echo 0) + 1)); echo $n >/tmp/step
cd "$(dirname "$0")"; V=./compare_variants.py; eval "$(sed -n ${n}p "$1")" 2>&1
