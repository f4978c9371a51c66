"""A program keeps its own offset in a feed. The feed is dropped, and another over other data takes its name.

Control: the feed stays, and gets as many new records."""
from rig import *
from rig import kafka

c = Cluster(1).up(orders=1, stock=1)
c.put('orders', keys('order', 10))
c.put('stock', keys('stock', 30))
c.cli('feed', 'create', 'changes', '--tables', 'orders', '--streams', 1)
offset = need('10 records', lambda: kafka.records(c, 'changes')[9:])[0].offset() + 1
if CONTROL:
    c.put('orders', keys('more', 30))
else:
    c.cli('feed', 'drop', 'changes')
    c.cli('feed', 'create', 'changes', '--tables', 'stock', '--streams', 1)
sleep(2)
got, error = kafka.fetch(c, 'changes', offset)
verdict(not error and len(got) < 30, f'from offset {offset} the program got {len(got)} of 30 records that are new to it, and the error {error}')
