"""A bit of the journal flips beneath btrfs, which then fails reads of that page, as ZFS or a bad sector does.

Control: it flips beneath ext4, which hands over the wrong byte."""
from rig import *
from rig import disks

disks.device(2, 400, 'ext4' if CONTROL else 'btrfs')
c = Cluster().up(orders=120)
Writer(c, 'orders', [0, 1]).megabytes(30)
sleep(2)
c.stop(2)
disks.rot(2, next(path for path in c.files(2, 'journal-') if Path(path).read_bytes().startswith(b'BRJL')), 100_000)
for start in range(3):
    c.start(2)
    need('node 2 to be ready or to end', lambda: c.death(2) or c.call('/ready', via=2)[0] == 200)
    if not c.death(2):
        verdict(False, 'the node was rebuilt')
assert (cause := c.nodes[2].lines('Input/output error')), c.death(2)
verdict(True, f'the node ended at each of three starts: {cause[0]}')
