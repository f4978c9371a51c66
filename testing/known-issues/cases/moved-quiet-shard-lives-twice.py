"""With a retention of 60 s, some changes are written. Three nodes are added 35 s later.

Control: none is added."""
from rig import *

c = Cluster(heap='256m', cluster_shards=4, retention='60s').up(t=64)
c.put('t', keys('k', 200))
sleep(35)
if not CONTROL:
    c.start(3, 4, 5)
sleep(50)
left = c.read_all('t')
verdict(bool(left), f'{len(left)} of 200 changes are read at the age of 85 s')
