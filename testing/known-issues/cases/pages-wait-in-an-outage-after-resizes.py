"""An HTTP worker reads a backlog that spans two resizes, while half the shards have no majority.

Control: the feed is not resized."""
from rig import *

c = Cluster(6, heap='256m').up(orders=48).in_threes()
groups = keys('team', 12)
join = lambda group: c.must(f'/v1/groups/{group}/workers', {'feed': 'orders', 'from': 'earliest', 'session': '1h'})['worker']
c.put('orders', keys('k', 400))
for group in groups:
    c.must(f'/v1/groups/{group}/workers?worker={join(group)}', method='DELETE')
for streams in 8, 6:
    if not CONTROL:
        c.cli('feed', 'resize', 'orders', '--streams', streams)
    c.put('orders', keys('k', 3000))
    sleep(6)  # Streams count as behind from 5 s on.
c.put('orders', keys('k', 3000))
c.kill(4, 5)

is_served = lambda group: 0 < c.call(f'/v1/groups/{group}/workers?worker={1:016}', method='DELETE', timeout=3)[0] < 500
group = need('a group in a healthy shard', lambda: list(itertools.compress(groups, together(is_served, groups))))[0]
worker, slow, end = join(group), 0, now() + 22
while now() < end:
    began = now()
    page = c.must(f'/v1/feeds/orders/changes?group={group}&worker={worker}&limit=50&wait=2s')
    slow += len(page['changes']) == 50 and now() - began > 0.8
    c.must(f'/v1/groups/{group}/checkpoints', page['commit'])
verdict(slow > 8, f'{slow} full pages took over 0.8 s')
