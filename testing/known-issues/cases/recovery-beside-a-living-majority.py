"""A recovery is forced on one node while the two others are only cut off from it and from the operator, and go on acknowledging writes.

Control: no recovery is forced."""
from rig import *

c = Cluster(apart=True).up(orders=48)
c.put('orders', keys('early', 100))
c.cut(2)
need('node 2 to notice the cut', lambda: c.status(2).get('available') is False)
if not CONTROL:
    c.recover(via=2, inside=True)
c.put('orders', keys('late', 100), via=0)
c.heal(2)
sleep(10)
c.wait('available', via=2)
kept = sum(change['key'].startswith('late') for change in c.read_all('orders', via=2))
verdict(kept < 100, f'{kept} of 100 writes that the majority acknowledged after the recovery can be read')
