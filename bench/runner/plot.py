"""The command line of bench/plot."""

import argparse
import json
import math
import statistics
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import matplotlib  # type: ignore
from matplotlib.figure import Figure  # type: ignore

from .report import COLUMNS, format_number, format_percentage
from .scenarios.loss import SHAPES

PANELS_PER_ROW = 3
PANEL_INCHES = (4.2, 3.0)


@dataclass(frozen=True)
class Plot:
    """One SVG file, with a panel for each of `cases` that was measured."""

    file_name: str
    scenario: str
    cases: tuple[str, ...]
    metric: str
    parameter_name: str
    x_scale: dict[str, Any]
    y_scale: str


PLOTS = (
    Plot(
        "throughput-loss.svg",
        "loss",
        tuple(f"sweep-{shape}" for shape in SHAPES),
        "calls_per_second",
        "loss each way",
        {"value": "symlog", "linthresh": 0.001, "linscale": 0.4},
        "log",
    ),
    Plot(
        "goodput-fan-in.svg", "incast", ("fan-in",), "goodput_fraction", "clients", {"value": "log"}, "linear"
    ),
    Plot(
        "drops-fan-in.svg",
        "incast",
        ("fan-in",),
        "queue_drop_fraction",
        "clients",
        {"value": "log"},
        "linear",
    ),
    Plot("latency-load.svg", "fleet", ("sweep",), "p99_us", "offered calls/s", {"value": "linear"}, "log"),
)


def draw_panel(axes: Any, plot: Plot, rows: list[dict[str, Any]]) -> None:
    """Draws each series' median and the range of its runs. An infinite value leaves a gap."""
    for series in dict.fromkeys(row["series"] for row in rows):
        points = {
            row["parameter"]: [
                math.inf if run[plot.metric] is None else run[plot.metric] for run in row["runs"]
            ]
            for row in rows
            if row["series"] == series
        }
        axes.plot(list(points), [statistics.median(values) for values in points.values()], ".-", label=series)
        axes.fill_between(
            list(points),
            [min(values) for values in points.values()],
            [max(values) for values in points.values()],
            alpha=0.15,
        )
    axes.set_xscale(**plot.x_scale)
    axes.set(xlabel=plot.parameter_name, ylabel=COLUMNS[plot.metric].heading, yscale=plot.y_scale)
    if plot.x_scale["value"] != "linear":
        axes.set_xticks(sorted({row["parameter"] for row in rows}))
    bottom, top = axes.get_ylim()
    if plot.y_scale == "log":
        axes.set_ylim(10 ** math.floor(math.log10(bottom)), 10 ** math.ceil(math.log10(top)))
    else:
        axes.set_ylim(0, top)
    format_parameter = format_percentage if plot.scenario == "loss" else format_number
    axes.xaxis.set_major_formatter(lambda value, _: format_parameter(value))
    axes.yaxis.set_major_formatter(lambda value, _: COLUMNS[plot.metric].format_value(value))
    axes.yaxis.set_minor_formatter("")
    axes.grid(alpha=0.3)


def write_plot(plot: Plot, cases: list[dict[str, Any]], path: Path) -> None:
    # The legend takes the cell after the last panel.
    column_count = min(len(cases) + 1, PANELS_PER_ROW)
    row_count = math.ceil((len(cases) + 1) / column_count)
    figure = Figure(
        figsize=(PANEL_INCHES[0] * column_count, PANEL_INCHES[1] * row_count), layout="constrained"
    )
    for index, case in enumerate(cases, start=1):
        axes = figure.add_subplot(row_count, column_count, index, title=f"{plot.scenario}/{case['case']}")
        draw_panel(axes, plot, list(case["rows"].values()))
    legend_axes = figure.add_subplot(row_count, column_count, len(cases) + 1)
    legend_axes.legend(*figure.axes[0].get_legend_handles_labels(), loc="center left", frameon=False)
    legend_axes.set_axis_off()
    figure.savefig(path, metadata={"Date": None})


def main() -> int:
    parser = argparse.ArgumentParser(description="Plots the sweeps in the JSON files of bench/run as SVG.")
    parser.add_argument(
        "files", nargs="+", type=Path, metavar="FILE", help="a later file replaces earlier cases"
    )
    parser.add_argument("--output-directory", type=Path, default=Path(), metavar="DIR")
    arguments = parser.parse_args()
    results = {}
    for file in arguments.files:
        try:
            cases = json.loads(file.read_bytes())["cases"]
            results.update({(case["scenario"], case["case"]): case for case in cases if case["rows"]})
        except (OSError, ValueError, KeyError, TypeError) as error:
            parser.error(f"cannot read results of bench/run from {file}: {error!r}")
    plots = [
        (plot, cases)
        for plot in PLOTS
        if (
            cases := [results[plot.scenario, name] for name in plot.cases if (plot.scenario, name) in results]
        )
    ]
    if not plots:
        parser.error("the files have none of: loss/sweep-*, incast/fan-in, fleet/sweep")

    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "crpc", "font.size": 9})
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for plot, cases in plots:
        path = arguments.output_directory / plot.file_name
        write_plot(plot, cases, path)
        print(path)
    return 0
