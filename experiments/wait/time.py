#!/usr/bin/env python3
"""Runs ./braid bench once for each argument, and prints a few lines on each: waits, cores, stages and the servers' threads.

An argument is a workload's name and options, such as "tidewell-3-nodes tuning.tick=2ms -XX:+UseZGC w=20 m=8 --rate-scale=0.1".
One with --tuned-for is run by bench/kafka/run.
"""
import collections, glob, json, os, re, shlex, subprocess, sys, tempfile, time


def threads_of(parent):
    """Returns CPU seconds, seconds of waiting for a core, and wake-ups, by kind of thread."""
    sums = collections.defaultdict(lambda: [0, 0, 0])
    pids = subprocess.run(["pgrep", "-P", str(parent)], capture_output=True, text=True).stdout.split()
    for task in (task for pid in pids for task in glob.glob(f"/proc/{pid}/task/*")):
        try:
            name = re.sub(r"^node-(?=[a-z])|[-# ]*\d+", "", open(task + "/comm").read().strip())[:7]
            ran, waited, slices = map(int, open(task + "/schedstat").read().split())
        except OSError:
            continue
        for i, value in enumerate((ran / 1e9, waited / 1e9, slices)):
            sums[name][i] += value
    return sums


def run(case):
    workload, *words = shlex.split(case)
    spans, options = {"w": 20, "m": 8}, []
    for word in words:
        if word[:2] in ("w=", "m="):
            spans[word[0]] = int(word[2:])
        else:
            options.append(word if word.startswith("--") else ("--node-java=" if word[0] == "-" else "--node-set=") + word)
    with tempfile.TemporaryDirectory() as folder:
        program = ["bench/kafka/run"] if "--tuned-for" in case else ["./braid", "bench"]
        bench = subprocess.Popen(
            [*program, f"{os.path.dirname(os.path.abspath(__file__))}/../../workloads/{workload}.json", f"--set=warmup_s={spans['w']}", f"--set=measure_s={spans['m']}",
             f"--report={folder}/report", f"--node-java=-Xlog:safepoint:file={folder}/%p.log:timemillis", *options], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        samples, lines = [], []
        for line in bench.stdout:
            lines.append(line)
            second = re.match(r"\s*(-?\d+) ?s", line)
            if second and int(second[1]) in (1, spans["m"] - 1):
                samples.append((time.time(), threads_of(bench.pid)))
        print("#", case[:110])
        if bench.wait() != 0:
            print("FAILED", "".join(lines[-3:])[:300])
            return
        report = json.load(open(folder + "/report"))
        stops = [(int(at) / 1e3, int(nanos) / 1e6) for log in glob.glob(folder + "/*.log")
                 for at, nanos in re.findall(r"\[(\d+)ms.*Total: (\d+)", open(log).read())]
    cores, counters = report["cores"], report.get("server_counters", {})
    for team in report["teams"].values():
        print("wait %(p50).1f/%(p99).1f/%(p999).1f" % team["wait_ms"], "warm-up", team["warmup_wait_ms"]["p99"], "by s:", *("%.0f" % (s["p99"] or 0) for s in team["wait_ms_by_second"][:12]))
    print("cores %.2f+%.2f" % (cores["servers"], cores["clients"]), "stolen", cores.get("stolen"),
          "longest tick", counters.get("tick_micros", {}).get("largest_server"), "client gc", report["generators"]["gc_ms"],
          "late %(p50).1f/%(p99).1f" % report["generators"]["lateness_ms"])
    if not os.environ.get("BRIEF"):
        print(*("%s %.2f/%.1f" % (name[:3], s["mean"], s["p99"]) for name, s in report.get("stages_ms", {}).items()))
        if len(samples) == 2:
            (begin, before), (end, after) = samples
            rates = {name: [(a - b) / (end - begin) for a, b in zip(after[name], before[name])] for name in after}
            print(*("%s %.2f/%.2f/%.0fk" % (name, r[0], r[1], r[2] / 1000) for name, r in rates.items() if r[0] > 0.04))
            pauses = sorted(millis for at, millis in stops if begin < at < end and millis > 1)
            print(len(pauses), "pauses:", *("%.0f" % millis for millis in pauses[::-1 - len(pauses) // 10]))
    sys.stdout.flush()


for case in sys.argv[1:]:
    run(case)
