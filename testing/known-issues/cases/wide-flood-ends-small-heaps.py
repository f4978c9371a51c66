"""A flood of tiny changes goes into 400,000 partitions, on heaps of 256 MB.

Control: the heaps have 1 GB."""
from rig import *

end = now() + 220
c = Cluster(3, heap='1g' if CONTROL else '256m').up(orders=400_000)
Writer(c, 'orders', [0, 1]).megabytes(150, 20_000)
flood = java('TinyChanges.java', c.servers(0, 1), heap='256m')
need('the first changes', flood.lines)
ended = until(lambda: [n for n in range(3) if c.nodes[n].lines('OutOfMemoryError')], end - now(), 2)
verdict(ended, f'nodes {ended} ran out of memory, and the writer last said: {flood.lines()[-1]}')
