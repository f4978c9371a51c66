"""One node's disk stays full under a flood of tiny changes into 400,000 partitions, on heaps of 256 MB.

Control: the disk has room."""
from rig import *
from rig.disks import *

end = now() + 220
small_disk(2, 1500)
c = Cluster(3, heap='256m').up(orders=400_000)
Writer(c, 'orders', [0, 1]).megabytes(150, 20_000)
flood = java('TinyChanges.java', c.servers(0, 1), heap='256m')
need('the first changes', flood.lines)
if not CONTROL:
    fill(2)
ended = until(lambda: [n for n in range(3) if c.nodes[n].lines('OutOfMemoryError')], end - now(), 2)
verdict(ended, f'nodes {ended} ran out of memory, and the writer last said: {flood.lines()[-1]}')
