"""A forced recovery loses none of a numbered HTTP writer's changes. It then sends its next request.

Control: the two other nodes come back instead."""
from rig import *

c = Cluster().up(orders=48)
writer = Writer(c, 'orders', [2])
assert writer.write(100, 20)
sleep(3)
c.kill(0, 1)
c.start(0, 1) if CONTROL else c.recover()
c.wait('available', via=2)
assert len(c.read_all('orders', via=2)) == 100
saved = writer.write(100, 20, 10)
verdict(not saved and writer.error == 'WRITER_FORGOTTEN', f'all its changes are kept, and its next request gets the error {writer.error}')
