"""Three nodes of one core each have 576 shards, and get a tenth of Tidewell's writes for one reader of everything.

Control: they have 12."""
import re

from rig import *

c = Cluster(3, cluster_shards=12 if CONTROL else 576).up()
cores = sorted(os.sched_getaffinity(0))
for n, node in c.nodes.items():
    sh('taskset', '-apc', cores[n % len(cores)], node.pid, check=False)  # A thread may end meanwhile.
os.environ['BRAID_JAVA_OPTS'] = '-Xms256m -Xmx1g'
run = c.cli('bench', ROOT / 'workloads/tidewell-3-nodes.json', '--rate-scale', .1, '--set', 'streams=1', '--set', 'warmup_s=10', '--set', 'measure_s=10',
            '--set', 'teams=[{"name": "live", "count": 1, "workers": 1}]', '--quiet', check=False, timeout=200)
longest = re.search(r'teams live: .* max ([\d.]+) ms', run.stdout)
assert longest, run.stdout[-500:] + run.stderr[-500:]
verdict(float(longest[1]) > 1000, f'the longest wait is {longest[1]} ms')
