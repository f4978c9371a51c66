"""A group's worker runs through a restore, and saves a checkpoint of the lost history. A new worker should go on from the backup.

Control: the worker is killed before the restore."""
from rig import *

c = Cluster().up(orders=48)
worker = lambda: Program('worker', *c.command('tail', 'orders', '--group', 'billing', '--join', '--from', 'earliest'))
c.put('orders', keys('kept', 100))
first = worker()
need('the first changes', lambda: len(first.lines('kept')) >= 100)
sleep(7)  # It commits.
c.back_up()
c.put('orders', keys('lost', 100))
need('the changes that will be lost', lambda: len(first.lines('lost')) >= 100)
if CONTROL:
    first.kill()
c.restore()
until(lambda: not first.alive(), 30)
first.kill()
c.put('orders', keys('new', 100))
second = worker()
need('the new worker', lambda: second.lines('CURSOR_UNSAFE') or len(second.lines('new')) >= 100)
verdict(error := second.lines('CURSOR_UNSAFE'), f'a new worker: {error or "reads on"}')
