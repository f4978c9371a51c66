#!/usr/bin/env python3
"""Prints a workload with Tidewell's writers and partitions for each 48 nodes, whose load rises in steps."""
import argparse
import json
import math
import pathlib

TIDEWELL_RATE = 150_000
MOST_COPIES = 110  # A workload has at most 256 loads. Each copy has two, and each step rounds up.

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("nodes", type=int, help="a multiple of 48")
parser.add_argument("steps", nargs="*", metavar="RATE:SECONDS", help="writes a second; the default is Tidewell's for each node")
parser.add_argument("--teams", type=int, default=4)
parser.add_argument("--warmup", type=int, default=20, help="how many of the steps' first seconds are not timed")
parser.add_argument("--flood", action="store_true", help="drop the writes that are not taken by the end, so that a run past the ceiling ends")
options = parser.parse_args()
size, rest = divmod(options.nodes, 48)
if rest or size < 1:
    parser.error("the number of nodes must be a multiple of 48")
steps = [tuple(map(int, step.split(":"))) for step in options.steps] or [(size * TIDEWELL_RATE, options.warmup + 30)]

workload = json.loads((pathlib.Path(__file__).parents[2] / "workloads/tidewell.json").read_text())
# Each copy draws busy partitions of its own, so the busiest partition is about as busy as Tidewell's at every size.
copy_rate = max(TIDEWELL_RATE, steps[-1][0] / MOST_COPIES)
loads, rate_before, second = [], 0, -options.warmup
for rate, seconds in steps:
    copies = math.ceil((rate - rate_before) / copy_rate)
    for load in copies * workload["loads"]:
        scale = (rate - rate_before) / copies / TIDEWELL_RATE
        loads.append({**load, "rate": load["rate"] * scale, "from_s": second})
    rate_before, second = rate, second + seconds
workload.update(
    about=f"Tidewell's writes at up to {rate_before:,} a second, on {options.nodes} nodes, read by {options.teams} teams.",
    nodes=options.nodes,
    streams=max(workload["streams"], round(options.nodes * 500 / 912)),
    tables={"orders": options.nodes * 825, "stock": options.nodes * 275},
    warmup_s=options.warmup,
    measure_s=second,
    writers=size * workload["writers"],
    flood=options.flood,
    loads=loads,
    teams=[{"name": "live", "count": options.teams, "workers": size * 16 // options.teams}],
)
print(json.dumps(workload, indent=1))
