"""While shards move to three new nodes, two of those fall behind. All others are then lost, and the preview promises that nothing acknowledged is.

Control: one of the two is up during the last writes."""
from rig import *

c = Cluster().up(orders=48)
c.put('orders', keys('a', 400))
c.start(3, 4, 5)
need('the first move', lambda: any(c.nodes[n].lines('Moving shard') for n in range(3)), pause=.002)
c.kill(5)  # One of the new hosts dies during the copy.
sleep(5)
if not any(shard['moving_to'] == [3, 4, 5] for shard in c.status(0)['shards']):
    verdict(False, 'no whole shard was moving when the host died')
c.kill(*[3] if CONTROL else [3, 4])
c.put('orders', keys('b', 400), via=0)
acknowledged = c.read_all('orders', via=0)
c.kill()
c.start(3, 4)
need('nodes 3 and 4', lambda: c.status(3) and c.status(4))
sleep(5)
if not any(step['other_survivor'] for step in json.loads(c.cli('cluster', 'recover', 'all', '--json', via=3).stdout)['shards']):
    verdict(False, 'the preview promises nothing')
c.recover(via=3)
c.wait('available', via=3)
left = c.read_all('orders', via=3)
assured = {change['partition'] for change in left}  # The other shards start empty, as the preview says.
wanted = sum(change['partition'] in assured for change in acknowledged)
verdict(len(left) < wanted, f'of the shards that were to lose nothing, {len(left)} of {wanted} writes are left')
