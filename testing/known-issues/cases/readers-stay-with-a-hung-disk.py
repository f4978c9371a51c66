"""The reads of one node's disk hang. A reader then starts at earliest through each sound node.

Control: the whole disk hangs, which is noticed."""
from rig import *
from rig.disks import faulty_disk

c = Cluster(cluster_shards=3)
set_fault = faulty_disk(c, 0)
writer = Writer(c.up(t=1024), 't', [1, 2])
writer.megabytes(12)
sleep(2)
set_fault('rws -1' if CONTROL else 'r -1')
background(until, lambda: writer.write(20, 100) and False, 200)
sleep(10)
finished = []
for n in 1, 2:
    background(lambda via: c.read('t', via=via)[1] or finished.append(via), n)
until(lambda: len(finished) == 2, 30)
verdict(len(finished) < 2, f'in 30 s the reads through nodes {finished} finished')
