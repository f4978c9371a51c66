"""One of three disks is full, and its replicas fall behind. Another node is then stopped.

Control: the disk has room."""
from rig import *
from rig import disks

disks.small_disk(2, 600)
c = Cluster(3, heap='256m').up(orders=48, live=12)
c.put('live', keys('early', 24))
if not CONTROL:
    disks.fill(2)
Writer(c, 'orders', [0]).megabytes(100, 20_000)
c.put('live', keys('late', 24))
c.stop(1)
read = lambda: c.call('/v1/feeds/live/changes?from=earliest&until_now=true', via=0, timeout=15)[1]
verdict(not until(lambda: not code(read()), 20), 'a read of the 48 acknowledged changes was tried for 20 s')
