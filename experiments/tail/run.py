#!/usr/bin/env python3
"""Runs `braid bench` several times, and prints a few lines for each run. See README.md."""
import collections, glob, json, os, re, statistics, subprocess, sys, threading, time

TMP = os.environ.get("X_TMP", "/tmp/x")
BACKGROUND = re.compile(r"node-(history|checkp|read|journal-[sk])|C[12] Comp")


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""


def processes(bench):
    """Returns the benchmark's process and then its nodes, which are its children."""
    children = [int(pid) for path in glob.glob(f"/proc/{bench}/task/*/children") for pid in read(path).split()]
    return [bench] + sorted(children)


def threads(pids):
    for place, pid in enumerate(pids):
        for path in glob.glob(f"/proc/{pid}/task/*"):
            yield place, path, read(path + "/comm").strip()


def accounts(pids):
    """Returns the seconds that each kind of thread has run, and has waited for a core."""
    ran, waited = collections.Counter(), collections.Counter()
    for place, path, name in threads(pids):
        name = re.sub(r"[-#\d ]+", "", name).replace("node", "").replace("bench", "")[:5] or "loop"
        fields = read(path + "/schedstat").split() or [0, 0]
        ran[name if place else name.upper(), place] += int(fields[0]) / 1e9
        waited[name if place else name.upper(), place] += int(fields[1]) / 1e9
    return ran, waited


def cpu(pids):
    return sum(sum(map(int, read(f"/proc/{pid}/stat").rsplit(")", 1)[1].split()[11:13])) for pid in pids) / 100


def stolen():
    return int(read("/proc/stat").split()[8]) / 100


def segments():
    names, values = (line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


def phases(pattern):
    """Returns the mean of each phase of the later young collections, in ms."""
    found = collections.defaultdict(list)
    for path in glob.glob(pattern):
        for name, millis in re.findall(r"\d\) +([A-Za-z ]+?)(?: \(ms\):.*?Max:|:) +([\d.]+)(?:ms|,)", read(path)):
            found[path, name].append(float(millis))
    means = collections.defaultdict(list)
    for (_, name), all_millis in found.items():
        means[name] += all_millis[-5:]
    return " ".join(f"{name.replace(' ', '')[:14]} {statistics.mean(each):.1f}" for name, each in means.items() if statistics.mean(each) > 0.15)


def troubles():
    """Returns the kernel's counts of what can hold up a connection or a thread for long."""
    rows = [line.split() for name in ("netstat", "snmp") for line in open("/proc/net/" + name)]
    counts = {name: int(value) for names, values in zip(rows[::2], rows[1::2]) for name, value in zip(names[1:], values[1:])}
    counts |= {line.split()[0]: int(line.split()[1]) for line in open("/proc/vmstat")}
    return collections.Counter({name: count for name, count in counts.items() if re.search("^RetransSegs|TCPTimeouts|Drop$|Pruned|ToZeroWindow|compact_stall|allocstall", name)})


def pauses(pattern, since, until):
    lines = [line for path in glob.glob(pattern) for line in open(path)]
    found = [re.match(r"\[(\d+)ms.*Total: (\d+) ns", line) for line in lines]
    own = [int(each[2]) / 1e6 for each in found if each and since <= int(each[1]) / 1000 < until and int(each[2]) > 1e6]
    return f"{len(own)}x{statistics.mean(own):.1f}<{max(own):.0f}" if own else "0"


def pin(bench, nodes, each):
    """Gives each node cores of its own as soon as it starts, and the benchmark the rest."""
    cores, pids = sorted(os.sched_getaffinity(0)), [bench]
    while len(pids) <= nodes and os.path.exists(f"/proc/{bench}/task"):
        time.sleep(0.05)
        pids = processes(bench)
        for place, path, _ in threads(pids):
            try:
                own = cores[(place - 1) * each:place * each] if place else cores[nodes * each:] if len(pids) > nodes else cores
                os.sched_setaffinity(int(path.split("/")[-1]), own)
            except OSError:
                pass


def profile(pids, event, seconds):
    """Records the benchmark and its busiest nodes with async-profiler, and returns each one's stacks."""
    def tell(command):
        for each in [subprocess.Popen(["jcmd", str(pid), "JVMTI.agent_load", os.environ["X_PROFILER"], f'"{command},total,threads,file={TMP}/{pid}.{event}"'],
                                      stdout=subprocess.DEVNULL) for pid in pids]:
            each.wait()
    tell("start,event=" + ("alloc" if event == "alloc" else "cpu,interval=" + os.environ.get("X_IV", "1013us")))
    time.sleep(seconds)
    tell("stop,collapsed")
    return [[(line.rsplit(" ", 1)[0].split(";"), int(line.rsplit(" ", 1)[1]) / seconds) for line in read(f"{TMP}/{pid}.{event}").splitlines()] for pid in pids]


def own_frames(frames):
    return [re.sub(r".*/", "", frame) for frame in frames if re.match(r"braid/|.*(epollWait0|eventFdWrite|Unsafe.unpark|writeAddress|recvAddress|LZ4_)", frame)
            and not re.search(r"[lL]ambda|NettyLoop|Format[.$]|Formats\$|Futures|\bDispatcher|Bridged|Mailbox|Link[.$]|Records|ResumingEpoll|OpenGuard|wire/Byte|ThreadWorker", frame)]


def describe_time(stacks, thread):
    tree, total = collections.Counter(), 0
    for (name, *frames), amount in stacks:
        if re.search(thread, name):
            own, total = own_frames(frames), total + amount
            for depth in range(len(own)):
                tree[tuple(own[:depth + 1])] += amount
    shown = [path for path in sorted(tree) if tree[path] >= total * float(os.environ.get("X_PART", 0.017)) and not (len(path) > 1 and tree[path] > 0.9 * tree[path[:-1]])]
    return f"{thread} {total / 1e9:.2f}: " + " ".join(f"{len(path)}{path[-1][:30]} {100 * tree[path] / total:.0f}" for path in shown)


EARLIER = []


def compare(profiles):
    """Prints the methods whose time, with that of their callees, differs most from the run before. Units are hundredths of a core."""
    cores = collections.Counter()
    for place, stacks in enumerate(profiles):
        for (name, *frames), amount in stacks:
            if place or "write" in name:
                for method in {re.sub(r".*/", "", frame) for frame in frames if re.match(r"braid/|.*(epollWait0|eventFdWrite|writeAddress|recvAddress)", frame) and "ambda" not in frame} | {"ALL"}:
                    cores[("" if place else "c:") + method] += amount / 1e7
    if EARLIER:
        before = EARLIER.pop()
        for method in sorted(cores | before, key=lambda method: -abs(cores[method] - before[method]))[:130]:
            print(f"{method[:36]} {before[method]:.0f}>{cores[method]:.0f}", end=" ")
        print()
    else:
        EARLIER.append(cores)


def describe_garbage(stacks):
    places = collections.Counter()
    for (_, *frames), amount in stacks:
        places["<".join(own_frames(frames)[:-3:-1]).replace("_[i]", "").replace("braid.", "")] += amount / 1e6
    return f"MB/s {sum(places.values()):.0f}: " + " ".join(f"{place} {amount:.0f}" for place, amount in places.most_common(14))


def run(label, *words):
    options = {"w": "tidewell-3-nodes", "t": "16+8", "all": "", "modes": "", "slice": "1", "hog": "", "pin": "", "of": r"node-\d,node-\d,live"}
    braid, rest, java, show = "./braid", [], [], set()
    for word in words:
        key, _, value = word.partition("=")
        if word[0] == "@":
            braid = word[1:] + "/braid"
        elif key in options:
            options[key] = value
        elif key == "nodes":
            rest += ["--set", word]
        elif re.match(r"-[XD]", word):
            rest.append("--node-java=" + word)
        elif word.startswith("c:"):
            java.append(word[2:])
        elif re.match(r"(cluster|tuning)\.", word):
            rest.append("--node-set=" + word)
        elif word in ("seconds", "stages", "threads", "prof", "phases", "rates"):
            show.add(word)
        else:
            rest.append(word)
    if "phases" in show:
        rest.append(f"--node-java=-Xlog:gc*=info,gc+phases=debug:file={TMP}/gc%p.txt")
    warm, measure = map(int, options["t"].split("+"))
    modes, length = options["modes"].split(";"), int(options["slice"])
    subprocess.run(["rm", "-rf", TMP])
    os.makedirs(TMP)
    log = f"-Xlog:safepoint:file={TMP}/%s.log:timemillis"
    env = dict(os.environ, X_ZERO=f"{TMP}/zero", X_ALL=options["all"], X_MODES=options["modes"], X_SLICE=options["slice"],
               BRAID_JAVA_OPTS=" ".join(java + [log % "client"]))
    bench = subprocess.Popen([braid, "bench", f"workloads/{options['w']}.json", "--set", f"warmup_s={warm}", "--set", f"measure_s={measure}",
                              "--dir", f"{TMP}/c", "--report", f"{TMP}/r.json", "--node-java=" + log % "node%p", *rest],
                             env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if options["pin"]:
        pin(bench.pid, *map(int, options["pin"].split("x")))
    zero, output = float("inf"), []
    for line in bench.stdout:
        output.append(line)
        if second := re.match(r" *(-?\d+) s ", line):
            zero = min(zero, time.time() - int(second[1]))
            if int(second[1]) >= (-13 if "prof" in show else -2):
                break
    threading.Thread(target=lambda: output.extend(bench.stdout), daemon=True).start()
    used = []
    if zero < float("inf"):
        open(f"{TMP}/zero", "w").write(str(int(zero * 1000)))
        pids, idle = processes(bench.pid), False
        if options["hog"]:
            subprocess.Popen([os.environ["X_HOG"], *options["hog"].split("/"), str(zero + measure - time.time())])
        if "prof" in show:
            nodes = sorted(pids[1:], key=lambda pid: -sum(amount for (name, _), amount in accounts([0, pid])[0].items() if name == "loop"))
            chosen = [nodes[0], nodes[len(nodes) // 2], bench.pid] if options["of"] else pids
            profiles = profile(chosen, "time", 5)
            if not options["of"]:
                compare(profiles)
            for stacks, thread in zip(profiles, options["of"].split(",")):
                print(*(describe_time(stacks, each) for each in thread.split("+") if each), sep="\n")
            if options["of"]: print(*map(describe_garbage, profile(chosen, "alloc", 2)), sep="\n")
        background = [int(path.split("/")[-1]) for place, path, name in threads(pids) if place and BACKGROUND.match(name)]
        first, before, began = accounts(pids), troubles(), time.time()
        for second in range(measure + 1):
            time.sleep(max(0, zero + second - time.time() - 0.03))
            used.append((cpu(pids[1:]), stolen(), segments()))
            if idle != ("idle" in (options["all"] + "," + modes[second // length % len(modes)]).split(",")):
                idle = not idle
                for thread in background:
                    if os.path.exists(f"/proc/{thread}"):
                        os.sched_setscheduler(thread, os.SCHED_IDLE if idle else os.SCHED_OTHER, os.sched_param(0))
        last, span, trouble = accounts(pids), time.time() - began, troubles() - before
    bench.wait()
    if not os.path.exists(f"{TMP}/r.json"):
        print(label, "".join(output)[-500:])
        return
    report = json.load(open(f"{TMP}/r.json"))
    team = next(iter(report["teams"].values()))
    wait, cores = team["wait_ms"], report["cores"]
    seconds = [each for each in team["wait_ms_by_second"] if each["count"]]
    measured = [each for each in seconds if 0 <= each["second"] < measure]
    print(f"{label} {'ok' if report['ok'] else 'FAILED'} {wait['p50']:.1f}/{wait['p99']:.1f}/{wait['max']:.0f} s99 {statistics.median(each['p99'] for each in measured):.1f}",
          f"seg {(used[-1][2] - used[0][2]) / measure / 1000:.0f}k cpu {cores['servers']:.2f}+{cores['clients']:.1f} st {(used[-1][1] - used[0][1]) / measure:.1f}",
          f"tick {report['server_counters'].get('tick_micros', {}).get('at_end', 0) / report['nodes'] / 1000:.1f} cold {team.get('warmup_wait_ms', {}).get('p99', 0):.0f}",
          "gc", pauses(f"{TMP}/node*.log", zero, zero + measure), pauses(f"{TMP}/client.log", zero, zero + measure))
    if "rates" in show:
        print(" thousands a second", *(int(re.sub(",", "", found[1])) // 1000 for line in output if (found := re.search(r"([\d,]+) writes/s", line))))
    if "phases" in show:
        print("", phases(f"{TMP}/gc*.txt"), *re.findall(r"\d+M->\d+M\(\d+M|Survivor regions: \S+", read(glob.glob(f"{TMP}/gc*.txt")[0]))[-2:])
    if "seconds" in show:
        print(" p99s", *(f"{each['p99']:.0f}" for each in seconds), "ticks", *read(f"{TMP}/zero.log").split()[-measure - 5:])
    for place, mode in enumerate(modes if len(modes) > 1 else []):
        own = [each for each in measured if each["second"] // length % len(modes) == place]
        tails = [each["p99"] for each in own]
        print(f" {mode} {statistics.median(each['p50'] for each in own):.1f}/{statistics.median(tails):.1f} ({min(tails):.1f}-{max(tails):.0f})",
              f"{statistics.median(used[each['second'] + 1][0] - used[each['second']][0] for each in own):.1f}",
              f"{statistics.median(used[each['second'] + 1][2] - used[each['second']][2] for each in own) / 1000:.0f}k",
              f"w{statistics.median(report['writes']['acknowledged_ms_by_second'][each['second']]['p99'] for each in own):.0f}")
    if "stages" in show and "trace" in report:
        print("", *(f"{name[:3]} {stage['mean']:.2f}/{stage['in_slowest']:.1f}" for name, stage in report["trace"]["stages"].items()),
              "gc", report["trace"]["wait"]["paused_in_slowest"], *(f"{name}={count}" for name, count in trouble.items()))
    elif "stages" in show:
        print("", *(f"{name[:3]} {stage.get('mean')}" for name, stage in report.get("stages_ms", {}).items()))
    if "threads" in show:
        ran, waited = collections.Counter(), collections.Counter()
        for sums, (now, then) in zip((ran, waited), zip(last, first)):
            for (name, _), amount in (now - then).items():
                sums[name] += amount / span
        loops = sorted((amount / span for (name, _), amount in (last[0] - first[0]).items() if name == "loop"), reverse=True)[:3]
        print("", *(f"{name} {amount:.2f}~{waited[name]:.2f}" for name, amount in ran.most_common(9)), "|", *(f"{each:.2f}" for each in loops))


for each in sys.argv[1:]:
    run(*each.split())
    sys.stdout.flush()
