"""A node is paused as a shorter retention reaches it. The change succeeds through another node, and is later undone. Then the node goes on.

Control: the pause begins just after the change."""
import subprocess
from rig import *

c = Cluster().up(orders=48)
leader = next(shard['leader'] for shard in c.status()['shards'] if shard['shard'] < 0)
others = [n for n in range(3) if n != leader]
retention = lambda: c.must('/v1/status', via=leader)['settings']['retention_millis']
day = retention()
shorten = java('Shorten.java', c.servers(*others), stdin=subprocess.PIPE)
need('the preview', lambda: shorten.lines('previewed'))
peers = [line.split()[4] for line in sh('ss', '-Htnp').stdout.splitlines() if f'pid={shorten.pid},' in line]
node = next(n for n in others if any(peer.endswith(f':{c.port(n)}') for peer in peers))
if not CONTROL:
    c.pause(node)
shorten.stdin.close()
shorten.result(60)
c.pause(node)
c.cli('cluster', 'set', '--retention', '1d', via=leader)
c.put('orders', keys('k', 1000), via=leader)
sleep(8)
assert retention() == day
c.resume(node)
until(lambda: len(c.read('orders', via=leader)[0]) < 1000, 20)
verdict(retention() != day, f'after the node went on the retention is {retention()} ms, and {len(c.read("orders", via=leader)[0])} of 1,000 changes are left')
