#!/usr/bin/env python3
"""Prints a report of `braid bench` in a few lines: python3 summary.py REPORT.json [CLUSTER_FOLDER]."""
import glob
import json
import re
import sys

report = json.load(open(sys.argv[1]))
live = next(iter(report["teams"].values()))
wait = live["wait_ms"]
print("ok" if report["ok"] else report["violations"][:2], "p50/p99/max %.1f/%.1f/%.0f" % (wait["p50"], wait["p99"], wait["max"]),
      "cores %(servers).1f+%(clients).1f withheld %(withheld).1f" % report["cores"], "warm-up max %.0f" % live["warmup_wait_ms"]["max"])
acks = {each["second"]: each["max"] for each in report["writes"]["acknowledged_ms_by_second"]}
slow = ["%d:%.0f/%.0f" % (each["second"], each["max"], acks[each["second"]]) for each in live["wait_ms_by_second"] if each["max"] > 100]
if slow:
    print("second:longest wait/ack", *slow[:40])
if len(sys.argv) > 2:
    for figure in "cores", "disk_growth_bytes_per_s":
        print(figure[:5], *("%.1f-%.2f" % (span[figure].get("least_over_mean", 0), span[figure].get("most_over_mean", 0)) for span in report["spans"]))
    print(*("%s %.0f-%s" % (each["do"], each["at_s"], each["finished_s"]) for each in report["events"]))
    lines = sorted(line for log in glob.glob(sys.argv[2] + "/**/*.log", recursive=True) for line in open(log))
    took = (re.search(r"\d\d:(\d\d:\d\d).* The move of .* took (\d+) ms", line) for line in lines)
    print("moves, ms", *["%s=%s" % found.groups() for found in took if found][-40:])
