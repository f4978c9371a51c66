"""The catalog is recovered twice, the second time from a node that has missed a change of the retention. A node that was dead meanwhile returns.

Control: there is no first recovery."""
from rig import *

c = Cluster(3, heap='256m').up(orders=1)
if not CONTROL:
    c.kill(0, 1)
    c.recover(via=2)
    c.start(0, 1).wait()
c.kill(2)
need('the new retention', lambda: c.cli('cluster', 'set', '--retention', '2d', via=0, check=False).returncode == 0)
c.kill()
c.start(2)
need('the survivor', lambda: c.status(2))
c.recover(via=2)
c.start(0)  # Alone, so that it can elect nobody.
need('its decision', lambda: c.death(0) or c.nodes[0].lines('Discarding shard -1'))
verdict('CONFLICT' in (c.death(0) or ''), c.death(0) or 'the node has given up its catalog')
