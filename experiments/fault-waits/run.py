#!/usr/bin/env python3
"""Runs a workload of workloads/faults with the ./braid of the present folder, and prints the longest wait of each second.
Where the writers' longest wait is much shorter, it follows in brackets.

    run.py NAME CORES [OPTIONS OF braid bench]

With CORES above 0, each node gets so many cores to itself, as on a small server, and the clients get the rest.
"""
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def pin(pid, cores):
    for thread in Path(f'/proc/{pid}/task').iterdir():
        os.sched_setaffinity(int(thread.name), cores)


def pin_nodes(bench, each):
    children = subprocess.run(['ps', '-ww', '-o', 'pid=,args=', '--ppid', str(bench)], capture_output=True, text=True)
    for pid, node in re.findall(r'^ *(\d+) .*/node(\d+)', children.stdout, re.M):
        pin(pid, range(int(node) * each, (int(node) + 1) * each))


workload = Path(__file__).resolve().parents[2] / 'workloads/faults' / (sys.argv[1] + '.json')
each = int(sys.argv[2])
nodes = json.loads(workload.read_text())['nodes']
with tempfile.TemporaryDirectory() as folder, open(f'{folder}/output', 'w+') as output:
    sizing = ['--node-java', '-XX:ActiveProcessorCount=2'] if each else []
    bench = subprocess.Popen(
        ['./braid', 'bench', workload, '--report', f'{folder}/report', *sizing, *sys.argv[3:]],
        stdout=output, stderr=output)
    while bench.poll() is None:
        time.sleep(0.5)
        try:
            if each:
                pin(bench.pid, range(nodes * each, os.cpu_count()))
                pin_nodes(bench.pid, each)
        except (FileNotFoundError, ProcessLookupError):
            pass  # A process or a thread has just ended.
    rates = re.findall(r' s +([\d,]+) writes/s', Path(output.name).read_text())
    if bench.returncode:
        print(Path(output.name).read_text()[-600:])
    report = json.loads(Path(f'{folder}/report').read_text())

team = report['teams']['live']
counters = report['server_counters']
print(sys.argv[1], 'ok' if report['ok'] else 'FAILED', 'wait', team['wait_ms'], 'cores', report['cores'])
print(*(f'{name} {counters[name + "_total"]["measured_rise"]}' for name in ['elections', 'slow_spells', 'wrong_doubts']))
print('generator: gc', report['generators']['gc_ms'], 'ms, late by', report['generators']['lateness_ms']['max'], 'ms')
print('thousand writes a second:', *(round(int(rate.replace(',', '')) / 1000) for rate in rates[-len(team['wait_ms_by_second']):]))
for second, writes in zip(team['wait_ms_by_second'], report['writes']['acknowledged_ms_by_second']):
    for event in report['events']:
        if int(event['at_s']) == second['second']:
            print(f'\n{event["do"]} {event.get("nodes", [])[:4]}:', end=' ')
    read, saved = round(second['max'] or 0), round(writes['max'] or 0)
    print(f'{read}({saved})' if read > saved + 150 else read, end=' ')
print()
