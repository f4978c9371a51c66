"""After a restore, a consumer resumes at an offset of the lost history.

Control: the operator announces the restore first."""
from rig import *
from rig import kafka

c = Cluster().up(orders=1)
c.put('orders', keys('kept', 10))
c.back_up()
c.put('orders', keys('lost', 20))
c.restore()
if CONTROL:
    c.cli('cluster', 'recover', '--restored', '--force')
c.put('orders', keys('new', 50))
got, error = kafka.fetch(c, 'orders', 30)
verdict(not error and len(got) < 50, f'a consumer at offset 30 got {len(got)} of 50 new records, and the error {error}')
