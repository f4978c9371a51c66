"""A backup from before a forced recovery is restored, and the restore is announced. A consumer resumes at an offset of the lost history.

Control: no forced recovery."""
from rig import *
from rig import kafka

c = Cluster().up(orders=1)
c.put('orders', keys('kept', 10))
c.back_up()
if not CONTROL:
    c.kill(0, 1)
    c.wipe(0, 1)
    c.recover()
    c.start(0, 1).wait()
c.put('orders', keys('lost', 20))
offset = need('30 records', lambda: kafka.records(c, 'orders')[29:])[0].offset() + 1
c.restore()
c.cli('cluster', 'recover', '--restored', '--force')
c.put('orders', keys('new', 50))
got, error = kafka.fetch(c, 'orders', offset)
verdict(not error and len(got) < 50, f'a consumer at offset {offset} got {len(got)} of 50 new records, and the error {error}')
