#!/usr/bin/env python3
"""Prints every five seconds what this machine and each kind of a process's threads have used so far: usage.py PID."""
import collections
import json
import pathlib
import re
import sys
import time

tasks = pathlib.Path("/proc", sys.argv[1], "task")
known = {}


def lines(name):
    return [line.split() for line in pathlib.Path(name).read_text().splitlines()]


while tasks.exists():
    for task in tasks.iterdir():
        try:
            name, rest = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
            running, queued, turns = map(int, (task / "schedstat").read_text().split())
        except OSError:
            continue
        user, system = map(int, rest.split()[11:13])
        known[task.name] = re.sub(r"[-#]?\d+$", "", name), [user / 100, system / 100, running / 1e9, queued / 1e9, turns]
    threads = collections.defaultdict(lambda: [0] * 5)
    for kind, figures in known.values():
        threads[kind] = [a + b for a, b in zip(threads[kind], figures)]
    cpu = zip("user nice system idle iowait irq softirq steal".split(), lines("/proc/stat")[0][1:])
    print(json.dumps({
        "time": time.time(),
        "cpu_s": {name: int(jiffies) / 100 for name, jiffies in cpu},
        "threads_user_system_running_queued_turns": threads,
        "disks_busy_s_written_bytes": {f[2]: [int(f[12]) / 1e3, int(f[9]) * 512] for f in lines("/proc/diskstats") if f[7] != "0"},
        "links_in_out_bytes": {f[0]: [int(f[1]), int(f[9])] for f in lines("/proc/net/dev")[2:]},
    }), flush=True)
    time.sleep(5)
