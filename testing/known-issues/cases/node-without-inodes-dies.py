"""One node's file system runs out of inodes, with plenty of bytes free, while writes go on. Its heap is the default on a host of 2 GB.

Control: it has inodes."""
import contextlib
from rig import *
from rig import disks

disks.small_disk(2, 2000, 'nr_inodes=200')
c = Cluster().up(orders=120)
writer = Writer(c, 'orders', [0, 1])
with contextlib.suppress(OSError):
    for n in range(0 if CONTROL else 200):
        Path(f'disk2/other{n}').touch()
for megabytes in range(0, 900, 4):
    assert writer.write(200, 20_000), writer.error
    if death := c.death(2):
        assert 'OutOfMemoryError' in death, death
        verdict(True, f'node 2 ended after {megabytes} MB of writes: {death}')
verdict(False, 'node 2 lived through 900 MB of writes')
