"""An idle stream gives away four empty partitions, and a catalog of over 1 MiB drops those layouts. Its cursor has missed nothing.

Control: the retention is long, so the layouts are kept."""
from rig import *

c = Cluster(1, retention='1d' if CONTROL else '5s').up()
c.table('stock', 1, partition_by='prefix:/')
for n in range(2):
    c.must('/v1/feeds', {'name': f'wide{n}', 'tables': ['stock'], 'streams': 1, 'prefixes': [f'{i}/' + 'x' * 1000 for i in range(600)]})
c.table('idle', 120, streams=4)
names = keys('k', 200)
last = max(zip(c.put('idle', names), names), key=lambda saved: saved[0]['partition'])[1]  # It is in stream 3.
cursor = c.cursor('idle', '&stream=0')
for partition in range(4):
    c.cli('feed', 'move', 'idle', '--partitions', partition, '--to', 1)
c.put('idle', [last])
error = until(lambda: c.read('idle', cursor)[1], 25)
assert error in (None, 'CURSOR_EXPIRED'), error
verdict(error, f'the cursor, which has missed nothing, gets the error {error}')
