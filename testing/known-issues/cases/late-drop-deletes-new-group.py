"""While one node of three is paused, groups are dropped and made anew. Then the node goes on, with its copies of the drops.

Control: the drops come just before the pause."""
from rig import *

c = Cluster().up(orders=64)
groups = keys('export-', 8)
make = lambda: [c.must(f'/v1/feeds/orders/changes?group={group}&from=latest&wait=0s', via=0) for group in groups]
drop = lambda: [sh(BRAID, 'group', 'drop', group, '--force', '--server', c.servers(0, 2)) for group in groups]
left = lambda: len(c.must('/v1/groups', via=0)['groups'])
make()
if CONTROL:
    drop()
c.pause(2)
sleep(2)
if not CONTROL:
    drop()
make()
assert left() == 8
c.resume(2)
sleep(6)
verdict((count := left()) < 8, f'{count} of 8 new groups were left when the node went on')
