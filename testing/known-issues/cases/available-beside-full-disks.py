"""Two of three disks are full, so no shard takes a write. Status should not call the cluster available.

Control: one is full."""
from rig import *
from rig import disks

full = [2] if CONTROL else [1, 2]
for node in full:
    disks.small_disk(node, 150)
c = Cluster().up(orders=48)
c.put('orders', keys('a', 100))
for node in full:
    disks.fill(node)
need('full disks', lambda: sum(node['disk_full'] for node in c.status(0).get('nodes', [])) == len(full))
sleep(3)
answers = {code(c.call('/v1/tables/orders/changes', changes([key]), 0)[1]) for key in keys('b', 40)}
available = need('the status', lambda: c.status(0))['available']
verdict(available and answers == {'DISK_FULL'}, f'40 writes got the errors {answers}, and "available" is {available}')
