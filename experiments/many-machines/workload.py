#!/usr/bin/env python3
"""Prints a workload with four teams and Tidewell's load for each node: workload.py NODES [RATE...].

NODES is a multiple of 48. With rising rates, the writes a second go up to each in turn, for 20 s.
"""
import json
import pathlib
import sys

nodes = int(sys.argv[1])
copies, rest = divmod(nodes, 48)
if rest or copies < 1:
    sys.exit("The number of nodes must be a multiple of 48.")
workload = json.loads((pathlib.Path(__file__).parents[2] / "workloads/tidewell.json").read_text())
workload.update(
    about=f"Tidewell's writes {copies} times over, on {nodes} nodes, read by four teams.",
    nodes=nodes,
    streams=round(nodes * 500 / 912),
    tables={"orders": nodes * 825, "stock": nodes * 275},
    writers=copies * workload["writers"],
    # Each copy draws busy partitions of its own, so the busiest partition is as busy as Tidewell's at every size.
    loads=copies * workload["loads"],
    teams=[{"name": "live", "count": 4, "workers": copies * 4}],
)
if rates := [int(rate) for rate in sys.argv[2:]]:
    usual = sum(load["rate"] for load in workload["loads"])
    workload["loads"] = [
        {**load, "rate": load["rate"] * (rate - before) // usual, **({"from_s": 20 * step} if step else {})}
        for step, (before, rate) in enumerate(zip([0, *rates], rates))
        for load in workload["loads"]
    ]
    workload.update(about=f"Steps up to {rates[-1]:,} writes a second on {nodes} nodes.", measure_s=20 * len(rates))
    if rates != sorted(set(rates)) or len(workload["loads"]) > 256:
        sys.exit(f"Give at most {128 // copies} rising rates.")
print(json.dumps(workload, indent=1))
