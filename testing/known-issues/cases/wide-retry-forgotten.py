"""A numbered HTTP writer repeats a request over 1,000 partitions, after 20 other writers have each touched about 80,000 of that shard, and its changes have expired.

Control: two others have."""
from rig import *

c = Cluster(1, heap='1g', cluster_shards=1, retention='5s').up(orders=200_000)
first = Writer(c, 'orders', [0])
request = (f'{first.path}?writer={first.id}&number=1', changes(keys('k', 1000)))
c.must(*request)
for _ in range(2 if CONTROL else 20):
    assert Writer(c, 'orders', [0]).write(100_000, 4)
error = until(lambda: code(c.settle(*request)), 20, 1)
verdict(error == 'WRITER_FORGOTTEN', f'the retry gets the error {error}')
