"""One disk is full, and a leader is killed and started again.

Control: the disk has room."""
from rig import *
from rig import disks

disks.small_disk(2, 200)
c = Cluster().up(orders=120)
writer = Writer(c, 'orders', [0, 1])
writer.megabytes(2)
if not CONTROL:
    disks.fill(2)
writer.megabytes(40)
sleep(3)
writer.megabytes(1)
leader = next(shard['leader'] for shard in c.status(0)['shards'] if shard['shard'] >= 0 and shard['leader'] in (0, 1))
c.kill(leader)
c.start(leader)
need('the node', lambda: c.status(leader))
saved = writer.write(500, 20, 30)
assert {0, 1} <= set(c.running())
verdict(not saved, 'after the restart, with two sound nodes up, ' + ('writes go on' if saved else f'no write was saved in 30 s: {writer.error}'))
