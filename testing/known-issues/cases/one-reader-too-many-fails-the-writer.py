"""One Java client writes, and follows a small table. It then opens four readers of 4,096 streams, which is over a connection's limit.

Control: it opens three."""
from rig import *

c = Cluster(1, heap='1g').up(small=100)
c.table('wide', 40_000, streams=4096)
outcomes = java('Shared.java', c.servers(), 3 if CONTROL else 4).result(150)[-1]
verdict('FAILED' in outcomes, outcomes)
