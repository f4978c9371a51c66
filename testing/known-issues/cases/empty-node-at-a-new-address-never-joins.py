"""All three nodes stop. One comes back with an empty disk and another address, which all files list.

Control: it keeps its address."""
from rig import *

c = Cluster().up(orders=48)
c.put('orders', keys('k', 100))
c.stop()
c.wipe(2)
if not CONTROL:
    c.port = lambda n: [7400, 7403, 7421][n]
c.start(0, 1)
need('a status', lambda: c.status(0) and c.status(1))
c.start(2)
need('its start', lambda: c.nodes[2].lines('has started'))
resumed = until(lambda: c.status().get('available'), 40)
verdict(not resumed, f'nodes {c.running()} run, and the cluster is available: {resumed}')
