#!/usr/bin/env python3
"""Prints a workload with four teams and Tidewell's load for each node: workload.py NODES, a multiple of 48."""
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
print(json.dumps(workload, indent=1))
