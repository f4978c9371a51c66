"""The node is paused for 25 s, and put has a timeout of 90 s.

Control: a pause of 5 s."""
from rig import *

c = Cluster(1).up(orders=64)
c.pause(0)
put = Program('put', *c.command('put', 'orders', 'order-17', 'placed', '--timeout', '90s'))
until(lambda: not put.alive(), 5 if CONTROL else 25)
c.resume(0)
verdict(put.wait(100), f'with a timeout of 90 s, put exited with {put.returncode}: {put.lines()}')
