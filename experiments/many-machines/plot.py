#!/usr/bin/env python3
"""Draws the four teams' table of journal/earlier-scale.md: plot.py FILE.png. It needs Matplotlib."""
import pathlib
import sys

import matplotlib.pyplot as plt

PANELS = {
    "p99": "Wait p99, ms",
    "Server CPU for each write, µs": "Server CPU for each write, µs",
    "Most links from one node to others": "Most links from one node to others",
}

page = (pathlib.Path(__file__).parents[2] / "journal/earlier-scale.md").read_text()
table = page.split("### Four teams")[1].split("###")[0]
cells = [[cell.strip() for cell in line.split("|")[1:-1]] for line in table.splitlines() if line.startswith("|")]
rows = {name: values for name, *values in cells}
runs = [heading.split(", ") for heading in rows["Measured"]]

figure, axes = plt.subplots(1, len(PANELS), figsize=(10, 3), layout="constrained")
for axis, (row, title) in zip(axes, PANELS.items()):
    for kind in ("slow", "fast"):
        points = [(int(size), float(value)) for (size, of), value in zip(runs, rows[row]) if of == kind]
        axis.plot(*zip(*points), "o-", label=f"{kind} machines")
    axis.set(title=title, xlabel="servers", xticks=sorted({int(size) for size, _ in runs}))
    axis.set_ylim(0, axis.get_ylim()[1] * 1.15)
    axis.spines[["top", "right"]].set_visible(False)
axes[0].legend(frameon=False, loc="lower right")
figure.savefig(sys.argv[1], dpi=96)
