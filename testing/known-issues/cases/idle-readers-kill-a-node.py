"""Thirty teams of idle HTTP readers follow a feed that has been resized 300 times.

Control: no resizes."""
import contextlib
from rig import *

STREAMS = 64
c = Cluster(1).up()
c.table('orders', 40_000, streams=STREAMS)
for i in range(0 if CONTROL else 150):
    for streams in 40 + i % 20, STREAMS:
        c.must('/v1/feeds/orders/resize', {'streams': streams})
cursors, readers = [c.cursor('orders', f'&stream={stream}') for stream in range(STREAMS)], []
with contextlib.suppress(OSError):
    for team in range(30):
        for cursor in cursors:
            readers.append(c.socket())
            readers[-1].sendall(f'GET /v1/feeds/orders/changes?format=lines&from={cursor} HTTP/1.1\r\n\r\n'.encode())
        for reader in readers[-STREAMS:]:
            reader.recv(1000)
death = until(lambda: c.death(0), 5)
assert 'OutOfMemoryError' in death if death else len(readers) == 30 * STREAMS, death
verdict(death, f'with {len(readers)} idle readers and a heap of 512 MB: {death or "the node lives"}')
