#!/usr/bin/env python3
"""Offers a small cluster more than it can save, with the ./braid of the present folder, and prints what it saves in each second.

Each node gets a share of a core once its code is compiled, so that a few cores stand for a cluster whose leaders are full. That needs root, for cgroups.
The load is open: what is not saved in its time stays due, so the writers keep the cluster full until they have caught up.
"""
import argparse
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument('steps', nargs='*', metavar='RATE:SECONDS', default=['100000:6', '300000:6', '800000:8', '40000:26'])
parser.add_argument('--nodes', type=int, default=12)
parser.add_argument('--writers', type=int, default=64)
parser.add_argument('--share', type=float, default=0.3, help='of a core for each node')
parser.add_argument('--slow', type=int, nargs='*', default=[], help='nodes that get a third of that from the second step until the last')
parser.add_argument('--keep', help='a file for the output of the bench')
options, for_bench = parser.parse_known_args()

WARMUP_S, WARMUP_RATE, PERIOD_MICROS = 22, 200_000, 20_000
LINE = re.compile(r'\s*(-?\d+) s +([\d,]+) writes/s.* max +([\d.]+) ms')
V2 = Path('/sys/fs/cgroup/cgroup.controllers').exists()
steps = [tuple(map(int, step.split(':'))) for step in options.steps]
groups = [Path('/sys/fs/cgroup' if V2 else '/sys/fs/cgroup/cpu', f'braid-overload-{os.getpid()}-{node}') for node in range(options.nodes)]
cores = sorted(os.sched_getaffinity(0))
rows = {}


def workload():
    tidewell = json.loads(Path('workloads/tidewell.json').read_text())
    loads, second = [], -WARMUP_S
    for rate, seconds in [(WARMUP_RATE, WARMUP_S - 5), (steps[0][0], 5)] + steps:
        loads += [{**load, 'rate': load['rate'] * rate / 150_000, 'from_s': second, 'to_s': second + seconds} for load in tidewell['loads']]
        second += seconds
    return {**tidewell, 'nodes': options.nodes, 'streams': options.nodes * 2 // 3, 'writers': options.writers, 'flood': True,
            'warmup_s': WARMUP_S, 'measure_s': second, 'loads': loads, 'teams': [{'name': 'live', 'count': 1, 'workers': 4}]}


def limit(node, share):
    quota = round(share * PERIOD_MICROS)
    if V2:
        (groups[node] / 'cpu.max').write_text(f'{quota or "max"} {PERIOD_MICROS}')
    else:
        (groups[node] / 'cpu.cfs_period_us').write_text(str(PERIOD_MICROS))
        (groups[node] / 'cpu.cfs_quota_us').write_text(str(quota or -1))


def until(second):
    while bench.poll() is None and max(rows, default=-WARMUP_S) < second:
        time.sleep(0.05)


def read(log):
    for line in bench.stdout:
        log.write(line)
        if found := LINE.match(line):
            rows[int(found[1])] = int(found[2].replace(',', '')), float(found[3])


def ration():
    until(-4)
    children = subprocess.run(['ps', '-ww', '-o', 'pid=,args=', '--ppid', str(bench.pid)], capture_output=True, text=True)
    for pid, node in re.findall(r'^ *(\d+) .*/node(\d+)', children.stdout, re.M):
        (groups[int(node)] / 'cgroup.procs').write_text(pid)
        # Spread over several cores, a small share is partly stranded on those that are not in use.
        subprocess.run(['taskset', '--all-tasks', '--pid', '--cpu-list', str(cores[int(node) % len(cores)]), pid], capture_output=True)
    ends = [sum(seconds for _, seconds in steps[:count]) for count in range(len(steps) + 1)]
    for second, share, of_slow in (-4, 1.5, 1.5), (-1, 1, 1), (ends[1], 1, 1 / 3), (ends[-2], 1, 1), (ends[-1], 0, 0):
        until(second)
        for node in range(options.nodes):
            limit(node, options.share * (of_slow if node in options.slow else share))


with tempfile.TemporaryDirectory() as folder, open(options.keep or f'{folder}/output', 'w', buffering=1) as output:
    Path(folder, 'workload.json').write_text(json.dumps(workload()))
    for group in groups:
        group.mkdir()
    bench = subprocess.Popen(
        ['./braid', 'bench', f'{folder}/workload.json', '--report', f'{folder}/report', '--node-java', '-XX:ActiveProcessorCount=1', *for_bench],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        threading.Thread(target=read, args=[output], daemon=True).start()
        ration()
        bench.wait()
    finally:
        bench.terminate()
        bench.wait()
        for group in groups:
            group.rmdir()
    report = json.loads(Path(folder, 'report').read_text()) if Path(folder, 'report').exists() else {}

first = 1
for rate, seconds in steps:
    own = [rows.get(second, (0, 0)) for second in range(first, first + seconds)]
    print(f'{rate // 1000} thousand offered; saved:', *(saved // 1000 for saved, _ in own), '; longest wait, s:', *(f'{wait / 1000:.1f}' for _, wait in own))
    first += seconds
counters = report.get('server_counters', {})
print('ok' if report.get('ok') else 'FAILED', report.get('cores'), 'generator: gc', report.get('generators', {}).get('gc_ms'), 'ms;',
      *(f'{name} {counters[name + "_total"]["measured_rise"]}' for name in ['elections', 'slow_spells', 'wrong_doubts', 'jams', 'gateway_batches'] if counters))
raise SystemExit(0 if report.get('ok') else 1)
