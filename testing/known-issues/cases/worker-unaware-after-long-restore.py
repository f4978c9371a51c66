"""A worker has processed changes that a restore gives up. It keeps running, and the restore outlasts its session.

Control: the restore takes a few seconds."""
from rig import *

c = Cluster(1).up(orders=48)
c.put('orders', keys('kept', 100))
worker = Program('worker', *c.command('tail', 'orders', '--group', 'billing', '--join', '--from', 'earliest'))
need('the first changes', lambda: len(worker.lines('kept')) >= 100)
sleep(6)  # It commits.
c.back_up()
c.put('orders', keys('lost', 100))
need('the changes that will be lost', lambda: len(worker.lines('lost')) >= 100)
sleep(7)
c.kill()
sleep(0 if CONTROL else 15)
c.restore()
c.cli('cluster', 'recover', '--restored', '--force')
c.put('orders', keys('new', 100))
need('the worker to go on or end', lambda: not worker.alive() or worker.lines('new'))
verdict(worker.lines('new'), f'after 100 lost changes, the worker {"went on with new ones" if worker.lines("new") else worker.lines()[-1]}')
