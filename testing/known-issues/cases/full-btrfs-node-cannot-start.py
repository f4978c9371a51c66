"""A node whose btrfs is full is restarted.

Control: ext4."""
from rig import *
from rig import disks

disks.device(2, 300, 'ext4' if CONTROL else 'btrfs')
c = Cluster().up(orders=120)
writer = Writer(c, 'orders', [0, 1])
need('the disk to fill', lambda: writer.megabytes(10) or any(node['disk_full'] for node in c.status(0).get('nodes', [])), 150)
writer.megabytes(30)
c.stop(2)
for start in range(3):
    c.start(2)
    need('node 2 to serve or to end', lambda: c.death(2) or c.call('/health', via=2)[0] == 200)
    if not until(lambda: c.death(2), 3):
        verdict(False, 'the full node started again')
assert (cause := c.nodes[2].lines('FullException')), c.death(2)
verdict(True, f'the node ended at each of three starts: {cause[0]}')
