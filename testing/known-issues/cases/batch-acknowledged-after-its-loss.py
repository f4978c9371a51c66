"""An HTTP batch spans two shards. One saves its part, loses two disks and is recovered. Then the other, which had stalled, saves its part.

Control: the survivor has the first part."""
from rig import *

c = Cluster(9, heap='300m', apart=True, cluster_shards=3).up(orders=48).in_threes()
c.put('orders', keys('early', 100), via=0)
if not CONTROL:
    c.cut(3)
    c.put('orders', keys('without3-', 100), via=0)
c.cut(6)
c.cut(7, 8)
answers = []
background(lambda: answers.append(c.call('/v1/tables/orders/changes', changes(keys('late', 100)), 0)))
sleep(.5)
c.kill(4, 5)
if not CONTROL:
    c.heal(3)
c.recover(1, via=0)
early = list(answers)
c.heal(6)
c.heal(7)
[(status, answer)] = need('the answer', lambda: answers)
c.wait('available', via=0)
kept = sum(change['key'].startswith('late') for change in c.read_all('orders'))
verdict(status == 200 and not early and kept < 100, f'the batch got {status} {code(answer)} {"before" if early else "after"} the recovery, and {kept} of 100 changes can be read')
