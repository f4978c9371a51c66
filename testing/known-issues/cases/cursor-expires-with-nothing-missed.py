"""Retention removes a change of another prefix. The cursor of a prefix feed has missed nothing.

Control: the change is kept."""
from rig import *

c = Cluster(1, retention='1d' if CONTROL else '5s').up()
c.table('stock', 1, partition_by='prefix:/')
c.must('/v1/feeds', {'name': 'mine', 'tables': ['stock'], 'prefixes': ['mine/']})
cursor = c.cursor('mine')
c.put('stock', ['theirs/1'])
error = until(lambda: c.read('mine', cursor)[1], 25)
assert error in (None, 'CURSOR_EXPIRED'), error
verdict(error, f'the cursor, which has missed nothing, gets the error {error}')
