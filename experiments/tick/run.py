#!/usr/bin/env python3
"""Runs `braid bench` several times, and prints a few lines for each run. See README.md.

Each argument is one run: a label, then words. `@DIR` names another checkout, `w=NAME` a workload, `t=WARM+MEASURE` its times,
`all=A,B=1` switches for the whole run, `modes=A;B` switches that take turns, `nodes=N`, and `prof` profiles the warm-up's end.
Other words go to `braid bench`.
"""
import collections, glob, json, os, re, statistics, subprocess, sys, time

TMP = os.environ.get("X_TMP", "/tmp/x")
PROFILER = os.environ.get("X_PROFILER", "linux-x64/libasyncProfiler.so")


def nodes():
    found = []
    for path in glob.glob("/proc/[0-9]*/cmdline"):
        try:
            line = open(path).read()
        except OSError:
            continue
        if "braid.server.Server" in line and TMP in line:
            found.append((line, int(path.split("/")[2])))
    return [pid for _, pid in sorted(found)]


def ticks(path):
    try:
        text = open(path).read()
    except OSError:
        return "", 0
    fields = text.rsplit(")", 1)[1].split()
    return text[text.index("(") + 1:text.rindex(")")], (int(fields[11]) + int(fields[12])) / 100


def stolen():
    return int(open("/proc/stat").readline().split()[8]) / 100, time.time()


def threads(pids):
    used = collections.Counter()
    for place, pid in enumerate(pids):
        for path in glob.glob(f"/proc/{pid}/task/*/stat"):
            name, seconds = ticks(path)
            name = re.sub(r"[-#\d]+", "", name).replace("node", "")[:6] or "loop"
            used[name, place] += seconds
    return used


def profile(pids, label, zero):
    def tell(command):
        for each in [subprocess.Popen(["jcmd", str(pid), "JVMTI.agent_load", os.path.abspath(PROFILER), f'"{command % place}"'], stdout=subprocess.DEVNULL)
                     for place, pid in enumerate(pids[:6])]:
            each.wait()
    time.sleep(max(0, zero - 4 - int(os.environ.get("X_PROF", 5)) - time.time()))
    tell(f"start,event=ctimer,interval=1ms,threads,file={TMP}/unused%d")
    time.sleep(int(os.environ.get("X_PROF", 5)))
    tell(f"stop,collapsed,threads,file={TMP}/{label}.%d.folded")


def run(label, *words):
    options = {"w": "tidewell-3-nodes", "t": "20+10", "all": "", "modes": ""}
    braid, rest = "./braid", []
    for word in words:
        key, _, value = word.partition("=")
        if word[0] == "@":
            braid = word[1:] + "/braid"
        elif key in options:
            options[key] = value
        elif key == "nodes":
            rest += ["--set", word]
        elif word not in ("prof", "seconds"):
            rest.append(word)
    warm, measure = options["t"].split("+")
    subprocess.run(["rm", "-rf", f"{TMP}/zero", f"{TMP}/c", f"{TMP}/r.json"])
    env = dict(os.environ, X_ZERO=f"{TMP}/zero", X_ALL=options["all"], X_MODES=options["modes"])
    times = ["--set", f"warmup_s={warm}", "--set", f"measure_s={measure}"] if warm else []
    before = stolen()
    bench = subprocess.Popen([braid, "bench", f"workloads/{options['w']}.json", *times, "--quiet", "--dir", f"{TMP}/c", "--report", f"{TMP}/r.json", *rest],
                             env=env, stdout=open(f"{TMP}/{label}.log", "w"), stderr=subprocess.STDOUT)
    while bench.poll() is None and not (os.path.exists(f"{TMP}/zero") and os.path.getsize(f"{TMP}/zero")):
        time.sleep(0.2)
    cpu, by_thread = [], None
    if bench.poll() is None and warm:
        zero, pids = int(open(f"{TMP}/zero").read()) / 1000, nodes()
        while not pids and time.time() < zero:
            time.sleep(1)
            pids = nodes()
        if "prof" in words:
            profile(pids, label, zero)
        for second in range(int(measure) + 1):
            time.sleep(max(0, zero + second - time.time()))
            cpu.append(sum(ticks(f"/proc/{pid}/stat")[1] for pid in pids))
            if second == 0:
                first = threads(pids)
            elif second == int(measure) - 1:
                by_thread = threads(pids) - first
    bench.wait()
    after = stolen()
    if not os.path.exists(f"{TMP}/r.json"):
        print(label, open(f"{TMP}/{label}.log").read()[-600:])
        return
    report = json.load(open(f"{TMP}/r.json"))
    team = next(iter(report["teams"].values()))
    wait, cores, counters = team["wait_ms"], report["cores"], report["server_counters"]
    rate = lambda name: round(counters.get(name, {}).get("measured_rise", 0) / report["measure_s"] / 1000, 1)
    seconds = [each for each in team["wait_ms_by_second"] if each["count"]]
    print(f"{label} {'ok' if report['ok'] else 'FAILED'} {wait['p50']:.1f}/{wait['p99']:.1f}/{wait['max']:.0f} sec99 {statistics.median(each['p99'] for each in seconds):.1f}",
          f"cores {cores['servers']:.1f}+{cores['clients']:.1f} steal {(after[0] - before[0]) / (after[1] - before[1]):.1f} tick {counters['tick_micros']['at_end'] / report['nodes'] / 1000:.1f}",
          f"cold {team['warmup_wait_ms']['p99']:.0f} ack {report['writes']['acknowledged_ms']['p50']:.1f} w {report['writes']['per_s'] / 1000:.0f}k b {rate('gateway_batches_total')}k pg {rate('merged_pages_total')}k")
    if "seconds" in words:
        print("  p99 by second", *(f"{each['p99']:.0f}" for each in seconds))
    modes = options["modes"].split(";")
    for place, mode in enumerate(modes if len(modes) > 1 else []):
        own = [each for each in seconds if each["second"] // 2 % len(modes) == place and each["second"] + 1 < len(cpu)]
        print(f"  {mode} {statistics.median(each['p50'] for each in own):.1f}/{statistics.median(each['p99'] for each in own):.1f}",
              f"({min(each['p99'] for each in own):.0f}-{max(each['p99'] for each in own):.0f}) {statistics.median(cpu[each['second'] + 1] - cpu[each['second']] for each in own):.2f}")
    if "trace" in report and not os.environ.get("X_BRIEF"):
        print("  " + " ".join(f"{name[:4]} {stage['mean']:.2f}/{stage['in_slowest']:.1f}" for name, stage in report["trace"]["stages"].items()),
              "gc", report["trace"]["wait"]["paused_in_slowest"])
    if by_thread and not os.environ.get("X_BRIEF"):
        span, sums = int(measure) - 1, collections.Counter()
        for (name, _), used in by_thread.items():
            sums[name] += used / span
        loops = sorted((used / span for (name, _), used in by_thread.items() if name == "loop"), reverse=True)[:4]
        print("  " + " ".join(f"{name} {used:.2f}" for name, used in sums.most_common(7)), "| loops", *(f"{used:.2f}" for used in loops))


os.makedirs(TMP, exist_ok=True)
for argument in sys.argv[1:]:
    run(*argument.split())
    sys.stdout.flush()
