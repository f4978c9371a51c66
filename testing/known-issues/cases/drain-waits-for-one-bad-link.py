"""Of six nodes, two that share no shard cannot reach each other. A third is drained.

Control: no link is cut."""
from rig import *

c = Cluster(6, heap='384m', apart=True, replace_after='5s').up(t=48).in_threes()
Writer(c, 't', [0, 1]).megabytes(2)
if not CONTROL:
    c.cut(next(shard['leader'] for shard in c.status()['shards'] if shard['leader'] in (3, 4)), 0)
sleep(3)
Program('drain', *c.command('node', 'drain', 5, via=2))
left = lambda: [shard['shard'] for shard in need('a status', lambda: c.status(2))['shards'] if 5 in shard['replicas']]
need('a move', lambda: not left() or any(shard['moving_to'] for shard in c.status(2).get('shards', [])))
until(lambda: not left(), 60, 1)
verdict(bool(left()), f'a minute later, node 5 still has the shards {left()}')
