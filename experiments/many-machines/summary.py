#!/usr/bin/env python3
"""Summarises a run on many machines: summary.py FOLDER NAME [FROM_S:TO_S...].

FOLDER has a folder for each machine, with NAME.usage.gz from usage.py. One also has the report, NAME.json.gz, and NAME.out,
the benchmark's output with the Unix time before each line. Servers are those with a NAME.log.gz.
"""
import collections
import gzip
import json
import pathlib
import re
import statistics
import sys

folder, name = pathlib.Path(sys.argv[1]), sys.argv[2]


def at(values, share):
    values = sorted(values)
    return values[min(len(values) - 1, int(share * len(values)))]


def spread(values, form="%.1f"):
    return "/".join(form % at(values, share) for share in (0.5, 0.9, 1))


def usage(samples, start, end):
    """Returns what one machine did between two Unix times, as shares of its cores, and rates."""
    a, b = (min(samples, key=lambda sample: abs(sample["time"] - time)) for time in (start, end))
    seconds = b["time"] - a["time"]
    if seconds <= 0:
        return None
    cpu = {kind: b["cpu_s"][kind] - a["cpu_s"][kind] for kind in a["cpu_s"]}
    total = sum(cpu.values()) / 100
    key = "threads_user_system_running_queued_turns"
    threads = {kind: [y - x for x, y in zip(a[key].get(kind, [0] * 5), own)] for kind, own in b[key].items()}
    user, system = (sum(own[i] for own in threads.values()) / total for i in (0, 1))
    idle, withheld = (cpu["idle"] + cpu["iowait"]) / total, cpu["steal"] / total

    def most(field, i):
        return max(own[i] - a[field].get(device, own)[i] for device, own in b[field].items()) / seconds

    return {"code%": user, "calls%": system, "outside%": 100 - idle - withheld - user - system, "withheld%": withheld, "idle%": idle,
            "disk%": 100 * most("disks_busy_s_written_bytes", 0), "diskMB": most("disks_busy_s_written_bytes", 1) / 1e6,
            "inMB": most("links_in_out_bytes", 0) / 1e6, "outMB": most("links_in_out_bytes", 1) / 1e6,
            "cores": (user + system) * total / seconds, "threads": {kind: own[2] / seconds for kind, own in threads.items()}}


out = next(folder.glob(f"*/{name}.out"))
line = re.compile(r"(\S+) +(-?\d+) s +(\S+) writes/s +(\S+) deliveries.*p50 +(\S+) +p99 +(\S+) +max +(\S+)")
rows = [[float(each.replace(",", "")) for each in found.groups()] for found in map(line.match, out.open()) if found]
zero = statistics.median(row[0] - row[1] for row in rows)
print(name, "began at %.1f" % zero, *(text.split(" ", 1)[1].rstrip() for text in out.open() if not line.match(text)), sep="\n  ")
machines = {path.parent: [json.loads(text) for text in gzip.open(path)] for path in folder.glob(f"*/{name}.usage.gz")}
for start, end in [map(int, span.split(":")) for span in sys.argv[3:]]:
    own = [row for row in rows if start < row[1] <= end]
    print("%d to %d s: %.0f writes/s, %.0f deliveries/s; the median second's p50 %.1f, p99 %.1f; longest %.0f" % (
        start, end, *(statistics.mean(row[i] for row in own) for i in (2, 3)),
        *(statistics.median(row[i] for row in own) for i in (4, 5)), max(row[6] for row in own)))
    used = {path: each for path, samples in machines.items() if samples and (each := usage(samples, zero + start, zero + end))}
    for kind in "servers", "clients":
        some = {path.name: each for path, each in used.items() if (path / f"{name}.log.gz").exists() == (kind == "servers")}
        if not some:
            continue
        print(f"  {len(some)} {kind}, median/90%/most:", *(f"{figure} {spread([each[figure] for each in some.values()], '%.0f')}"
                                                          for figure in next(iter(some.values())) if figure not in ("threads", "cores")))
        cores = [each["cores"] for each in some.values()]
        print("    cores %.1f, %.2f to %.2f of the mean;" % (sum(cores), *(x / statistics.mean(cores) for x in (min(cores), max(cores)))),
              "least idle:", *("%s %.0f%% (%.0f+%.0f+%.0f, withheld %.0f)" % (node, *(some[node][figure] for figure in (
                  "idle%", "code%", "calls%", "outside%", "withheld%"))) for node in sorted(some, key=lambda node: some[node]["idle%"])[:4]))
        threads = sum((collections.Counter(each["threads"]) for each in some.values()), collections.Counter())
        print("    threads:", *("%s %.1f (most %.2f)," % (thread, total, max(each["threads"].get(thread, 0) for each in some.values()))
                                for thread, total in threads.most_common(6)))
report = out.with_name(f"{name}.json.gz")
if report.exists() and (text := gzip.open(report).read()):
    for stage, figures in json.loads(text).get("trace", {}).get("stages", {}).items():
        each = figures["by_process"].values()
        print("  %-9s %.1f/%.1f/%.1f, held up %s; machines' p50 %s, p99 %s" % (
            stage, figures["p50"], figures["p99"], figures["in_slowest"], figures.get("held_up"),
            spread([own["p50"] for own in each]), spread([own["p99"] for own in each])))
