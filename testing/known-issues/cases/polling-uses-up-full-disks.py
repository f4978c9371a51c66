"""Writes fill three small disks. Readers go on polling with wait=0s.

Control: they do not."""
from rig import *
from rig.disks import small_disk

for n in range(3):
    small_disk(n, 230)
c = Cluster(cluster_shards=48).up(t=1024)
writer = Writer(c, 't', [0, 1, 2])
need('full disks', lambda: not writer.write(100, 2000, 6) and writer.error == 'DISK_FULL', 150, 0)
cursor = c.cursor('t')
fails = lambda n: code(c.call(f'/v1/tables/t/changes?wait=0s&from={cursor}', via=n, timeout=14)[1])
if not CONTROL:
    together(lambda n: until(lambda: fails(n), 80, 0), range(3))
errors = together(fails, range(3))
verdict(all(errors), f'reads through the three nodes end with {errors}')
