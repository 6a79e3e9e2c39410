"""Capacity as the area under "share of 100 ms windows within the SLO" against the offered rate.

A system that holds the SLO in every window up to some rate, and in none above it, has that rate as its area.
A stall of the machine costs one window, where it would send a search for the highest rate to a wrong result.
"""

import itertools
import statistics
from collections.abc import Callable, Iterable, Sequence

from .report import format_number, format_percentage

# Per server thread. The rates are the midpoints of steps of this width: 100k, 300k, 500k and so on.
RATE_STEP = 200_000
ROUND_COUNT = 8
TRIAL_SECONDS = 1
# A curve ends after this many consecutive rates without a window in the SLO.
FINAL_ZERO_COUNT = 2
# The tail can be longer at a low rate than at a higher one, so the first rates never end a curve.
MIN_RATE_COUNT = 5

# The share of windows within the SLO at each rate.
Curve = list[float]


def get_rate(index: int, rate_step: float) -> float:
    return (index + 0.5) * rate_step


def measure_curves(labels: Iterable[str], measure_share: Callable[[str, int], float]) -> dict[str, Curve]:
    """Runs one round, in which the labels alternate at each rate. `measure_share` takes the rate's index."""
    curves: dict[str, Curve] = {label: [] for label in labels}
    while active_labels := [label for label, curve in curves.items() if not is_complete(curve)]:
        for label in active_labels:
            curves[label].append(measure_share(label, len(curves[label])))
    return curves


def is_complete(curve: Curve) -> bool:
    return len(curve) >= MIN_RATE_COUNT and curve[-FINAL_ZERO_COUNT:] == [0] * FINAL_ZERO_COUNT


def compute_area(curve: Curve, rate_step: float) -> float:
    return sum(curve) * rate_step


def format_mean_curve(curves: Sequence[Curve], rate_step: float) -> str:
    return ", ".join(
        f"{format_number(get_rate(index, rate_step))} {format_percentage(statistics.fmean(shares))}"
        for index, shares in enumerate(itertools.zip_longest(*curves, fillvalue=0.0))
    )
