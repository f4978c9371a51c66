"""A single node has a retention of 10 s. A second joins, and stops before it has got a replica.

Control: the second is removed."""
from rig import *

c = Cluster(1, cluster_shards=2, retention='10s', replace_after='5s').up(t=8)
c.start(1)
need('its joining', lambda: c.nodes[1].lines('has joined'), pause=.01)
c.stop(1)
if CONTROL:
    c.cli('node', 'remove', 1)
c.put('t', keys('k', 50))
expired = until(lambda: c.read('t') == ([], None), 50, 1)
verdict(not expired, f'after five times the retention, {len(c.read("t")[0])} of 50 changes are left')
