"""Records two-recoveries-0.4.0.tar.gz: node 1 is recovered alone and goes down, and then node 0 is, takes writes, and is joined by node 2.

Run it in an empty folder, under `unshare --net`, with PYTHONPATH=testing/known-issues and RIG_JAR naming the jar of an installed 0.4.0."""
from rig import *

c = Cluster(retention='36500d').up(orders=48)
c.put('orders', keys('first', 100))
for survivor in 1, 0:
    sleep(1)
    c.kill()
    c.start(survivor)
    need('the survivor', lambda: c.status(survivor))
    sleep(2)
    c.cli('cluster', 'recover', 'all', '--force', via=survivor)
    c.wait('available')
c.put('orders', keys('recovered', 100))
c.start(2)
need('two copies', lambda: all(len(shard['replicas']) == 2 and not shard['moving_to'] for shard in c.status(0)['shards']))
c.stop()
sh('tar', '--owner=0', '--group=0', '-czSf', SUITE / 'programs/two-recoveries-0.4.0.tar.gz', 'disk0', 'disk1', 'disk2')
