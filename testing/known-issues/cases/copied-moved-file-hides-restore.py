"""A backup has the file `moved`, and is put back by a tool that keeps no times. A consumer resumes at an offset of the lost history.

Control: the tool keeps them."""
from rig import *
from rig import kafka

c = Cluster(1).up(orders=1)
c.put('orders', keys('kept', 10))
c.stop()
sh('touch', f'{c.data(0)}/moved')
sh('cp', '-a', '--sparse=always', c.data(0), 'backup')
c.up()
c.put('orders', keys('lost', 20))
c.stop()
c.wipe(0)
sh('cp', '-a' if CONTROL else '-r', '--sparse=always', 'backup', c.data(0))
c.up()
c.put('orders', keys('new', 50))
got, error = kafka.fetch(c, 'orders', 30)
verdict(not error and len(got) < 50, f'a consumer at offset 30 got {len(got)} of 50 new records, and the error {error}')
