"""A prefix feed's group resumes at a change that was saved together with another prefix's. Its partition then moves.

Control: the two were saved apart."""
from rig import *

c = Cluster(1).up()
c.table('stock', 1024, partition_by='prefix:/')
c.must('/v1/feeds', {'name': 'mine', 'tables': ['stock'], 'streams': 2, 'prefixes': ['wh7/stock']})
c.cli('tail', 'mine', '--group', 'billing', '--join', '--from', 'earliest', '--until-now')
for request in [['wh7/stock1'], ['wh7/staff1']] if CONTROL else [['wh7/stock1', 'wh7/staff1']]:
    c.put('stock', request)
first = json.loads(c.cli('tail', 'mine', '--group', 'billing', '--until-now', '--json').stdout)
c.cli('group', 'seek', 'billing', '--to', first['cursor'], '--force')
c.must('/v1/feeds/mine/move', {'from': first['stream'], 'to': 1 - first['stream'], 'percent': 100})
c.put('stock', ['wh7/stock2'])
worker = java('EachChange.java', c.servers())
need('the worker', lambda: worker.lines('joined'))
got = until(lambda: worker.lines('wh7/stock2'), 20)
assert worker.alive(), worker.lines()
verdict(not got, f'the worker {"got" if got else "waited 20 s in vain for"} the change after the hand-off')
