"""With data.snapshots, one of two sets of nodes restarts, and the operator announces a restore, as the status says.

Control: all six nodes restart."""
from rig import *
from rig import kafka

c = Cluster(6, heap='384m', data_snapshots='true').up().in_threes()
c.table('orders', streams=12)
c.put('orders', keys('old', 240))
offsets = lambda: {(record.key(), record.offset()) for record in kafka.records(c, 'orders')}
before = offsets()
sleep(2)
c.put('orders', keys('unread', 240))
restarted = range(0 if CONTROL else 3, 6)
c.kill(*restarted)
c.start(*restarted)
need('held shards', lambda: all(map(c.status, restarted)) and 'held' in str(c.status(0).get('problems')))
sleep(3)
c.cli('cluster', 'recover', '--restored', '--force')
c.wait('available')
moved = len(before - offsets())
verdict(moved > 0, f'{moved} of 240 old records have other offsets')
