"""A value expires, and is in no file. The retention is raised again, and a node is added.

Control: the old nodes restart first, which empties their memory."""
from rig import *
from rig.disks import files_with

SECRET = 'card-4111-1111'
c = Cluster(heap='256m').up(t=64)
for key in keys('k', 40):
    c.must('/v1/tables/t/changes', {'key': key, 'value': SECRET})
assert files_with(SECRET)
c.cli('cluster', 'set', '--retention', '10s', '--force')
need('the erasure', lambda: not files_with(SECRET) and not c.files(0, 'history.'), pause=1)
c.cli('cluster', 'set', '--retention', '1d', '--force')
if CONTROL:
    c.stop()
    c.up()
c.start(3)
need('a new replica', lambda: (status := c.status(0)).get('healthy') and any(3 in shard['replicas'] for shard in status['shards']))
sleep(20)
verdict(bool(files_with(SECRET)), f'the erased value is in {files_with(SECRET)}')
