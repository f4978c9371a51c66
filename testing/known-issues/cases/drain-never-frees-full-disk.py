"""A node's disk fills with history, and the node is drained, as status advises.

Control: the disk is large enough."""
from rig import *
from rig import disks

disks.small_disk(2, 500 if CONTROL else 150)
c = Cluster().up(orders=120)
Writer(c, 'orders', [0, 1]).megabytes(190)
assert CONTROL or until(lambda: disks.is_full(2), 10), 'the disk did not fill'
c.start(3)
need('node 3', lambda: len(c.status().get('nodes', [])) == 4)
c.cli('node', 'drain', 2)
until(lambda: not c.files(2, 'history.'), 30)
verdict(left := len(c.files(2, 'history.')), f'30 s after its drain, the node has {left} history files')
