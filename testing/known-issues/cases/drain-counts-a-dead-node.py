"""Of four nodes one dies. The operator removes another before replace.after has passed.

Control: the dead one has been marked as lost by then."""
from rig import *

c = Cluster(4, heap='256m', cluster_shards=4, replace_after='30s').up(t=64)
status = lambda: need('a status', lambda: c.status(0))
is_lost = lambda: any(node['lost'] for node in status()['nodes'])
c.kill(3)
sleep(10)
if CONTROL:
    need('the loss', is_lost)
Program('remove', *c.command('node', 'remove', 2, via=0))
need('the loss', is_lost)
sleep(20)
short = [shard['shard'] for shard in status()['shards'] if len(set(shard['replicas']) - {3}) < 3]
verdict(bool(short), f'nodes {c.running()} run, and the shards {short} have two live copies')
