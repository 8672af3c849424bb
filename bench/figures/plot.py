"""Draws the plots of scaling out from the two tables beside this file. Needs matplotlib."""

import csv
from pathlib import Path

from matplotlib import pyplot
from matplotlib.axes import Axes

HERE = Path(__file__).parent


def draw(axes: Axes, table: str, across: str, series: list[str], unit: str) -> None:
    """Plots some columns of a table against another, leaving out empty cells."""
    with (HERE / table).open(newline="") as file:
        rows = list(csv.DictReader(file))
    for name in series:
        known = [row for row in rows if row[name]]
        axes.plot([float(row[across]) for row in known], [float(row[name]) for row in known], "o-", label=name)
    axes.set(xlabel=across, ylabel=unit, xlim=(0, None), ylim=(0, None))
    axes.legend()


def main() -> None:
    """Writes performance.png."""
    figure, ((rate, latency), (processor, bandwidth)) = pyplot.subplots(2, 2, figsize=(10, 7), layout="constrained")
    draw(rate, "by-rate.csv", "edits a second", ["p50", "p99"], "ms to the last of 400 copies")
    draw(latency, "by-size.csv", "copies behind relays", ["p50", "p99"], "ms to the last copy")
    draw(processor, "by-size.csv", "copies behind relays", ["server %", "relay %"], "% of a core, each node")
    draw(bandwidth, "by-size.csv", "copies behind relays", ["server MB/s", "relay MB/s"], "MB/s sent, each node")
    figure.savefig(HERE / "performance.png", dpi=80)


if __name__ == "__main__":
    main()
