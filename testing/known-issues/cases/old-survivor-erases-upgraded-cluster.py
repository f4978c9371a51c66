"""Under 0.4.0, node 1 was recovered alone and went down, and then node 0 was. Nodes 0 and 2 are upgraded, and take writes.
Node 1 returns, and is started again if it stops. The disks are from programs/record-two-recoveries.py.

Control: node 1 returns with an empty disk."""
from rig import *

sh('tar', '-xzf', SUITE / 'programs/two-recoveries-0.4.0.tar.gz')
c = Cluster(retention='36500d').start(0, 2).wait('available')
c.put('orders', keys('upgraded', 100))
assert len(c.read_all('orders')) == 300
if CONTROL:
    c.wipe(1)
c.start(1)
if until(lambda: c.death(1), 10):
    c.start(1)
discarded = until(lambda: all(c.nodes[n].lines('Discarding shard') for n in (0, 2)), 30)
verdict(discarded, f'nodes 0 and 2 {"discarded" if discarded else "kept"} the replicas that have the writes since the second recovery')
