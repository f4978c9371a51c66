#!/usr/bin/env python3
"""Runs a workload, and prints its waits by second beside the moves that the cluster made.

Usage, from the root of the repository: timeline.py WORKLOAD [options of 'braid bench']
"""
import glob
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from datetime import datetime

SECOND = re.compile(r"\s*(-?\d+) s\s+([\d,]+) writes/s.*p99\s+([\d.]+)\s+max\s+([\d.]+)")
MOVE = re.compile(r"(\S+) .*The partitions of .* go on in .*?: (.*)")
TOOK = re.compile(r"The move of .* took (\d+) ms")
MOST_COLUMNS = 50


def columns(values, combine):
    step = -(-len(values) // MOST_COLUMNS)
    return f"by {step} s: " + " ".join(f"{combine(values[i:i + step]):.0f}" for i in range(0, len(values), step))


def moves_in(folder, zero):
    found, took = Counter(), []
    for log in glob.glob(f"{folder}/**/*.log", recursive=True):
        with open(log) as file:
            text = file.read()
        took += TOOK.findall(text)
        for when, why in MOVE.findall(text):
            found[round(datetime.fromisoformat(when.replace("Z", "+00:00")).timestamp() - zero), why[:24]] += 1
    return "; ".join(f"{at} s {count}x {why}" for (at, why), count in sorted(found.items())) + f"; ms: {' '.join(took)}"


def main(folder):
    command = [os.environ.get("BRAID", "./braid"), "bench", *sys.argv[1:]]
    command += ["--dir", f"{folder}/cluster", "--keep", "--report", f"{folder}/report.json"]
    seconds, summary, zero = [], [], None
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        for line in bench.stdout:
            if second := SECOND.match(line):
                seconds.append([float(field.replace(",", "")) for field in second.groups()])
                zero = zero or time.time() - seconds[0][0] - 1
            elif re.match(r"teams|\s+mean|cores|FAILED|generator|[Ee]rror", line):
                summary.append(" ".join(line.split())[:110])
    if seconds:
        print(f"from {seconds[0][0]:.0f} s, thousand writes", columns([each[1] / 1000 for each in seconds], min))
        print("p99", columns([each[2] for each in seconds], max))
        print("longest", columns([each[3] for each in seconds], max))
        print("moves:", moves_in(folder, zero))
    if os.path.exists(f"{folder}/report.json"):
        with open(f"{folder}/report.json") as report:
            spans = json.load(report).get("spans", [])
        for field in ("cores", "disk_growth_bytes_per_s"):
            spreads = [span[field] for span in spans if span[field]]
            print(field[:5], *(f"{each['least_over_mean']:.1f}-{each['most_over_mean']:.1f}" for each in spreads))
    print(*summary, sep="\n")
    return bench.returncode


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        sys.exit(main(os.environ.get("KEEP_IN", temporary)))
