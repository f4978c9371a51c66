"""A node dies, and another crashes and restarts at once.

Control: it restarts 12 s later."""
from rig import *

c = Cluster().up(orders=48)
c.put('orders', keys('k', 100))
c.kill(2)
sleep(12 if CONTROL else 0)
c.kill(1)
c.start(1)
need('node 1', lambda: c.status(1))
back = until(lambda: c.status(0).get('available'), 30)
verdict(not back, f'with two sound nodes running, the cluster is {"available" if back else "unavailable for 30 s"}')
