"""All three founders start on empty disks while the cluster's other nodes are down.

Control: the others are up."""
from rig import *

c = Cluster(4).up(orders=48)
cluster = c.status()['cluster']
c.stop(0, 1, 2, *[] if CONTROL else [3])
c.wipe(0, 1, 2)
c.start(0, 1, 2, **{'cluster.size': 3})
other = until(lambda: (status := c.status(0)).get('available') and status['cluster'] != cluster, 30)
verdict(other, 'the founders ' + ('serve as another cluster' if other else 'founded no other cluster'))
